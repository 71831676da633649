package mongo

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func largeTableGetsItsShardIndexLast(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c)
	arrange := func(size side.Size) (late bool) {
		p, _, err := f.side.Arrange(f.ctx, []side.Size{size})
		f.ok(err)
		f.config.Placement, f.config.Placement.Staged = p, nil
		return p.IndexedLate != nil
	}
	f.require(!arrange(side.Size{Rows: 1e6, Bytes: 3e8}) && arrange(side.Size{Rows: 1e8, Bytes: 3e10}), "the table's size does not decide")
	f.side = f.open()
	indexed := func() bool {
		built, err := f.side.BuiltIndexes(f.ctx, f.side.CollectionOf(f.table))
		f.ok(err)
		return slices.ContainsFunc(built, func(index shape.BuiltIndex) bool { return index.Key[0].Value == "hashed" })
	}
	f.copying()
	f.require(!indexed(), "the copy keeps the hashed index up")
	f.okay(f.side.Load(f.ctx, f.loadOf(manyAccounts(500, 0)...)))
	f.replay(f.puts(manyAccounts(600, 1))...)
	f.copied()
	f.require(indexed(), "the copy has ended without the hashed index")
	f.ok(f.side.DropShardIndex(f.ctx, f.side.CollectionOf(f.table)))
	f.require(indexed(), "a late wipe has dropped the hashed index")
	f.moveChunk(1)
	f.wantRows(manyAccounts(600, 1)...)

	for step := side.GateWiped; step <= side.GateClean; step++ {
		f.ok(f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 2, Step: step}))
	}
	f.require(indexed(), "a second copy has ended without the hashed index")
}
