package mongo

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// A side is reshaped before the revision is stored, so a cutover may be made ready under the plan that lacks the table.
func TestTableThatIsJoiningIsNotTakenForOneThatHasLeft(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{}), accounts()).copying().copied()
	rates := new(*f.table)
	rates.Name, rates.Collection = "rates", "rates"
	reshape := func(tables ...*record.Table) {
		f.config.Tables = tables
		f.config = placed(f.config, f.cluster)
		f.ok(f.open().Reshape(f.ctx))
	}
	listedWhenReady := func() bool {
		f.ok(f.side.ReadyToSeal(f.ctx))
		seen, err := f.side.ReadView(f.ctx)
		f.ok(err)
		return slices.Contains(seen.Collections, "rates")
	}
	reshape(f.table, rates)
	f.require(listedWhenReady(), "a joining table's collection was given to the application")
	reshape(f.table)
	reshape(f.table, rates)
	f.require(listedWhenReady(), "the collection of a table that is joining again was given to the application")
	reshape(f.table)
	f.require(!listedWhenReady(), "the collection of a table that has left is still Tidemark's")
}
