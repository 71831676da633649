package snapshot_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/snapshot"
)

// The rows of the story. Each holds the position of its latest write.
const (
	untouched = iota
	updated
	deleted
	busy
)

// race tells the story, and returns what went wrong in it.
func race(t *testing.T, without memside.Rule, hold bool) (wrong []string) {
	p := memtest.NewPair(t, memside.Options{}, memside.Options{Without: without})
	writeAt := func(position, id int64) { p.SkipTo(position - 1); p.Put(id, position) }
	for id := range int64(busy + 1) {
		writeAt(100+id, id)
	}
	p.StartReplay()
	p.MoveGates(side.GateWiped, side.GateOpen)
	go func() { _ = p.Replay(t.Context()) }()

	// Replay is stuck at 880, with a write in flight and another behind it.
	p.SkipTo(879)
	time.Sleep(time.Second / 2)
	resumeReplay := p.Stall(p.Target, "Apply")
	writeAt(880, busy)
	time.Sleep(time.Second)
	writeAt(900, busy)

	// The chunk is read at 900.
	copier := snapshot.Copier{Target: p.Standby, Job: plan.Job{ID: 1, Generation: 1}, Table: p.Table, Window: snapshot.NewWindow(p.Live.Layout(), p.Standby.Layout(), 1, 1), Hold: replay.NewTracker(p.Direction)}
	if !hold {
		copier.Hold = unheld{}
	}
	walk := snapshot.NewWalk(side.Range{}, 3)
	var copying sync.WaitGroup
	copying.Go(func() {
		p.Must(walk.RunDivided(t.Context(), p.Live, side.ScanRequest{Table: p.Table, MaxBytes: 1 << 20}, unpaced, copier.Divide))
	})
	time.Sleep(time.Second)

	// Replay gets going, and the chunk is held up on its way to the target. An
	// update and a delete overtake it.
	resumeLoad := p.Stall(p.Target, "Load")
	resumeReplay()
	time.Sleep(time.Second)
	p.SkipTo(949)
	p.Do(p.PutOp(updated, 950), p.DeleteOp(deleted))
	time.Sleep(time.Second)

	resumeLoad()
	copying.Wait()
	p.MoveGates(side.GateClosed, side.GateClean)

	for id, want := range []int64{untouched: 100, updated: 950, deleted: memtest.NoRow, busy: 900} {
		if got := p.Value(p.Target, int64(id)); got != want {
			wrong = append(wrong, fmt.Sprintf("row %d holds %d, not %d", id, got, want))
		}
	}
	if history := p.History(p.Target, busy); !slices.IsSorted(history) {
		wrong = append(wrong, fmt.Sprintf("row %d went backwards: %v", busy, history))
	}
	if discarded := walk.Progress().Tally.Discarded; wrong == nil && discarded != 3 {
		wrong = append(wrong, fmt.Sprintf("%d rows were discarded, not 3", discarded))
	}
	return wrong
}

func unpaced(context.Context, int) error { return nil }

func TestChunkReadAt900LosesToChangesAt950(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if wrong := race(t, 0, true); wrong != nil {
			t.Error(wrong)
		}
	})
}

func TestTheRaceIsLostWithoutEachRule(t *testing.T) {
	for name, c := range map[string]struct {
		without memside.Rule
		hold    bool
		want    string
	}{
		"discard": {memside.Discard, true, "row 1 holds 101, not 950"},
		"marker":  {memside.Marker, true, "row 2 holds 102, not -1"},
		"hold":    {0, false, "row 3 went backwards: [900 880 900]"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if wrong := race(t, c.without, c.hold); !slices.Equal(wrong, []string{c.want}) {
					t.Errorf("got %q, want %q", wrong, c.want)
				}
			})
		})
	}
}

// unheld lets every chunk through at once.
type unheld struct{}

func (unheld) AwaitPart(context.Context, int, uint64, side.Positions) error { return nil }
