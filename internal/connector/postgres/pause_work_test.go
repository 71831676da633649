package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestFreezeAndSealLeaveTheTablesDescribed(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t, "shared_preload_libraries = pg_stat_statements"), acct)
	f.admin("CREATE EXTENSION pg_stat_statements")
	descriptions := func() string {
		_, _, err := f.side.Describe(f.ctx, nil)
		f.ok(err)
		return f.text("SELECT sum(calls) FROM pg_stat_statements WHERE query ~ 'in_other_index'")
	}
	for _, steps := range [][]side.FenceStep{{side.Frozen, side.Closed, side.Standby}, {side.Sealed}} {
		before := descriptions()
		f.move(steps[0])
		after := descriptions()
		f.require(before != "" && after == before, "after %v, %s descriptions became %s", steps[0], before, after)
		f.moveOn(steps[1:]...)
	}
}
