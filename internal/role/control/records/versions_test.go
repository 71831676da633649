package records_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/kv"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

// stored returns a term over a running migration whose stored state also has these fields.
func stored(t *testing.T, fields string) *records.Term {
	var store memkv.Store
	_, err := store.Commit(t.Context(), kv.Txn{Put: map[string][]byte{"state": []byte("\x01" + `{"migration":"m","stage":"running","live":"target","token":"T",` + fields + "}")}})
	must(t, err)
	return takeOver(t, &store)
}

// readAndRewritten returns a stored state as it is read, and as it is read once this release has written it.
func readAndRewritten(t *testing.T, fields string) []*plan.State {
	term := stored(t, fields)
	read, err := term.Refresh(t.Context())
	must(t, err)
	rewritten, err := term.Apply(t.Context(), migration.Adjusted{})
	if must(t, err); rewritten.Revision == read.Revision {
		t.Fatal("nothing was written")
	}
	return []*plan.State{read.State, rewritten.State}
}

func TestAnOldHaltKeepsItsWordsAndWhetherTheLiveSideLostData(t *testing.T) {
	const words = "the target, which is live, has lost data (shard 0: the shard has no record of this migration), and the source may hold the only copy"
	for _, c := range []struct {
		text, fields string
		liveLoss     bool
	}{
		{words, ``, true},
		{`9 keys differ, the most in table "` + words + `"`, ``, false},
		{words, `,"version":1`, false},
		{"in other words", `,"version":1,"live_loss":true`, true},
	} {
		for _, state := range readAndRewritten(t, `"halt":`+strconv.Quote(c.text)+c.fields) {
			_, refusal := migration.Apply(state, migration.Finished{})
			if state.Halt.String() != c.text || state.Working() || (refusal != nil) != c.liveLoss {
				t.Errorf("%+v is read as %+v, and finish gives %v", c, *state.Halt, refusal)
			}
		}
	}
}

func TestAnOldStatesJobsArePinnedAndItsTablesStayHalted(t *testing.T) {
	for _, state := range readAndRewritten(t, `"version":1,"last_job":3,"jobs":[{"id":2,"kind":"copy"},{"id":3,"kind":"copy","tables":["new"]}],
		"tables":{"new":{"skip":{"source":{}}},"bad":{"halt":"its definition changed"}}`) {
		whole, single := state.Jobs[0], state.Jobs[1]
		if !state.Covers(whole, "old") || state.Covers(whole, "new") || !state.Covers(single, "new") || state.Covers(whole, "bad") {
			t.Errorf("the tables are %+v", state.Tables)
		}
		if stops := migration.Stops(state); len(stops) != 1 || !strings.HasPrefix(stops[0], `table "bad" is halted: its definition changed;`) {
			t.Errorf("the migration is stopped by %q", stops)
		}
	}
}

func TestALaterReleasesStateIsRefused(t *testing.T) {
	if _, err := stored(t, `"version":6`).Refresh(t.Context()); err == nil || !strings.Contains(err.Error(), "version 6") {
		t.Errorf("it was read with %v", err)
	}
}

func TestACutoverThatNotedNoCollectionsIsKnownAsSuch(t *testing.T) {
	for fields, want := range map[string]bool{`"version":1`: true, `"version":2`: false} {
		for _, state := range readAndRewritten(t, fields) {
			if state.Unlisted != want {
				t.Errorf("with %s, Unlisted is %t", fields, state.Unlisted)
			}
		}
	}
}

func TestAnEarlierReleasesMoveIsEarlyOnlyIfNoSwitchHasBeenMade(t *testing.T) {
	for epoch, want := range map[string]bool{"0": true, "2": false} {
		for _, state := range readAndRewritten(t, `"version":3,"field_moves":{"acct":[{"from":"a","to":"b","column":2}]},"epoch":`+epoch) {
			if move := state.FieldMoves["acct"][0]; move.Early != want {
				t.Errorf("in epoch %s the move is %+v", epoch, move)
			}
		}
	}
}
