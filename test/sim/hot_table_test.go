package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

const (
	// A flood writes each of its ids in turn. That is four times what one lane can take, and half of what all can.
	floodIDs, floodInterval = 240, 2500 * time.Microsecond
	hotLanes, writeCost     = 8, 10 * time.Millisecond
)

// quietArranger places every table as a quiet one, and stages none.
type quietArranger struct{ side.Arranger }

func (quietArranger) Arrange(context.Context, []side.Size) (side.Placement, []side.Problem, error) {
	p := side.NewPlacement()
	p.Quiet = map[string]int{accounts: 3, entries: 4, handles: 5}
	return p, nil, nil
}

func (quietArranger) LostRules(*record.Table) []record.Rule       { return nil }
func (quietArranger) Landed() []*record.Table                     { return nil }
func (quietArranger) Land(context.Context, []*record.Table) error { return nil }
func (quietArranger) KeepStaged(context.Context, []*record.Table, bool) ([]string, error) {
	return nil, nil
}

func (quietArranger) Rounds(context.Context, []*record.Table, uint64) (map[string]side.Round, error) {
	return nil, nil
}

// heat is a world whose sides take their time over each write of replay, and count them.
type heat struct {
	*operator
	// atWidening, if set, stands in for the delivery of the next batch that widens a table.
	atWidening atomic.Pointer[func(worker *process, deliver func() error) error]
	// widenedAt is the position of the latest such batch, and readFrom that from which replay next read a log.
	widenedAt, readFrom atomic.Pointer[side.Position]
	stamp               int64

	mu     sync.Mutex
	byLane [hotLanes]int
}

func playHeat(t *testing.T, seed uint64, s settings, script func(*heat)) {
	for role, options := range s.options {
		options.Shards, options.Lanes = 1, hotLanes
		s.options[role] = options
	}
	s.arranger, s.bytesPerSecond, s.retainedBytes, s.oneLoss, s.changesSchema = quietArranger{}, 0, 0, false, false
	w := playScript(t, seed, s, func(o *operator) {
		h := &heat{operator: o}
		o.oracle.mu.Lock()
		for id := range floodIDs {
			o.oracle.truth[rowID{accounts, allIDs + id}] = []record.Row{nil}
		}
		o.oracle.mu.Unlock()
		for _, role := range roles {
			o.stores[role].Intercept(h.hook(o.sideHook(role)))
		}
		o.sleep(time.Second)
		o.startAndGetReady()
		for range roles { // The oracle compares every row as a side opens.
			script(h)
			live := o.oracle.state().Live
			o.insist("switch", func() bool {
				if o.tend() && o.oracle.state().Live == live {
					o.switchNow()
				}
				return o.oracle.state().Live != live && o.oracle.state().Switch == nil
			})
		}
		o.settle()
		o.end()
	})
	if w.violation != "" {
		t.Errorf("%s\nseed %d: %s", strings.Join(w.story, "\n"), seed, w.violation)
	}
}

func (h *heat) hook(next memside.Hook) memside.Hook {
	return func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
		batch, _ := call.Request.(side.Batch)
		time.Sleep(time.Duration(len(batch.Changes)) * writeCost)
		h.mu.Lock()
		for _, c := range batch.Changes {
			if idOf(c.Key) >= allIDs {
				h.byLane[batch.Lane.Index]++
			}
		}
		h.mu.Unlock()
		if request, _ := call.Request.(side.LogRequest); call.Method == "OpenLog" && request.Replayed != nil {
			h.readFrom.CompareAndSwap(nil, &request.After)
		}
		if batch.To.Wide != batch.From.Wide {
			h.widenedAt.Store(&batch.To.Position)
			h.readFrom.Store(nil)
			if do := h.atWidening.Swap(nil); do != nil {
				return (*do)(h.processOf(call.Process), func() error { return deliver(h.ctx) })
			}
		}
		return next(ctx, call, deliver)
	}
}

// flood keeps changing one column or another of many rows, so that no later write makes up for a lost one.
func (h *heat) flood() (stop func()) {
	var over atomic.Bool
	var writer sync.WaitGroup
	live := h.stores[h.oracle.state().Live]
	writer.Go(func() {
		for ; !over.Load() && h.sleep(floodInterval); h.stamp++ {
			id, round := allIDs+h.stamp%floodIDs, h.stamp/floodIDs
			live.Write(shapeOf(accounts), keyOf(int(id)), rowOf(id, h.stamp+1, round/2, (round+1)/2))
		}
	})
	return func() { over.Store(true); writer.Wait() }
}

// cured reports whether, for a few seconds, the lag stays under a second and no lane has a quarter of the flood.
func (h *heat) cured() bool {
	h.mu.Lock()
	h.byLane = [hotLanes]int{}
	h.mu.Unlock()
	lagged := h.awhile(3*time.Second, func() bool {
		status, err := h.status()
		return !h.tend() || err != nil || status.LagSeconds >= 1
	})
	h.mu.Lock()
	defer h.mu.Unlock()
	return !lagged && slices.Min(h.byLane[:]) > 0 && 4*slices.Max(h.byLane[:]) < int(3*time.Second/floodInterval)
}

