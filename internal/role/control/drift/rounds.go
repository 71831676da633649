// Package drift keeps the list of mismatched keys. Whoever finds a key that may
// differ makes it a suspect. The suspect is stored, its lane is asked for a
// verdict, and a mismatch is stored as drift until the key is found equal.
//
// One round of questions runs at a time, so verdicts on a key are recorded in
// the order given. The package also answers verify.
package drift

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/verify"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/records"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// One round takes roundBatches of suspects, and waits for the lanes for
	// roundTimeout, and suspectTimeout more for each key. Later answers are wasted,
	// but have the next round wait longer.
	roundBatches   = verify.MaxWaitingTrials / 2
	roundTimeout   = 3 * time.Second
	suspectTimeout = 1500 * time.Microsecond
	// Known drift is tried again, recheckKeys every recheckInterval.
	recheckKeys     = 1024
	recheckInterval = time.Second
	// The store takes time in proportion to all the drift to count it, or to list
	// any of it. So each muchDrift keys make both rarer by a recheckInterval.
	muchDrift = 50_000
	// lateAfter is how long suspects may wait before they block a switch.
	lateAfter = 2 * time.Second
)

// Keeper keeps the drift during one term.
type Keeper struct {
	term    *duty.Term
	accused chansync.Signal
	answers chan api.Answer
	drift   atomic.Int64
	// misread counts the Sampled suspects that were found to differ.
	misread atomic.Int64
	sample  sample
	pace    *pace
	// kept has the digests of the rows that this term has kept, so that work which is tried again keeps none twice.
	kept sync.Map
	// keptLimit is how many bytes of kept rows fill their store.
	keptLimit int64
	// queued is about how many suspects are stored. Patient accusers hold admitting.
	queued    atomic.Int64
	admitting chansync.Lock

	// Only the round touches these.
	lastQuestion      uint64
	nextBatch, lapEnd string
	nextRecheck       string
	retried, counted  time.Time
	// uncounted is the most that the drift can have grown since it was counted.
	uncounted     int64
	queuedIsKnown bool

	mu sync.Mutex
	// oldest is the first batch of suspects without a verdict, since waitingSince.
	oldest       string
	waitingSince time.Time
}

// New returns a term's keeper.
func New(ctx context.Context, term *duty.Term) (*Keeper, error) {
	k := &Keeper{
		term: term, pace: newPace(), lastQuestion: uint64(term.Number) << 24, keptLimit: maxKeptBytes,
		accused: chansync.NewSignal(), answers: make(chan api.Answer, 4096), admitting: chansync.NewLock(),
	}
	return k, k.recount(ctx)
}

// Start starts the rounds.
func (k *Keeper) Start(ctx context.Context) {
	k.term.Loop(ctx, duty.Chore{What: "gather verdicts", Limit: longestRound + duty.LookTimeout, Do: k.runRound})
}

// Count returns how many keys are known to differ.
func (k *Keeper) Count() int64 { return k.drift.Load() }

// Misread returns how many sampled reads this term has found to differ.
func (k *Keeper) Misread() int64 { return k.misread.Load() }

func (k *Keeper) recount(ctx context.Context) error {
	drift, err := k.term.CountDrift(ctx)
	if err == nil {
		k.drift.Store(drift)
		k.counted, k.uncounted = time.Now(), 0
	}
	return err
}

// Forget removes all drift and its count. A start over can end before any round has seen it.
func (k *Keeper) Forget(ctx context.Context) error {
	err := k.term.ForgetDrift(ctx)
	if err == nil {
		k.drift.Store(0)
		k.sample.clear()
	}
	return err
}

// dropCounts drops the counts, which the next round makes afresh.
func (k *Keeper) dropCounts() {
	k.drift.Store(0)
	k.sample.clear()
	k.setWaiting(nil)
	k.uncounted, k.queuedIsKnown, k.nextBatch, k.nextRecheck, k.retried = 0, false, "", "", time.Time{}
}

func (k *Keeper) respite() time.Duration {
	return recheckInterval * time.Duration(k.Count()/muchDrift)
}

// Hear takes the lanes' answers.
func (k *Keeper) Hear(answers []api.Answer) {
	for _, answer := range answers {
		select {
		case k.answers <- answer:
		default:
		}
		k.pace.hear(answer.ID)
	}
}

