package snapshot_test

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/snapshot"
)

// prunedSides is a source whose row 2 is deleted at commit 7, and a target that has dropped its marker and is in round 2.
type prunedSides struct {
	side.Scanner
	side.Loader
	pair      *memtest.Pair
	afterScan func()
	loaded    int
}

func (s *prunedSides) Scan(_ context.Context, request side.ScanRequest) (side.Chunk, error) {
	chunk := side.Chunk{Last: true, Entries: []side.Entry{{Key: s.pair.Key(1), Row: s.pair.Row(1, 0)}}}
	if request.AsOf[0].Commit < 7 {
		chunk.Entries = append(chunk.Entries, side.Entry{Key: s.pair.Key(2), Row: s.pair.Row(2, 0)})
	}
	s.afterScan()
	return chunk, nil
}

func (s *prunedSides) AwaitPart(context.Context, int, uint64, side.Positions) error { return nil }

func (s *prunedSides) Load(_ context.Context, load side.Load) (int, error) {
	if load.Round < 1 {
		return 0, side.ErrStaleLoad
	}
	s.loaded += len(load.Entries)
	return 0, nil
}

func TestAChunkThatOutlastsItsMarkersIsReadAgain(t *testing.T) {
	p, walk := memtest.NewPair(t, memside.Options{}, memside.Options{}), snapshot.NewWalk(side.Range{}, 3)
	sides := &prunedSides{pair: p, afterScan: func() {}}
	copier := snapshot.Copier{
		Target: side.Side{Store: p.Standby.Store, As: &side.Capabilities{Loader: sides}}, Job: plan.Job{ID: 1}, Table: p.Table,
		Window: snapshot.NewWindow(p.Live.Layout(), p.Standby.Layout(), 1, 1), Hold: sides,
	}
	run := func() error {
		return walk.RunDivided(t.Context(), sides, side.ScanRequest{Table: p.Table, MaxBytes: 1 << 20}, unpaced, copier.Divide)
	}
	if err := run(); !errors.Is(err, side.ErrStaleLoad) || walk.Progress().Done {
		t.Fatalf("a walk that knows of no later round gave %v", err)
	}
	sides.afterScan = func() { walk.SetRound(2, side.Positions{0: side.EndOf(7)}) }
	if err := run(); err != nil || sides.loaded != 1 || !walk.Progress().Done {
		t.Errorf("%d rows were loaded, of one that is left: %v", sides.loaded, err)
	}
}
