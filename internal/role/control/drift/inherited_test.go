package drift

import (
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/verify"
)

// send passes an accusation to the keeper as a worker would.
func (d *rig) send(ctx context.Context, accusation api.Accusation) error {
	accusation.Migration = "story"
	sent, err := json.Marshal(accusation)
	d.Must(err)
	var received api.Accusation
	d.Must(json.Unmarshal(sent, &received))
	_, err = d.Keeper.Accuse(ctx, received)
	return err
}

// A lane that starts again shows its follower the changes that it had applied, and no longer knows which were refused.
func TestARowThatAnEarlierOwnerSawRefusedIsNotAWrongVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queued, judged, lost, lostLater = 1, 2, 3, 4
		d := newRig(t)
		d.StartReplay()
		checker := verify.Checker{
			Direction: d.Direction, Bytes: new(atomic.Int64),
			Accuse: func(ctx context.Context, s []plan.Suspect) error { return d.send(ctx, api.Accusation{Suspects: s}) },
			Convict: func(ctx context.Context, w []plan.WrongVersion) error {
				return d.send(ctx, api.Accusation{Wrong: w})
			},
		}
		for range roundBatches {
			d.admits("gone", 1, false)
		}
		d.Must(checker.Accuse.Rejections(t.Context(), []side.Rejection{{Table: d.Table, Key: d.Key(queued)}, {Table: d.Table, Key: d.Key(lostLater)}}))
		d.Must(d.term.Record(t.Context(), []plan.Verdict{
			{Suspect: plan.Suspect{Table: d.Table.Name, Key: d.Key(judged), Repair: true}, Kind: plan.Missing, Detail: "the standby cannot hold it"},
			{Suspect: plan.Suspect{Table: d.Table.Name, Key: d.Key(lost)}, Kind: plan.Missing},
		}))

		f := verify.NewFollower(checker, 0, 1<<20, side.Position{}, func(string) bool { return false })
		f.Inherit(side.EndOf(lost))
		var changes []side.Change
		for _, id := range []int64{queued, judged, lost, lostLater} {
			changes = append(changes, side.Change{Kind: side.Put, Table: d.Table, Key: d.Key(id), Row: d.Row(id, 101), Position: side.Position{Commit: uint64(id)}})
		}
		f.Applied(changes, nil, side.EndOf(lostLater))
		d.Must(f.Replacing(t.Context(), changes, func(context.Context, []side.Change) ([]side.Rejection, error) { return nil, nil }))

		var wrong []string
		for _, version := range d.term.Latest().WrongVersions {
			wrong = append(wrong, string(version.Key)+string(version.Inherited))
		}
		slices.Sort(wrong)
		if want := []string{"[3]", "[4]"}; !slices.Equal(wrong, want) {
			t.Errorf("the wrong versions are of the keys %q, want %q", wrong, want)
		}
	})
}
