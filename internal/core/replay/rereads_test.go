package replay_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/throttle"
)

// ownUnder runs a feed whose reads of noted keys have a budget.
func ownUnder(t *testing.T, p *memtest.Pair, rereads *replay.Rereads) {
	config := p.FeedConfig()
	config.Rereads = rereads
	go func() { _ = p.Run(t.Context(), replay.NewFeed(config)) }()
}

func TestNotedKeysAreReadWithinTheBudget(t *testing.T) {
	story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		const rows, rowBytes, rowsPerSecond = 1000, 2000, 10
		var ids []int64
		for id := range int64(rows) {
			op := p.PutOp(id, 1)
			op.Row = record.NewRow(record.IntValue(id), record.IntValue(1), record.TextValue(strings.Repeat("x", rowBytes)))
			p.Do(op)
			ids = append(ids, id)
		}
		skipToHead(t, p)
		var spent atomic.Int64
		l, rereads := landPages(p, ids...), &replay.Rereads{Pacer: new(throttle.Pacer), Spent: func(cost int, _ time.Duration) { spent.Add(int64(cost)) }}
		capAt := func(bytes float64) { rereads.Pacer.SetRate(throttle.Rate{}.CappedAt(bytes)) }
		capAt(rowsPerSecond * rowBytes)
		ownUnder(t, p, rereads)
		time.Sleep(50 * time.Second)
		left, _ := l.count()
		if read := rows - left; read < 40*rowsPerSecond || read > 55*rowsPerSecond || spent.Load() < int64(read*rowBytes) {
			t.Errorf("%d rows were read in 50 s, and %d bytes counted", read, spent.Load())
		}

		capAt(1) // as in a hold
		time.Sleep(time.Second)
		left, _ = l.count()
		p.Put(-1, 1)
		time.Sleep(10 * time.Minute)
		if still, _ := l.count(); still != left || p.Value(p.Target, -1) != 1 {
			t.Errorf("a hold let %d rows be read, or held up replay", left-still)
		}
		if state := rereads.Look(); !state.Due || !state.Throttled || state.Failure != nil {
			t.Errorf("in a hold the reads stand at %+v", state)
		}

		capAt(0)
		time.Sleep(10 * time.Second)
		if left, _ = l.count(); left > 0 || rereads.Look().Due {
			t.Errorf("%d notes are left, or are said to be", left)
		}
	})
}

func TestAReadOfNotedKeysThatFailsIsReportedUntilItSucceeds(t *testing.T) {
	story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		landWith(p, 1)
		rereads, resume := &replay.Rereads{Pacer: new(throttle.Pacer)}, p.Stall(p.Source, "Lookup")
		ownUnder(t, p, rereads)
		var failure error
		for second := range 300 {
			time.Sleep(time.Second)
			state := rereads.Look()
			if state.Failure != nil {
				failure = state.Failure
			}
			if !state.Due || state.Moved {
				t.Fatalf("after %d s the reads stand at %+v", second, state)
			}
		}
		if failure == nil || !strings.Contains(failure.Error(), p.Table.Name) {
			t.Errorf("the failure is %v", failure)
		}
		resume()
		time.Sleep(2 * time.Minute)
		if state := rereads.Look(); state.Due || !state.Moved {
			t.Errorf("in the end the reads stand at %+v", state)
		}
	})
}
