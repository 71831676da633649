package leader

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/chansync"
	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/verify"
)

const (
	// One round takes roundBatches of suspects, and waits for the lanes for
	// roundTimeout, and suspectTimeout more for each key. Later answers are wasted.
	roundBatches   = verify.MaxWaitingTrials / 2
	roundTimeout   = 3 * time.Second
	suspectTimeout = 1500 * time.Microsecond
	// Known drift is tried again, retrialKeys every retrialInterval.
	retrialKeys     = 1024
	retrialInterval = time.Second
	// The store takes time in proportion to all the drift to count it, or to list
	// any of it. So each muchDrift keys make both rarer by a retrialInterval.
	muchDrift = 50_000
	// lateAfter is how long suspects may wait before they block a switch.
	lateAfter = 2 * time.Second
)

// court sends suspects to their lanes and records the verdicts. It holds one
// round at a time, so verdicts on a key are recorded in the order given.
type court struct {
	term    *records.Term
	accused chansync.Signal
	answers chan api.Answer
	drift   atomic.Int64
	// queued is about how many suspects are stored. Patient accusers hold admitting.
	queued    atomic.Int64
	admitting chansync.Lock

	// Only the round touches these.
	lastQuestion      uint64
	nextBatch, lapEnd string
	nextRetrial       string
	retried, counted  time.Time
	// uncounted is the most that the drift can have grown since it was counted.
	uncounted     int64
	queuedIsKnown bool

	mu sync.Mutex
	// oldest is the first batch of suspects without a verdict, since waitingSince.
	oldest       string
	waitingSince time.Time
}

func (c *court) init(term *records.Term) {
	c.term, c.lastQuestion = term, uint64(term.Number)<<24
	c.accused, c.answers, c.admitting = chansync.NewSignal(), make(chan api.Answer, 4096), chansync.NewLock()
}

func (c *court) count(ctx context.Context) error {
	drift, err := c.term.CountDrift(ctx)
	if err == nil {
		c.drift.Store(drift)
		c.counted, c.uncounted = time.Now(), 0
	}
	return err
}

// adjourn drops the counts, which the next round makes afresh.
func (c *court) adjourn() {
	c.drift.Store(0)
	c.setWaiting(nil)
	c.uncounted, c.queuedIsKnown, c.nextBatch, c.nextRetrial, c.retried = 0, false, "", "", time.Time{}
}

func (c *court) respite() time.Duration {
	return retrialInterval * time.Duration(c.drift.Load()/muchDrift)
}

func (c *court) answer(answers []api.Answer) {
	for _, answer := range answers {
		select {
		case c.answers <- answer:
		default:
		}
	}
}

func (c *court) setWaiting(batches []records.Batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(batches) == 0 {
		c.waitingSince, c.oldest = time.Time{}, ""
	} else if batches[0].Name != c.oldest {
		c.waitingSince, c.oldest = time.Now(), batches[0].Name
	}
}

// late reports whether suspects have been waiting for long.
func (c *court) late() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.waitingSince.IsZero() && time.Since(c.waitingSince) > lateAfter
}

// holdCourt holds one round, or waits a little if there is nothing to judge.
func (l *Leader) holdCourt(ctx context.Context, now schedule.Situation) error {
	c := &l.court
	if now.State.StartingOver() {
		c.adjourn()
		return retry.Sleep(ctx, tickInterval/4)
	}
	if full, err := l.haltIfFull(ctx, now); full || err != nil {
		return cmp.Or(err, retry.Sleep(ctx, tickInterval))
	}
	batches, err := c.nextBatches(ctx)
	if err != nil {
		return err
	}
	suspects, err := c.retrial(ctx)
	if err != nil {
		return err
	}
	for _, batch := range batches {
		suspects = append(suspects, batch.Suspects...)
	}
	verdicts := l.hear(ctx, now, suspects)
	if len(verdicts) > 0 {
		return c.record(ctx, batches, verdicts)
	}
	select {
	case <-c.accused:
	case <-time.After(2 * tickInterval):
	case <-ctx.Done():
	}
	return nil
}

// nextBatches returns a round's batches. A lap takes in those that were stored
// when it began, so later ones never keep it from coming back to the first.
func (c *court) nextBatches(ctx context.Context) ([]records.Batch, error) {
	first := c.nextBatch == ""
	if first {
		c.lapEnd = c.term.NextBatchName()
	}
	batches, err := c.term.Suspects(ctx, c.nextBatch, roundBatches+1)
	if err != nil {
		return nil, err
	}
	if c.nextBatch = ""; first {
		c.setWaiting(batches)
	}
	if len(batches) <= roundBatches {
		if first {
			c.queued.Store(suspectsIn(batches))
		}
		return batches, nil
	}
	if batches[roundBatches].Name < c.lapEnd {
		c.nextBatch = batches[roundBatches-1].Name
	}
	return batches[:roundBatches], nil
}

// retrial returns the known drift that is due to be looked at again.
func (c *court) retrial(ctx context.Context) (suspects []plan.Suspect, err error) {
	if time.Since(c.retried) < retrialInterval+c.respite() {
		return nil, nil
	}
	c.retried = time.Now()
	var verdicts []plan.Verdict
	verdicts, c.nextRetrial, err = c.term.Drift(ctx, c.nextRetrial, retrialKeys)
	for _, verdict := range verdicts {
		suspects = append(suspects, verdict.Retrial())
	}
	if err == nil && len(verdicts) == 0 {
		err = c.count(ctx)
	}
	return suspects, err
}

// record stores the verdicts, and only then strikes their suspects off.
func (c *court) record(ctx context.Context, batches []records.Batch, verdicts map[suspectID]plan.Verdict) error {
	for _, verdict := range verdicts {
		if verdict.Kind != plan.Equal {
			c.uncounted++
		}
	}
	if err := c.term.Record(ctx, slices.Collect(maps.Values(verdicts))); err != nil {
		return err
	}
	// The last round of a lap always counts.
	if c.nextBatch == "" || time.Since(c.counted) >= c.respite() {
		if err := c.count(ctx); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, batch := range batches {
		before := len(batch.Suspects)
		batch.Suspects = slices.DeleteFunc(batch.Suspects, func(s plan.Suspect) bool { _, judged := verdicts[idOf(s)]; return judged })
		if len(batch.Suspects) < before {
			group.Go(func() error {
				err := c.term.Rewrite(ctx, batch)
				if err == nil {
					c.queued.Add(int64(len(batch.Suspects) - before))
				}
				return err
			})
		}
	}
	return group.Wait()
}
