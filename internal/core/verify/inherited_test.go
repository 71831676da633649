package verify_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/verify"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// A lane that starts again shows its follower the changes that it had applied, and no longer knows which were refused.
func TestARowThatAnEarlierOwnerSawRefusedIsNotAWrongVersion(t *testing.T) {
	run(t, 10, func(r *rig) {
		f := verify.NewFollower(r.checker, 0, 1<<20, side.Position{}, func(string) bool { return false })
		f.Inherit(side.EndOf(5))
		changes := []side.Change{{Kind: side.Put, Table: r.Table, Key: r.Key(1), Row: r.Row(1, 101), Position: side.Position{Commit: 5}}}
		f.Applied(changes, nil, side.EndOf(5))
		r.Must(f.Replacing(r.t.Context(), changes, func(_ context.Context, writes []side.Change) (refused []side.Rejection, _ error) {
			for _, w := range writes {
				refused = append(refused, side.Rejection{Table: w.Table, Key: w.Key, Reason: "the standby cannot hold it"})
			}
			return refused, nil
		}))
		r.mu.Lock()
		defer r.mu.Unlock()
		var verdict error
		if len(r.wrong) > 0 {
			verdict = fmt.Errorf("a refused row is on record as a wrong version: %v", r.wrong)
		}
		knownbug.Expect(r.t, "after a feed restarts, a refused row counts as a wrong version", "wrong version", verdict)
	})
}
