package postgres_test

import (
	"bytes"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestRowIsTriedInATableThatHasChangedElsewhere(t *testing.T) {
	f := parallel(t, "CREATE TABLE acct (id bigint PRIMARY KEY, old int, bal bigint, branch int, fee bigint GENERATED ALWAYS AS (bal / 100) STORED)")
	f.cutOver()
	after := func(change string) *side.Trial {
		f.admin("ALTER TABLE " + change)
		f.side = f.open()
		trial := &side.Trial{Table: f.table("acct"), Row: row(1, 2, 500, 7, nil), Generate: true}
		f.ok(f.side.Try(f.ctx, []*side.Trial{trial}))
		return trial
	}
	for _, change := range []string{"acct ALTER branch TYPE text", "acct DROP old", "acct RENAME bal TO balance", "acct RENAME TO accounts"} {
		trial := after(change)
		f.require(trial.Err == nil && bytes.Equal(trial.Row, row(1, 2, 500, 7, 5)), "after %s the trial gave %q and %v", change, trial.Row, trial.Err)
	}
	f.fails(after("accounts ALTER fee DROP EXPRESSION").Err, side.ErrUnavailable)
}
