package drift

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/records"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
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
func (k *Keeper) Accuse(ctx context.Context, accusation api.Accusation) (api.Nothing, error) {
	if accusation.Patient {
		release, err := k.awaitRoom(ctx)
		if err != nil {
			return api.Nothing{}, err
		}
		defer release()
	}
	if state := k.term.Latest(); state.Migration != accusation.Migration || state.Stage != plan.Running {
		return api.Nothing{}, errors.New("that migration is not running")
	}
	if len(accusation.Wrong) > 0 {
		return api.Nothing{}, k.convict(ctx, accusation)
	}
	defer k.accused.Raise()
	k.queued.Add(int64(len(accusation.Suspects)))
	return api.Nothing{}, k.term.Accuse(ctx, accusation.Suspects)
}

// convict records wrong versions, less the rows that an earlier owner of their lane saw refused.
// A refusal is on record before the lane's cursor passes it, and until the key is found equal.
func (k *Keeper) convict(ctx context.Context, accusation api.Accusation) error {
	var found, inherited []plan.WrongVersion
	var keys []plan.Suspect
	for _, wrong := range accusation.Wrong {
		if key := wrong.Inherited; key == nil {
			found = append(found, wrong)
		} else {
			wrong.Inherited = nil
			inherited, keys = append(inherited, wrong), append(keys, plan.Suspect{Table: wrong.Table, Key: key})
		}
	}
	refused, err := k.term.Refused(ctx, keys)
	if err != nil {
		return err
	}
	for i, wrong := range inherited {
		if !refused[i] {
			found = append(found, wrong)
		}
	}
	_, err = k.term.Apply(ctx, migration.During{Migration: accusation.Migration, Event: migration.WrongVersionsFound{Found: found, At: time.Now()}})
	return err
}

// awaitRoom admits one patient accuser at a time, once the queue is short. None
// waits during a copy: its table's suspects get no verdict until it ends, and it
// may need the slot of the sweep that would wait.
func (k *Keeper) awaitRoom(ctx context.Context) (release func(), err error) {
	if err := k.admitting.Acquire(ctx); err != nil {
		return nil, err
	}
	err = retry.Until(ctx, func() (bool, error) {
		now, err := k.term.Situation(ctx)
		if err != nil || now.State.Stage != plan.Running {
			return true, err
		}
		if k.queued.Load() <= maxMismatches(now.Sides)/patientDivisor || now.State.Copying() {
			return true, nil
		}
		if !now.State.Working() {
			return true, &api.Refusal{Message: "no more keys can be checked", Reasons: k.term.Stops(now.State)}
		}
		return false, nil
	})
	if err != nil {
		k.admitting.Release()
	}
	return k.admitting.Release, err
}

func suspectsIn(batches []records.Batch) (count int64) {
	for _, batch := range batches {
		count += int64(len(batch.Suspects))
	}
	return count
}

// countQueued reads every suspect.
func (k *Keeper) countQueued(ctx context.Context) error {
	for after, count := "", int64(0); ; {
		batches, err := k.term.Suspects(ctx, after, roundBatches)
		if err != nil {
			return err
		}
		if count += suspectsIn(batches); len(batches) < roundBatches {
			k.queued.Store(count)
			k.queuedIsKnown = true
			return nil
		}
		after = batches[len(batches)-1].Name
	}
}

// haltIfFull reports whether the store holds too many mismatches or suspects.
// It halts only on counts made under the situation's generation, since a recopy
// forgets them all.
func (k *Keeper) haltIfFull(ctx context.Context, now schedule.Situation) (full bool, err error) {
	limit := maxMismatches(now.Sides)
	if now.State.Halt != nil {
		return k.Count() > limit, nil
	}
	if k.Count()+k.uncounted > limit {
		err = k.recount(ctx)
	}
	drift, queued := k.Count(), k.queued.Load()
	if err == nil && (!k.queuedIsKnown || queued > limit+spareSuspects) {
		err = k.countQueued(ctx)
		queued = k.queued.Load()
	}
	if err != nil || drift <= limit && queued <= limit+spareSuspects {
		return false, err
	}
	table, err := k.mostDrifted(ctx, now.Sides)
	if err != nil {
		return true, err
	}
	halt := plan.Halt{Cause: plan.TooManySuspects, Count: queued, Limit: limit}
	if drift > limit {
		halt = plan.Halt{Cause: plan.TooMuchDrift, Count: drift, Limit: limit, Table: table}
	}
	return true, k.term.Decide(ctx, now, migration.Halted{Halt: halt, Generation: now.State.Generation})
}

func (k *Keeper) mostDrifted(ctx context.Context, sides *plan.Sides) (table string, err error) {
	most := int64(0)
	for _, t := range sides.Tables {
		count, err := k.term.CountDriftOf(ctx, t.Name)
		if err != nil {
			return "", err
		}
		if count > most {
			table, most = t.Name, count
		}
	}
	return table, nil
}
