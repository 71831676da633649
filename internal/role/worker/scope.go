package worker

import (
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/snapshot"
	"github.com/tidemark/tidemark/internal/core/verify"
)

// scope is what all work shares under one plan, in one direction.
type scope struct {
	sides   *plan.Sides
	epoch   uint64
	checker verify.Checker
	tracker *replay.Tracker
	window  *snapshot.Window
	looks   *semaphore.Weighted
	copies  bottleneck
	// recordForeign makes foreign writes durable.
	recordForeign func(context.Context, []plan.ForeignWrite) error
}

// enter makes the scope that of the current state, and reports whether it is.
// It does not wait for the sides to open: a worker that fell silent meanwhile
// would lose its work.
func (w *worker) enter(ctx context.Context) bool {
	if w.link != nil && !w.link.matches(w.state) {
		w.leave()
	}
	if w.link == nil {
		w.link = w.newLink(ctx)
	}
	sides := w.link.sides.Load()
	if sides != nil && (w.scope == nil || w.scope.epoch != w.state.Epoch) {
		w.stopAll()
		w.scope = w.newScope(sides)
	}
	return sides != nil
}

func (w *worker) open(ctx context.Context, state *plan.State) (*plan.Sides, error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	p, err := api.GetPlan.Do(ctx, w.Control, api.Nothing{})
	if err != nil {
		return nil, err
	}
	if !p.Matches(state) {
		return nil, errors.New("the plan changed while it was being fetched")
	}
	return p.Open(ctx, func(ctx context.Context, config side.Config) (side.Side, error) {
		config.Reigns, config.Worker = &w.witnesses, true
		return w.Open(ctx, config)
	})
}

func (w *worker) newScope(sides *plan.Sides) *scope {
	direction := sides.Direction(w.state.Live)
	return &scope{
		sides: sides, epoch: w.state.Epoch, tracker: replay.NewTracker(direction),
		window:        snapshot.NewWindow(sides.Source.Layout(), sides.Target.Layout(), w.slotsFor(sides), runtime.GOMAXPROCS(0)),
		looks:         semaphore.NewWeighted(int64(looksPerSlot * w.slotsFor(sides))),
		recordForeign: w.foreignRecorder(api.ForeignReport{Migration: sides.Migration, Epoch: w.state.Epoch}),
		checker: verify.Checker{
			Direction: direction, Bytes: &w.checked,
			Accuse: w.accuser(api.Accusation{Migration: sides.Migration}), Convict: w.convicter(sides.Migration, w.state.Live.Other()),
		},
	}
}

func (w *worker) foreignRecorder(form api.ForeignReport) func(context.Context, []plan.ForeignWrite) error {
	return func(ctx context.Context, writes []plan.ForeignWrite) error {
		report := form
		report.Writes = writes
		outdated, err := api.RecordForeign.Do(ctx, w.Control, report)
		if outdated {
			// The next orders stop the feed, and its successor reads these writes again.
			<-ctx.Done()
			return ctx.Err()
		}
		return err
	}
}

func (w *worker) convicter(migration string, standby side.Role) func(context.Context, []plan.WrongVersion) error {
	return func(ctx context.Context, wrong []plan.WrongVersion) error {
		for i := range wrong {
			wrong[i].Side = standby
		}
		_, err := api.Accuse.Do(ctx, w.Control, api.Accusation{Migration: migration, Wrong: wrong})
		return err
	}
}

func (w *worker) leave() {
	stopped := w.stopAll()
	if link := w.link; link != nil {
		w.link, w.scope = nil, nil
		stopped = append(stopped, link.stop())
		w.running.Go(func() {
			for _, done := range stopped {
				<-done
			}
			if sides := link.sides.Load(); sides != nil {
				sides.Close()
			}
		})
	}
}

func (w *worker) accuser(form api.Accusation) plan.Accuser {
	return func(ctx context.Context, suspects []plan.Suspect) error {
		for some := range slices.Chunk(suspects, accuseSuspects) {
			accusation := form
			accusation.Suspects = some
			if _, err := api.Accuse.Do(ctx, w.Control, accusation); err != nil {
				return err
			}
		}
		return nil
	}
}

// looksPerSlot second looks run at once for each slot. When replay has caught up, many are due together.
const looksPerSlot = 3

// afterReplay returns a sweep's accuser, which passes suspects on once replay has reached the present.
func (s *scope) afterReplay(look plan.Accuser) plan.Accuser {
	return s.tracker.Behind(func(ctx context.Context, suspects []plan.Suspect) error {
		if err := s.looks.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.looks.Release(1)
		return look(ctx, suspects)
	})
}
