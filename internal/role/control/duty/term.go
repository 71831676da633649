package duty

import (
	"context"
	"encoding/json"
	"errors"
	"github.com/tidemark/tidemark/internal/base/knob"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/cut"
	"github.com/tidemark/tidemark/internal/role/control/kv"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/records"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// Tick is how often the leader hands out work, and the unit of its short waits.
	Tick = 100 * time.Millisecond
	// LookTimeout bounds one look at the sides.
	LookTimeout = 30 * time.Second
)

// Term is one control node's time as leader.
type Term struct {
	*records.Term
	Board    *schedule.Board
	Notices  *Notices
	Progress *Progress
	Rounds   *Rounds
	// Open opens a side apart from those of the Situation.
	Open side.Opener

	connections *Connections
	saving      chansync.Lock
	duties      sync.WaitGroup
	loops       atomic.Int32
}

// NewTerm goes on from the saved progress.
func NewTerm(ctx context.Context, connections *Connections, term *records.Term) (*Term, error) {
	var saved schedule.Progress
	if err := term.LoadProgress(ctx, &saved); err != nil {
		return nil, err
	}
	if _, err := term.Refresh(ctx); err != nil {
		return nil, err
	}
	return &Term{
		Term: term, Board: schedule.NewBoard(term.Number, saved), Open: connections.Open, connections: connections, saving: chansync.NewLock(),
		Progress: &Progress{work: map[any]*tracked{}}, Rounds: &connections.Rounds,
		Notices: &Notices{failed: map[string]notice{}, blocked: map[string][]string{}},
	}, nil
}

// Go starts a duty. Only a duty may start another once Wait has been called.
func (t *Term) Go(duty func()) { t.duties.Go(duty) }

// Wait returns once every duty has.
func (t *Term) Wait() { t.duties.Wait() }

// Situation returns the latest situation, which the board then has too.
func (t *Term) Situation(ctx context.Context) (schedule.Situation, error) {
	now, err := t.connections.Situation(ctx)
	if err == nil {
		t.follow(now)
	}
	return now, err
}

func (t *Term) follow(now schedule.Situation) {
	t.Board.Follow(now)
	t.Progress.follow(now)
}

// Running returns the current situation, or refuses if no migration is running.
func (t *Term) Running(ctx context.Context) (schedule.Situation, error) {
	if _, err := t.Refresh(ctx); err != nil {
		return schedule.Situation{}, err
	}
	now, err := t.Situation(ctx)
	if err == nil && now.State.Stage != plan.Running {
		err = migration.NotRunning(now.State)
	}
	return now, err
}

// Note tells the operator of a failure that will be tried again.
func (t *Term) Note(ctx context.Context, what string, err error) {
	if warn(ctx, what, err); err != nil && ctx.Err() == nil {
		t.Notices.Fail(what, err.Error())
	}
}

// Keep is Note for every outcome of something that is done over and over. A
// failure stays in the status until a success, however long the next try takes.
func (t *Term) Keep(ctx context.Context, what string, err error) {
	t.Note(ctx, what, err)
	t.Notices.hold(what, err != nil && ctx.Err() == nil)
}

// Stops lists what keeps a migration from getting ready until the operator acts.
func (t *Term) Stops(state *plan.State) []string {
	stops := migration.Stops(state)
	for _, trouble := range t.Progress.Troubles() {
		if trouble.Halted && state.Working() && len(stops) < MaxNamed {
			stops = append(stops, trouble.Text)
		}
	}
	return stops
}

// Decide applies an event, provided that the situation's migration is still running.
func (t *Term) Decide(ctx context.Context, now schedule.Situation, event migration.Event) error {
	_, err := t.Apply(ctx, migration.During{Migration: now.State.Migration, Event: event})
	if err == nil {
		_, err = t.Situation(ctx)
	}
	return err
}

// NoteWipes records the wipe of each copy whose tasks are queued, which an earlier release did not.
func (t *Term) NoteWipes(ctx context.Context) error {
	state := t.Latest()
	for _, job := range state.Jobs {
		if job.Kind == plan.Copy && !job.Wiped && t.Board.Planned(job.ID) {
			if _, err := t.Apply(ctx, migration.During{Migration: state.Migration, Event: migration.CopyWiped{ID: job.ID}}); err != nil {
				return err
			}
		}
	}
	return nil
}

// Blame decides what to do about a shard that has lost data or log.
func (t *Term) Blame(ctx context.Context, now schedule.Situation, fault schedule.Fault) error {
	return t.Decide(ctx, now, migration.ShardFaulted{Fault: fault.Fault, Generation: fault.Generation, Job: fault.Job, Moved: now.Sides.HasMoved()})
}

// Save stores the progress as it now stands. During a switch it stores nothing.
func (t *Term) Save(ctx context.Context) error {
	defer knob.Span("control/duty.Save")()
	if err := t.saving.Acquire(ctx); err != nil {
		return err
	}
	defer t.saving.Release()
	return retry.Until(ctx, func() (bool, error) {
		err := t.Board.Save(func(revision int64, progress json.RawMessage) error {
			return t.SaveProgress(ctx, revision, progress)
		})
		if errors.Is(err, kv.ErrConflict) {
			_, _ = t.Running(ctx)
			return false, err
		}
		return true, err
	})
}

// Await waits for something that only a working migration brings about.
func (t *Term) Await(ctx context.Context, done func() (bool, error)) error {
	return retry.Until(ctx, func() (bool, error) {
		t.Board.Stir()
		if ok, err := done(); ok {
			return true, err
		}
		if stops := t.Stops(t.Latest().State); len(stops) > 0 {
			return true, &api.Refusal{Message: "the proof cannot be brought up to date", Reasons: stops}
		}
		return false, nil
	})
}

// TablesOf returns the tables that a job still has.
func (t *Term) TablesOf(now schedule.Situation, job plan.Job) []*record.Table {
	state := t.Latest()
	return slices.DeleteFunc(slices.Clone(now.Sides.Tables), func(table *record.Table) bool { return !state.Covers(job, table.Name) })
}

// Cut returns the sizes of a job's tables, and their tasks for the workers that there are.
func (t *Term) Cut(ctx context.Context, now schedule.Situation, job plan.Job) (map[string]side.Size, []plan.Task, error) {
	_, slots := t.Board.Workers()
	return cut.Tasks(ctx, now, job, t.TablesOf(now, job), slots)
}
