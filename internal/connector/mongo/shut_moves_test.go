package mongo

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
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

func TestChunkOfAShutCollectionMovesWhileReplayWritesIt(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, twoShardsThatCanHang).live().rolledBack()
	c := f.cluster
	f.keep()
	f.ok(f.apply(f.put(account(7, 0, "x"))))
	f.moveChunk(7) // It ends on the last shard.
	f.ok(f.moveDuringAWrite(c.Sets[0]))
	f.ok(f.moveDuringAWrite(c.Sets[1]))
	f.wantRows(account(7, 1, c.Sets[1].Name))
	f.wantBlocked("after the moves", true)
}

func TestChunkMovesBehindAShutterWhileReplayWritesIt(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, twoShardsThatCanHang)
	f := newFixture(t, c).live().rolledBack()
	f.ok(f.apply(f.put(account(7, 0, "x"))))
	f.moveChunk(7) // It ends on the last shard.
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.wantShut("ready for a cutover", false)
	f.ok(f.moveDuringAWrite(c.Sets[0]))

	f.side.Ready.Load().Until = time.Now() // which does not come
	f.awaitShut()
	verdict := f.moveDuringAWrite(c.Sets[1])
	if verdict != nil { // Only the recipient's log says why.
		log, err := c.Sets[1].Members[0].Run(f.ctx, store.Doc("getLog", "global"))
		f.ok(err)
		verdict = fmt.Errorf("%w: %s", verdict, regexp.MustCompile(`migrate failed: \w+`).Find(log))
	}
	f.wantRows(account(7, 1, c.Sets[1].Name))
	knownbug.Expect(t, "without the write block, a chunk of a shut collection cannot move while replay writes it", "DocumentValidationFailure", verdict)
}
