package mongo

import (
	"context"
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestChunkMovesDuringASlowCopy(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, twoShardsThatCanHang)
	table := accounts()
	table.Indexes = []record.Index{{Name: "by_note", Columns: []int{2}}}
	f := newFixture(t, c, table).copying()

	guards, onFirst := f.side.Guards.On(0)
	move := func(to *mongotest.ReplicaSet) error {
		return c.Admin.Database("admin").RunCommand(f.ctx, store.Doc("moveChunk", f.side.Namespace(guards.Name()), "find", onFirst, "to", to.Name)).Err()
	}
	endLoad := f.abandon(func(ctx context.Context) error {
		return store.Held(f.side.Guards.Ticket(0).Touch(ctx, bson.Timestamp{T: 1 << 31}))
	})
	verdict := errors.Join(move(c.Sets[0]), move(c.Sets[1]))
	f.ok(endLoad())
	knownbug.Expect(t, "a load that takes over 0.5 s fails a chunk's move", "LockTimeout", verdict)

	f.okay(f.side.Load(f.ctx, f.loadOf(account(7, 0, "x"))))
	f.moveChunk(7) // It ends on the last shard.
	verdict = f.moveDuring(c.Sets[0], func() { f.ok(f.copied().side.BuildIndexes(f.ctx, f.table)) })
	f.wantRows(account(7, 0, "x"))
	knownbug.Expect(t, "the copy's index builds call off a chunk's move", "Interrupted", verdict)
}
