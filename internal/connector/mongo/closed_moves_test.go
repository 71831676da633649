package mongo

import (
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

var twoShardsThatCanHang = mongotest.Options{Shards: 2, Args: []string{"--setParameter", "enableTestCommands=1"}}

// moveDuringAWrite holds a move of the seventh account's chunk before its last phase, while replay writes to that chunk.
func (f *fixture) moveDuringAWrite(to *mongotest.ReplicaSet) error {
	return f.moveDuring(to, func() { f.ok(f.apply(f.put(account(7, 1, to.Name)))) })
}

func (f *fixture) moveDuring(to *mongotest.ReplicaSet, meanwhile func()) error {
	const caughtUp = "migrateThreadHangAtStep5"
	recipient := to.Members[0]
	reply, err := recipient.Run(f.ctx, store.Doc("configureFailPoint", caughtUp, "mode", "alwaysOn"))
	f.ok(err)
	moved := make(chan error, 1)
	go func() {
		moved <- f.cluster.Admin.Database("admin").RunCommand(f.ctx,
			store.Doc("moveChunk", f.side.Namespace("accounts"), "find", store.Doc("_id", int64(7)), "to", to.Name, "_waitForDelete", true)).Err()
	}()
	f.okay(recipient.Run(f.ctx, store.Doc("waitForFailPoint", caughtUp, "timesEntered", reply.Lookup("count").AsInt64()+1, "maxTimeMS", 120_000)))
	meanwhile()
	f.okay(recipient.Run(f.ctx, store.Doc("configureFailPoint", caughtUp, "mode", "off")))
	return <-moved
}

func TestChunkMovesAfterARollbackWhileReplayWritesIt(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, twoShardsThatCanHang).live().rolledBack()
	c := f.cluster
	f.keep()
	f.ok(f.apply(f.put(account(7, 0, "x"))))
	f.moveChunk(7) // It ends on the last shard.
	f.ok(f.moveDuringAWrite(c.Sets[0]))
	f.wantBlocked("after the move", true)
	withAudit(f).accepting("shared_database")
	f.ok(persist(f.ctx, func() error { return f.side.KeepFence(f.ctx) }))
	f.require(!f.blockIsOn(), "the block has stayed")
	f.ok(f.moveDuringAWrite(c.Sets[1]))
	f.wantRows(account(7, 1, c.Sets[1].Name))
}