func calmHeat(t *testing.T, script func(*heat)) {
	t.Parallel()
	playHeat(t, 1, settings{workers: 2, options: map[side.Role]memside.Options{side.Source: {Role: side.Source, Partial: true}, side.Target: {Role: side.Target}}}, script)
}

func TestQuietTableThatTurnsHotGetsEveryLaneInBothDirections(t *testing.T) {
	calmHeat(t, func(h *heat) {
		stop, began := h.flood(), time.Now()
		h.insist("spread the hot table", h.cured)
		t.Logf("with the %s live, the lag had been under a second for 3 s after %v", h.oracle.state().Live, time.Since(began))
		stop()

		// Each verdict and repair must now come from the key's new lane.
		standby := h.oracle.state().Live.Other()
		h.oracle.allow(repairs)
		for id := range warmIDs {
			h.wroteForeign(standby, accounts, allIDs+id)
			h.stores[standby].Write(shapeOf(accounts), keyOf(allIDs+id), rowOf(int64(allIDs+id), -5, 0, 0))
		}
		h.insist("find the drift", func() bool { status, _ := h.status(); return status.Drift == warmIDs })
		h.insist("repair", func() bool { h.tend(); h.dismissForeign(); status, _ := h.status(); return status.Drift == 0 })
	})
}

// Where the log is what limits replay, each second of reading it again adds several to the time that a backlog takes.
func TestFeedAfterAWideningReadsNoAppliedChangeAgain(t *testing.T) {
	calmHeat(t, func(h *heat) {
		h.widenedAt.Store(nil)
		defer h.flood()()
		h.insist("spread the hot table", h.cured)
		if at, from := h.widenedAt.Load(), h.readFrom.Load(); at == nil || from == nil || *from != *at {
			t.Errorf("the table was widened at %v, and the next feed read from %v", at, from)
		}
	})
}

// The feed reads on while its lanes meet, and the next one reads that stretch again.
func TestWideningKeepsWhatWasReadAhead(t *testing.T) {
	calmHeat(t, func(h *heat) {
		state := h.oracle.state()
		live, _ := h.stores[state.Live].Open(h.ctx, side.Config{Migration: state.Migration})
		var head atomic.Pointer[side.Position] // the log is fast here, so the feed has read up to it
		h.atWidening.Store(new(func(_ *process, deliver func() error) error {
			at, _ := live.Head(h.ctx, 0)
			head.Store(&at)
			return deliver()
		}))
		defer h.flood()()
		h.insist("spread the hot table", h.cured)
		var verdict error
		if at, from := head.Load(), h.readFrom.Load(); at == nil || *at == (side.Position{}) {
			t.Error("no widening was seen")
		} else if from != nil && at.Commit > from.Commit+floodIDs {
			verdict = fmt.Errorf("%d commits were read again", at.Commit-from.Commit)
		}
		knownbug.Expect(t, "a widening drops what the feed has read ahead", "were read again", verdict)
	})
}

func TestWideningOutlastsAFaultAtItsCommit(t *testing.T) {
	for name, fault := range map[string]func(*heat, *process, func() error) error{
		"the worker dies before": func(h *heat, worker *process, _ func() error) error {
			h.kill(worker)()
			return errDown
		},
		"the worker dies after": func(h *heat, worker *process, deliver func() error) error {
			_ = deliver()
			h.kill(worker)()
			return errDown
		},
		"the answer is lost": func(_ *heat, _ *process, deliver func() error) error {
			_ = deliver()
			return errNoAnswer
		},
		"another worker takes over, and it lands late": func(h *heat, worker *process, deliver func() error) error {
			defer worker.pause()()
			h.sleep(8 * time.Second)
			return deliver()
		},
		"another worker takes over after it": func(h *heat, worker *process, deliver func() error) error {
			defer worker.pause()()
			defer h.sleep(8 * time.Second)
			return deliver()
		},
	} {
		t.Run(name, func(t *testing.T) {
			calmHeat(t, func(h *heat) {
				h.atWidening.Store(new(func(worker *process, deliver func() error) error { return fault(h, worker, deliver) }))
				defer h.flood()()
				h.insist("widen", func() bool { return h.atWidening.Load() == nil })
				h.insist("spread the hot table", h.cured)
			})
		})
	}
}

func TestTableTurnsHotInAStorm(t *testing.T) {
	for seed := range max(*seeds/25, 1) {
		t.Run(fmt.Sprint(*firstSeed+seed), func(t *testing.T) {
			t.Parallel()
			playHeat(t, *firstSeed+seed, newSettings(*firstSeed+seed), func(h *heat) {
				h.storm = h.startStorm()
				defer h.flood()()
				h.sleep(h.dice.between(2*time.Second, 8*time.Second))
				h.tamper()
				h.awhile(10*time.Second, h.cured)
				h.storm.end()
				h.insist("spread the hot table", h.cured)
			})
		})
	}
}