func (k *Keeper) setWaiting(batches []records.Batch) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(batches) == 0 {
		k.waitingSince, k.oldest = time.Time{}, ""
	} else if batches[0].Name != k.oldest {
		k.waitingSince, k.oldest = time.Now(), batches[0].Name
	}
}

// Late reports whether suspects have been waiting for long.
func (k *Keeper) Late() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return !k.waitingSince.IsZero() && time.Since(k.waitingSince) > lateAfter
}

// runRound runs one round, or waits a little if there is nothing to judge.
func (k *Keeper) runRound(ctx context.Context, now schedule.Situation) error {
	if now.State.StartingOver() {
		k.dropCounts()
		k.rest(ctx, duty.Tick/4)
		return nil
	}
	if full, err := k.haltIfFull(ctx, now); full || err != nil {
		k.rest(ctx, duty.Tick)
		return err
	}
	batches, err := k.nextBatches(ctx)
	if err != nil {
		return err
	}
	suspects, err := k.dueForRecheck(ctx)
	if err != nil {
		return err
	}
	for _, batch := range batches {
		suspects = append(suspects, batch.Suspects...)
	}
	verdicts, err := k.judge(ctx, now, suspects)
	if len(verdicts) > 0 {
		return cmp.Or(k.record(ctx, batches, verdicts), err)
	}
	k.rest(ctx, 2*duty.Tick)
	return err
}

// rest waits for new suspects, at most so long.
func (k *Keeper) rest(ctx context.Context, longest time.Duration) {
	select {
	case <-k.accused:
	case <-time.After(longest):
	case <-ctx.Done():
	}
}

// nextBatches returns a round's batches. A lap takes in those that were stored
// when it began, so later ones never keep it from coming back to the first.
func (k *Keeper) nextBatches(ctx context.Context) ([]records.Batch, error) {
	first := k.nextBatch == ""
	if first {
		k.lapEnd = k.term.NextBatchName()
	}
	batches, err := k.term.Suspects(ctx, k.nextBatch, roundBatches+1)
	if err != nil {
		return nil, err
	}
	if k.nextBatch = ""; first {
		k.setWaiting(batches)
	}
	if len(batches) <= roundBatches {
		if first {
			k.queued.Store(suspectsIn(batches))
		}
		return batches, nil
	}
	if batches[roundBatches].Name < k.lapEnd {
		k.nextBatch = batches[roundBatches-1].Name
	}
	return batches[:roundBatches], nil
}

// dueForRecheck returns the known drift that is due to be looked at again.
func (k *Keeper) dueForRecheck(ctx context.Context) (suspects []plan.Suspect, err error) {
	if time.Since(k.retried) < recheckInterval+k.respite() {
		return nil, nil
	}
	k.retried = time.Now()
	var verdicts []plan.Verdict
	verdicts, k.nextRecheck, err = k.term.Drift(ctx, k.nextRecheck, recheckKeys)
	for _, verdict := range verdicts {
		suspects = append(suspects, verdict.Retrial())
	}
	if err == nil && len(verdicts) == 0 {
		err = k.recount(ctx)
	}
	return suspects, err
}

// record stores the verdicts, and only then strikes their suspects off.
func (k *Keeper) record(ctx context.Context, batches []records.Batch, verdicts map[suspectID]plan.Verdict) error {
	for _, verdict := range verdicts {
		if verdict.Kind != plan.Equal {
			if k.uncounted++; verdict.Sampled {
				k.misread.Add(1)
			}
		}
	}
	if err := k.term.Record(ctx, slices.Collect(maps.Values(verdicts))); err != nil {
		return err
	}
	k.sample.update(verdicts)
	// The last round of a lap always counts.
	if k.nextBatch == "" || time.Since(k.counted) >= k.respite() {
		if err := k.recount(ctx); err != nil {
			return err
		}
	}
	return fanout.Each(ctx, batches, fanout.NoLimit, func(ctx context.Context, batch records.Batch) error {
		before := len(batch.Suspects)
		batch.Suspects = slices.DeleteFunc(batch.Suspects, func(s plan.Suspect) bool { _, judged := verdicts[idOf(s)]; return judged })
		if len(batch.Suspects) == before {
			return nil
		}
		err := k.term.Rewrite(ctx, batch)
		if err == nil {
			k.queued.Add(int64(len(batch.Suspects) - before))
		}
		return err
	})
}
