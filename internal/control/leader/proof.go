package leader

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/spec"
)

const (
	// Verify tries each mismatched key again, if there are at most retriedDrift.
	retriedDrift = 4096
	reportFormat = 1
)

// unseen is what the proof cannot see.
var unseen = []string{
	"Changes after the positions above.",
	"Damage that left no log entry, and struck after the scrub or the sweep last read those bytes: see age_seconds.",
	"A row that was already wrong on the live side when it was copied. The proof shows that the sides are equal, not that the data is right.",
	"Versions of a key that were replaced within one batch of replay, or by the last batches before a switch, and the order of writes to different keys.",
	"Anything but the rows of the tables above: other tables, indexes, sequences, triggers and privileges.",
	"On PostgreSQL and MongoDB, replicas that were not read, and secondary indexes that disagree with their rows.",
	"Generated columns while the target is live, since the source computes them itself.",
	"A value that the source's connector misreads in the same way in both the log and a query.",
}

// Verify implements api.Verify.
func (l *Leader) Verify(ctx context.Context, request api.VerifyRequest) (api.ProofReport, error) {
	now, err := l.running(ctx)
	if err == nil && request.Full {
		err = l.queueSweep(ctx, now)
	}
	if err == nil {
		now, err = l.bringProofUpToDate(ctx)
	}
	// A key that has been put right by hand stops being drift only once it is tried.
	if err == nil && l.court.drift.Load() <= retriedDrift {
		_, err = l.retryDrift(ctx, false)
	}
	if err != nil {
		return api.ProofReport{}, err
	}
	return api.ProofReport{
		Name: now.Sides.File.Name, Migration: now.State.Migration, Time: time.Now().UTC(), Live: now.State.Live,
		Positions: l.board.Proven(), Tables: l.board.Tables(now.State.Migration).Proofs, Drift: l.court.drift.Load(),
		Format: reportFormat, By: api.Operator(ctx), Started: now.State.Started, Scrub: l.board.Scrubs(),
		Damage: now.State.Findings, WrongVersions: now.State.WrongVersions, Unseen: unseen,
		URLs: map[side.Role]string{side.Source: spec.Redact(now.Sides.File.Source.URL), side.Target: spec.Redact(now.Sides.File.Target.URL)},
	}, nil
}

// queueSweep queues a sweep in place of any that an earlier call asked for. That
// one may have read some rows already, so it cannot stand in for this.
func (l *Leader) queueSweep(ctx context.Context, now schedule.Situation) error {
	request := cmp.Or(api.RequestID(ctx), rand.Text())
	if err := l.await(ctx, func() (bool, error) { return l.term.Latest().Switch == nil, nil }); err != nil {
		return err
	}
	return l.change(ctx, now, func(e *records.Edit) error {
		if stops := stopsOf(e.State); len(stops) > 0 {
			return &api.Refusal{Message: "cannot sweep", Reasons: stops}
		}
		// A whole copy is followed by a sweep of its own.
		if slices.ContainsFunc(e.Jobs, func(j plan.Job) bool { return j.Request == request || j.Kind == plan.Copy && j.Tables == nil }) || e.StartingOver() {
			return records.ErrNoChange
		}
		e.RemoveJobs(func(j plan.Job) bool { return j.Request != "" })
		e.AddJobAsIs(plan.Job{Kind: plan.Sweep, Request: request})
		return nil
	})
}

// bringProofUpToDate waits for the jobs, and then until everything that was
// committed on either side has been checked and judged.
func (l *Leader) bringProofUpToDate(ctx context.Context) (now schedule.Situation, err error) {
	for settled := false; !settled; settled = len(l.term.Latest().Jobs) == 0 {
		err = l.await(ctx, func() (bool, error) {
			state := l.term.Latest()
			return len(state.Jobs) == 0 && len(stopsOf(state.State)) == 0, nil
		})
		if err == nil {
			now, err = l.running(ctx)
		}
		if err == nil {
			err = l.awaitBatches(ctx, now)
		}
		if err == nil {
			err = l.awaitProof(ctx, now, side.Source, side.Target)
		}
		if err != nil {
			return now, err
		}
	}
	return now, nil
}

// awaitBatches waits until every lane has committed once more, or the lanes have
// new orders. Until then a shard may have gone back to an old disk unnoticed,
// and its positions prove nothing.
func (l *Leader) awaitBatches(ctx context.Context, now schedule.Situation) error {
	standby := now.Direction.Standby
	return side.EachShard(ctx, standby, func(ctx context.Context, shard int) error {
		first, err := standby.Cursors(ctx, shard)
		if err != nil {
			return err
		}
		return l.await(ctx, func() (bool, error) {
			cursors, err := standby.Cursors(ctx, shard)
			maps.DeleteFunc(first, func(lane side.Lane, was side.Cursor) bool { return err == nil && was.Behind(cursors[lane]) })
			return len(first) == 0 || l.term.Latest().Generation != now.State.Generation, nil
		})
	})
}

// awaitProof waits until the sides' streams have been checked up to their
// present heads, and the suspects that this turned up have their verdicts.
func (l *Leader) awaitProof(ctx context.Context, now schedule.Situation, roles ...side.Role) error {
	goal, err := bothHeads(ctx, now.Sides)
	if err != nil {
		return err
	}
	err = l.await(ctx, func() (bool, error) {
		proven := l.board.Proven()
		return !slices.ContainsFunc(roles, func(role side.Role) bool { return !proven[role].Reach(goal[role]) }), nil
	})
	if err != nil {
		return err
	}
	return l.awaitVerdicts(ctx)
}

// awaitVerdicts waits until every suspect so far has a recorded verdict.
func (l *Leader) awaitVerdicts(ctx context.Context) error {
	cleared := l.term.Cleared()
	return l.await(ctx, func() (bool, error) { return cleared(ctx) })
}

// await waits for something that only a working migration brings about.
func (l *Leader) await(ctx context.Context, done func() (bool, error)) error {
	return retry.Until(ctx, func() (bool, error) {
		if ok, err := done(); ok {
			return true, err
		}
		if stops := stopsOf(l.term.Latest().State); len(stops) > 0 {
			return true, &api.Refusal{Message: "the proof cannot be brought up to date", Reasons: stops}
		}
		return false, nil
	})
}
