// Package yield is the budget that a node keeps for the bulk reads that it serves.
//
// A caller marks a call with Ask. The node then does it in slices of about
// sliceBytes, and only a few such calls at once. After each slice it lets all else
// that is ready run first, and rests for longer the longer that took. So the share
// of a node that bulk reads get, from all workers together, shrinks as production
// queues there, and a busy node slows no other.
//
// The budget is the process's. A Reader belongs to one goroutine.
package yield

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/metadata"

	"github.com/tidemark/tidemark/internal/base/idle"
	"github.com/tidemark/tidemark/internal/base/retry"
)

const (
	header, asideHeader = "tidemark-yield", "tidemark-aside"
	// A slice is about 0.1 ms of work. A row counts as rowBytes more than it has.
	sliceBytes, rowBytes = 48 << 10, 64
	// A reader rests restFactor times as long as others kept it waiting, once that
	// comes to leastRest. It rests at most mostRest after a slice, so it never starves.
	restFactor = 2
	leastRest  = time.Millisecond
	mostRest   = 5 * time.Millisecond

	allTurns, coresPerCall = 1 << 20, 4
)

// turns is shared by the calls under way: one for every coresPerCall cores.
var turns = semaphore.NewWeighted(allTurns)

// Ask marks the gRPC calls that are made with the returned context.
func Ask(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, header, "1")
}

// Asked reports whether Ask has marked ctx, or the call that it serves.
func Asked(ctx context.Context) bool {
	sent, _ := metadata.FromOutgoingContext(ctx)
	return len(sent[header])+len(metadata.ValueFromIncomingContext(ctx, header)) > 0
}

// StandAside has this process stand aside, as package idle describes, and the nodes that serve the calls made with the returned context.
func StandAside(ctx context.Context) context.Context {
	idle.StandAside()
	return metadata.AppendToOutgoingContext(ctx, asideHeader, "1")
}

// FollowAside has this process stand aside if the caller that it serves does.
func FollowAside(ctx context.Context) {
	if len(metadata.ValueFromIncomingContext(ctx, asideHeader)) > 0 {
		idle.StandAside()
	}
}

// Rows returns how many rows of a size to ask for in one statement, of a database that cannot
// give way by itself. That is a slice if the caller asked. The database gives way between statements.
func Rows(ctx context.Context, bytes, most int) int {
	if Asked(ctx) {
		return min(max(sliceBytes/(bytes+rowBytes), 1), most)
	}
	return most
}

// Rest comes before each such statement. If the caller asked, it leaves the database time for those that waited behind the last.
func Rest(ctx context.Context) {
	if Asked(ctx) {
		began := time.Now()
		_ = retry.Sleep(ctx, leastRest) // The statement meets the end of ctx too.
		if rested, ok := ctx.Value(restedKey{}).(*atomic.Int64); ok {
			rested.Add(int64(time.Since(began)))
		}
	}
}

type restedKey struct{}

// Timed returns a context for a read, and a function that says how long that has taken so far, without its Rests.
func Timed(ctx context.Context) (context.Context, func() time.Duration) {
	began, rested := time.Now(), new(atomic.Int64)
	return context.WithValue(ctx, restedKey{}, rested), func() time.Duration { return max(time.Since(began)-time.Duration(rested.Load()), 0) }
}

// Reader paces one call. A nil Reader does nothing.
type Reader struct {
	ctx   context.Context
	bytes int
	owed  time.Duration
	turn  int64
	// idle says that the whole process is in the idle class.
	idle bool
	// chore says that the work is short, and so neither rests nor waits for a turn.
	chore bool
}

// For returns the Reader of the call that is being served, which must be closed.
// It is nil unless the caller asked.
func For(ctx context.Context) *Reader {
	if len(metadata.ValueFromIncomingContext(ctx, header)) == 0 {
		return nil
	}
	return &Reader{ctx: ctx}
}

// Idle returns a Reader for a process of the idle class. The kernel lets such a process finish its time
// slice of some milliseconds unless the request is of its own session, so it offers the core more often.
func Idle() *Reader { return &Reader{idle: true} }

// Chore returns a Reader for a short piece of work that a node does for bulk reads. It need not be closed.
func Chore() *Reader { return &Reader{chore: true} }

// Read counts a row of so many bytes, and may wait. Once the call's context has
// ended it waits no more.
func (r *Reader) Read(bytes int) {
	if r != nil {
		if r.bytes += bytes + rowBytes; r.bytes >= sliceBytes {
			r.endSlice()
		}
	}
}

func (r *Reader) endSlice() {
	if r.bytes = 0; r.idle {
		offerCore()
		return
	}
	began := time.Now()
	if giveWay(); r.chore {
		return
	}
	if r.owed += restFactor * time.Since(began); r.owed >= leastRest {
		_ = retry.Sleep(r.ctx, min(r.owed, mostRest))
		r.owed = 0
	}
	// The first slice needs no turn, so a short call never waits behind long ones.
	if r.turn == 0 {
		if turn := allTurns / int64(max(runtime.GOMAXPROCS(0)/coresPerCall, 1)); turns.Acquire(r.ctx, turn) == nil {
			r.turn = turn
		}
	}
}

// Close lets another call go on.
func (r *Reader) Close() {
	if r != nil {
		turns.Release(r.turn)
		r.turn = 0
	}
}
