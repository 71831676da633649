package numbers

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A block that lasts less than blockLife is followed by one of twice its size, up to largestBlock. Any other has only what is asked for.
	blockLife    = time.Second
	largestBlock = 100_000
	// refillTime bounds one refill. The next block begins another.
	refillTime = 30 * time.Second
)

// Dispenser serves numbers from blocks that it holds in memory. Those that it has not served when it ends are never given.
type Dispenser struct {
	Keeper
	// Go runs a refill in the background.
	Go     func(func(context.Context))
	blocks sync.Map // of a sequence's name to *block
}

type block struct {
	lock       chansync.Lock
	runs       []side.Run
	step, size int64
	taken      time.Time
	refilling  atomic.Bool
}

// Next returns count numbers of a sequence.
func (d *Dispenser) Next(ctx context.Context, sequence string, count int64) ([]int64, error) {
	found, _ := d.blocks.LoadOrStore(sequence, &block{lock: chansync.NewLock()})
	b := found.(*block)
	if err := b.lock.Acquire(ctx); err != nil {
		return nil, err
	}
	defer b.lock.Release()
	for total(b.runs) < count {
		if err := d.fill(ctx, sequence, b, count-total(b.runs)); err != nil {
			if b.taken.IsZero() {
				d.blocks.Delete(sequence)
			}
			return nil, err
		}
	}
	served, rest := cut(b.runs, b.step, count)
	b.runs = rest
	return Spell(make([]int64, 0, count), served, b.step), nil
}

func (d *Dispenser) fill(ctx context.Context, sequence string, b *block, lacking int64) error {
	size := lacking
	if time.Since(b.taken) < blockLife {
		size = max(size, min(2*b.size, largestBlock))
	}
	runs, c, err := d.take(ctx, sequence, size)
	if err != nil {
		return err
	}
	if c.Step != b.step {
		b.runs = nil
	}
	b.runs, b.step, b.size, b.taken = append(b.runs, runs...), c.Step, size, time.Now()
	if total(c.Spare) < d.wanted(c)/2 && b.refilling.CompareAndSwap(false, true) {
		d.Go(func(ctx context.Context) {
			defer b.refilling.Store(false)
			ctx, cancel := context.WithTimeout(ctx, refillTime)
			defer cancel()
			if err := d.refill(ctx, sequence); err != nil && !errors.Is(err, context.Canceled) {
				slog.Warn("cannot reserve more numbers on the source", "sequence", sequence, "error", err)
			}
		})
	}
	return nil
}
