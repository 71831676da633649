package numbers

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A block that lasts less than blockLife is followed by one of twice its size, up to largestBlock. Any other has only what is asked for.
	blockLife    = time.Second
	largestBlock = 100_000
	// refillTime bounds one refill. The next begins no sooner than refillPause after one that has failed.
	refillTime, refillPause = 30 * time.Second, time.Second
)

// Dispenser serves numbers from blocks that it holds in memory. Those that it has not served when it ends are never given.
type Dispenser struct {
	Keeper
	// Go runs a refill in the background.
	Go     func(func(context.Context))
	blocks sync.Map // of a sequence's name to *block
}

type block struct {
	// taking is held from a take until its numbers are in runs, which keeps those in order.
	taking chansync.Lock

	mu                sync.Mutex
	runs              []side.Run
	counter           side.Counter // as the latest take left it
	size, given       int64
	taken, refillFrom time.Time
	// unheard were taken while the witness was away. To take others for each new try would use the sequence up.
	unheard *taken
}

// taken is some numbers, and their counter as it then stood.
type taken struct {
	runs    []side.Run
	counter side.Counter
}

// Next returns count numbers of a sequence.
func (d *Dispenser) Next(ctx context.Context, sequence string, count int64) ([]int64, error) {
	found, _ := d.blocks.LoadOrStore(sequence, &block{taking: chansync.NewLock()})
	b := found.(*block)
	for {
		if served, refill := d.serve(b, count); served != nil {
			if refill {
				d.Go(func(ctx context.Context) { d.refill(ctx, sequence, b) })
			}
			return served, nil
		}
		if _, err := d.fill(ctx, sequence, b, func() order { return b.nextOrder(count) }); err != nil {
			b.mu.Lock()
			if b.taken.IsZero() && b.unheard == nil {
				d.blocks.CompareAndDelete(sequence, b)
			}
			b.mu.Unlock()
			return nil, err
		}
	}
}

// serve returns nil if a block has too few numbers. It reports whether the caller is to begin a refill.
func (d *Dispenser) serve(b *block, count int64) (_ []int64, refill bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if total(b.runs) < count {
		return nil, false
	}
	served, rest := cut(b.runs, b.counter.Step, count)
	b.runs, b.given = rest, b.given+count
	if refill = total(rest) < d.wanted(b)/2 && !time.Now().Before(b.refillFrom); refill {
		b.refillFrom = time.Now().Add(refillTime)
	}
	return Spell(make([]int64, 0, count), served, b.counter.Step), refill
}

// nextOrder returns how many numbers to take so that count can be served.
func (b *block) nextOrder(count int64) order {
	needed := count - total(b.runs)
	size := needed
	if size > 0 {
		if time.Since(b.taken) < blockLife {
			size = max(size, min(2*b.size, largestBlock))
		}
		b.size = size
	}
	return order{needed, size}
}

// wanted returns how many numbers a block should have spare. Those of a sequence that cycles would meet their next round.
func (d *Dispenser) wanted(b *block) int64 {
	if b.counter.Cycles && !d.own(b.counter) || len(b.runs) >= mostRuns {
		return 0
	}
	return min(max(b.given, leastSpare), mostSpare, spare(b.counter))
}

// fill adds up to as many numbers as lacking says, and reports whether any were lacking.
func (d *Dispenser) fill(ctx context.Context, sequence string, b *block, lacking func() order) (bool, error) {
	if err := b.taking.Acquire(ctx); err != nil {
		return false, err
	}
	defer b.taking.Release()
	b.mu.Lock()
	o, unheard := lacking(), b.unheard
	b.mu.Unlock()
	if o.wanted <= 0 {
		return false, nil
	}
	runs, c, err := d.takeAgain(ctx, sequence, o, unheard)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.unheard = nil; err != nil {
		if runs != nil {
			b.unheard = &taken{runs, c}
		}
		return false, err
	}
	if c.Step != b.counter.Step {
		b.runs = nil
	}
	for _, run := range runs {
		if i := len(b.runs) - 1; i >= 0 && b.runs[i].First+b.runs[i].Count*c.Step == run.First {
			b.runs[i].Count += run.Count
		} else {
			b.runs = append(b.runs, run)
		}
	}
	b.counter, b.taken = c, time.Now()
	return true, nil
}

// takeAgain is take, but first offers the witness the numbers that it has not heard of, if there are any.
func (d *Dispenser) takeAgain(ctx context.Context, sequence string, o order, unheard *taken) ([]side.Run, side.Counter, error) {
	if unheard != nil {
		if fresh, err := d.unheardOf(ctx, unheard.runs, unheard.counter); err != nil {
			return unheard.runs, unheard.counter, err
		} else if fresh != nil {
			return fresh, unheard.counter, nil
		}
	}
	return d.take(ctx, sequence, o)
}

// refill reserves until a block has the spare numbers that it should.
func (d *Dispenser) refill(ctx context.Context, sequence string, b *block) {
	ctx, cancel := context.WithTimeout(ctx, refillTime)
	defer cancel()
	var err error
	for more := true; more; {
		more, err = d.fill(ctx, sequence, b, func() order { return order{wanted: d.wanted(b) - total(b.runs)} })
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.refillFrom = time.Now(); err != nil && !errors.Is(err, context.Canceled) {
		b.refillFrom = b.refillFrom.Add(refillPause)
		slog.Warn("cannot reserve more numbers", "sequence", sequence, "error", err)
	}
}
