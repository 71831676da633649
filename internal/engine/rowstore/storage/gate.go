package storage

import (
	"container/list"
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/side"
)

const (
	// A core has several turns, so that it has work while some calls wait for the disk.
	getsPerCore, scansPerCore = 8, 4
	// A gate holds calls of maxHeldBytes in all. Each counts as heldCallBytes more than its keys.
	maxHeldBytes, heldCallBytes = 64 << 20, 32 << 10
	// A hurried call waits burstWait for its turn. A line that has not emptied in that
	// time is no burst, and then it waits overloadWait, well within wire.PromptTimeout.
	burstWait, overloadWait = time.Second, 100 * time.Millisecond
	// giveWayEvery is Go's time slice, which is what a scan or a flush takes in return.
	giveWayEvery = 10 * time.Millisecond
)

var errOverloaded = fmt.Errorf("%w: the storage node is overloaded", side.ErrUnavailable)

// gate bounds the calls of one kind. Only a few have a turn to read, because
// each then pins memtables and blocks, and competes with the log for a core.
// The others wait with nothing but their requests.
type gate struct {
	history        *history
	cores, perCore int
	// ahead, if set, is a gate whose calls matter more.
	ahead     *gate
	heldBytes atomic.Int64
	gaveWay   atomic.Pointer[time.Time]

	mu      sync.Mutex
	running int
	line    list.List // of channels, each closed in its turn
	// formed is when the line was last empty.
	formed time.Time
}

// call is what a gate knows of a request.
type call struct {
	view     *rowpb.View
	keyBytes int
	// hurried says that a refusal is better than a long wait.
	hurried bool
}

// newGates keeps gets and scans apart, so that no get is in line behind a scan.
func newGates(h *history) (gets, scans *gate) {
	cores := runtime.GOMAXPROCS(0)
	gets = &gate{history: h, cores: cores, perCore: getsPerCore}
	return gets, &gate{history: h, cores: cores, perCore: scansPerCore, ahead: gets}
}

// pass runs read, in its turn, once the node has reached the call's view.
func (g *gate) pass(ctx context.Context, c call, read func() error) error {
	bytes := int64(heldCallBytes + c.keyBytes)
	defer g.heldBytes.Add(-bytes)
	if held := g.heldBytes.Add(bytes); held > maxHeldBytes && held > bytes {
		return errOverloaded
	}
	if err := g.history.await(ctx, c.view); err != nil {
		return err
	}
	queued, err := g.enter(ctx, c.hurried)
	if err != nil {
		return err
	}
	defer g.update(func() { g.running-- })
	if queued || g.history.isBehind() {
		g.giveWay()
	}
	return read()
}

// giveWay lets the log run, once in a while. It lets the calls that are ready join the line
// too. They would otherwise wait in Go's scheduler, uncounted and ahead of the log.
func (g *gate) giveWay() {
	if last := g.gaveWay.Load(); last == nil || time.Since(*last) > giveWayEvery {
		runtime.Gosched()
		g.gaveWay.Store(new(time.Now()))
	}
}

func (g *gate) enter(ctx context.Context, hurried bool) (queued bool, err error) {
	g.mu.Lock()
	if g.line.Len() == 0 && g.hasTurn() {
		g.running++
		g.mu.Unlock()
		return false, nil
	}
	turn, patience := make(chan struct{}), burstWait
	if g.line.Len() == 0 {
		g.formed = time.Now()
	} else if time.Since(g.formed) > burstWait {
		patience = overloadWait
	}
	place := g.line.PushBack(turn)
	g.mu.Unlock()
	var timeout <-chan time.Time
	if hurried {
		timeout = time.After(patience)
	}
	select {
	case <-turn:
		return true, nil
	case <-timeout:
		err = errOverloaded
	case <-ctx.Done():
		err = ctx.Err()
	}
	g.update(func() {
		select {
		case <-turn:
			g.running--
		default:
			g.line.Remove(place)
		}
	})
	return true, err
}

// hasTurn leaves one turn for each core while the log or the gate ahead needs the time.
func (g *gate) hasTurn() bool {
	if g.running < g.cores {
		return true
	}
	return g.running < g.cores*g.perCore && !g.history.isBehind() && (g.ahead == nil || g.ahead.waiting() == 0)
}

func (g *gate) waiting() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.line.Len()
}

// update makes a change, and hands out the turns that are then free.
func (g *gate) update(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for change(); g.line.Len() > 0 && g.hasTurn(); g.running++ {
		close(g.line.Remove(g.line.Front()).(chan struct{}))
	}
}
