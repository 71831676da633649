package leader

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/retry"
)

const (
	// The limit on mismatches, and those that follow from it, bound the store's memory.
	defaultMaxMismatches = 1_500_000
	// Patient accusers wait while more than the limit over patientDivisor are queued.
	patientDivisor = 10
	// spareSuspects may be queued beyond the limit, so that patient accusers never reach it.
	spareSuspects = 2 * mismatchesPerPage
)

func maxMismatches(sides *plan.Sides) int64 {
	return cmp.Or(sides.File.MaxMismatches, defaultMaxMismatches)
}

// Accuse implements api.Accuse.
func (l *Leader) Accuse(ctx context.Context, accusation api.Accusation) (api.Nothing, error) {
	if accusation.Patient {
		release, err := l.awaitRoom(ctx)
		if err != nil {
			return api.Nothing{}, err
		}
		defer release()
	}
	if state := l.term.Latest(); state.Migration != accusation.Migration || state.Stage != plan.Running {
		return api.Nothing{}, errors.New("that migration is not running")
	}
	if len(accusation.Wrong) > 0 {
		return api.Nothing{}, l.recordWrongVersions(ctx, accusation.Wrong)
	}
	defer l.court.accused.Raise()
	l.court.queued.Add(int64(len(accusation.Suspects)))
	return api.Nothing{}, l.term.Accuse(ctx, accusation.Suspects)
}

// awaitRoom admits one patient accuser at a time, once the queue is short. None
// waits during a copy: its table's suspects get no verdict until it ends, and it
// may need the slot of the sweep that would wait.
func (l *Leader) awaitRoom(ctx context.Context) (release func(), err error) {
	c := &l.court
	if err := c.admitting.Acquire(ctx); err != nil {
		return nil, err
	}
	err = retry.Until(ctx, func() (bool, error) {
		now, err := l.situation(ctx)
		if err != nil || now.State.Stage != plan.Running {
			return true, err
		}
		if c.queued.Load() <= maxMismatches(now.Sides)/patientDivisor || now.State.Copying() {
			return true, nil
		}
		if !now.State.Working() {
			return true, &api.Refusal{Message: "no more keys can be checked", Reasons: stopsOf(now.State)}
		}
		return false, nil
	})
	if err != nil {
		c.admitting.Release()
	}
	return c.admitting.Release, err
}

func suspectsIn(batches []records.Batch) (count int64) {
	for _, batch := range batches {
		count += int64(len(batch.Suspects))
	}
	return count
}

// countQueued reads every suspect.
func (c *court) countQueued(ctx context.Context) error {
	for after, count := "", int64(0); ; {
		batches, err := c.term.Suspects(ctx, after, roundBatches)
		if err != nil {
			return err
		}
		if count += suspectsIn(batches); len(batches) < roundBatches {
			c.queued.Store(count)
			c.queuedIsKnown = true
			return nil
		}
		after = batches[len(batches)-1].Name
	}
}

// haltIfFull reports whether the store holds too many mismatches or suspects.
// It halts only on counts made under the situation's generation, since a recopy
// forgets them all.
func (l *Leader) haltIfFull(ctx context.Context, now schedule.Situation) (full bool, err error) {
	c, limit := &l.court, maxMismatches(now.Sides)
	if now.State.Halt != "" {
		return c.drift.Load() > limit, nil
	}
	if c.drift.Load()+c.uncounted > limit {
		err = c.count(ctx)
	}
	drift, queued := c.drift.Load(), c.queued.Load()
	if err == nil && (!c.queuedIsKnown || queued > limit+spareSuspects) {
		err = c.countQueued(ctx)
		queued = c.queued.Load()
	}
	if err != nil || drift <= limit && queued <= limit+spareSuspects {
		return false, err
	}
	table, err := l.mostDrifted(ctx, now.Sides)
	if err != nil {
		return true, err
	}
	return true, l.change(ctx, now, func(e *records.Edit) error {
		switch {
		case !current(e.State, now.State.Generation):
			return records.ErrNoChange
		case drift > limit:
			halt(e, fmt.Sprintf("%d keys differ, over max_mismatches (%d), the most in table %q; remove the cause, then run `tidemark recopy`", drift, limit, table))
		default:
			halt(e, fmt.Sprintf("%d keys await their check, more than max_mismatches allows; remove the cause, then run `tidemark recopy`", queued))
		}
		return nil
	})
}

func (l *Leader) mostDrifted(ctx context.Context, sides *plan.Sides) (table string, err error) {
	most := int64(0)
	for _, t := range sides.Tables {
		count, err := l.term.CountDriftOf(ctx, t.Name)
		if err != nil {
			return "", err
		}
		if count > most {
			table, most = t.Name, count
		}
	}
	return table, nil
}
