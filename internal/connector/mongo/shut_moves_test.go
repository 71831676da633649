package mongo

import (
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// A move is held before its last phase, while replay writes to its chunk.
func TestChunkOfAShutCollectionMovesWhileReplayWritesIt(t *testing.T) {
	t.Parallel()
	const caughtUp = "migrateThreadHangAtStep5"
	f := soleFixture(t, mongotest.Options{Shards: 2, Args: []string{"--setParameter", "enableTestCommands=1"}}).live().rolledBack()
	c := f.cluster
	f.keep()
	f.ok(f.apply(f.put(account(7, 0, "x"))))
	f.moveChunk(7) // It ends on the last shard.
	moveDuringAWrite := func(to *mongotest.ReplicaSet) error {
		recipient := to.Members[0]
		reply, err := recipient.Run(f.ctx, doc("configureFailPoint", caughtUp, "mode", "alwaysOn"))
		f.ok(err)
		moved := make(chan error, 1)
		go func() {
			moved <- c.Admin.Database("admin").RunCommand(f.ctx,
				doc("moveChunk", f.side.namespace("accounts"), "find", doc("_id", int64(7)), "to", to.Name, "_waitForDelete", true)).Err()
		}()
		f.okay(recipient.Run(f.ctx, doc("waitForFailPoint", caughtUp, "timesEntered", reply.Lookup("count").AsInt64()+1, "maxTimeMS", 120_000)))
		f.ok(f.apply(f.put(account(7, 1, to.Name))))
		f.okay(recipient.Run(f.ctx, doc("configureFailPoint", caughtUp, "mode", "off")))
		return <-moved
	}
	f.ok(moveDuringAWrite(c.Sets[0]))
	f.ok(moveDuringAWrite(c.Sets[1]))
	f.wantRows(account(7, 1, c.Sets[1].Name))
	f.wantBlocked("after the moves", true)
}
