package drift

import (
	"cmp"
	"context"
	"crypto/rand"
	"github.com/tidemark/tidemark/internal/base/knob"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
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

// Verify brings the proof of the planned tables up to date, and reports it.
func (k *Keeper) Verify(ctx context.Context, request api.VerifyRequest) (api.ProofReport, error) {
	now, err := k.term.Running(ctx)
	if err == nil && request.Full {
		err = k.queueSweep(ctx, now)
	}
	if err == nil {
		now, err = k.BringProofUpToDate(ctx)
	}
	// A key that has been put right by hand stops being drift only once it is tried.
	if err == nil && k.Count() <= retriedDrift {
		err = k.Recheck(ctx)
	}
	var omitted api.LeftOut
	if err == nil {
		omitted, err = leftOut(ctx, now.Sides)
	}
	if err != nil {
		return api.ProofReport{}, err
	}
	return api.ProofReport{
		Name: now.Sides.File.Name, Migration: now.State.Migration, Time: time.Now().UTC(), Live: now.State.Live,
		Positions: k.term.Board.Proven(), Tables: k.term.Board.Tables(now.State.Migration).Proofs, Drift: k.Count(),
		Format: reportFormat, By: api.Operator(ctx), Started: now.State.Started, Scrub: k.term.Board.Scrubs(),
		Damage: now.State.Findings, WrongVersions: now.State.WrongVersions, Unseen: unseen, LeftOut: omitted,
		URLs: map[side.Role]string{side.Source: spec.Redact(now.Sides.File.Source.URL), side.Target: spec.Redact(now.Sides.File.Target.URL)},
	}, nil
}

// queueSweep asks for a sweep, once no switch is under way.
func (k *Keeper) queueSweep(ctx context.Context, now schedule.Situation) error {
	if err := k.term.Await(ctx, func() (bool, error) { return k.term.Latest().Switch == nil, nil }); err != nil {
		return err
	}
	return k.term.Decide(ctx, now, migration.SweepAsked{Request: cmp.Or(api.RequestID(ctx), rand.Text())})
}

// BringProofUpToDate waits for the jobs, and then until everything that was
// committed on either side has been checked and judged.
func (k *Keeper) BringProofUpToDate(ctx context.Context) (now schedule.Situation, err error) {
	for {
		err = k.term.Await(ctx, func() (bool, error) {
			state := k.term.Latest()
			return len(state.Jobs) == 0 && len(k.term.Stops(state.State)) == 0, nil
		})
		if err == nil {
			now, err = k.term.Running(ctx)
		}
		if err != nil {
			return now, err
		}
		if err = k.awaitBatches(ctx, now); err == nil {
			err = k.AwaitProof(ctx, now, side.Source, side.Target)
		}
		// A revision of the plan closes these sides.
		if state := k.term.Latest(); now.Sides.Matches(state.State) && (err != nil || len(state.Jobs) == 0) {
			return now, err
		}
	}
}

// awaitBatches waits until every lane has committed once more, or the lanes have
// new orders. Until then a shard may have gone back to an old disk unnoticed,
// and its positions prove nothing.
func (k *Keeper) awaitBatches(ctx context.Context, now schedule.Situation) error {
	standby := now.Direction.Standby
	return side.EachShard(ctx, standby, func(ctx context.Context, shard int) error {
		first, err := standby.Cursors(ctx, shard)
		if err != nil {
			return err
		}
		return k.term.Await(ctx, func() (bool, error) {
			cursors, err := standby.Cursors(ctx, shard)
			maps.DeleteFunc(first, func(lane side.Lane, was side.Cursor) bool { return err == nil && was.Behind(cursors[lane]) })
			return len(first) == 0 || k.term.Latest().Generation != now.State.Generation, nil
		})
	})
}

// AwaitProof waits until the sides' streams have been checked up to their
// present heads, and the suspects that this turned up have their verdicts.
func (k *Keeper) AwaitProof(ctx context.Context, now schedule.Situation, roles ...side.Role) error {
	defer knob.Span("control/drift.AwaitProof")()
	defer k.term.Board.Press()()
	goal, err := duty.BothHeads(ctx, now.Sides)
	if err != nil {
		return err
	}
	err = k.term.Await(ctx, func() (bool, error) {
		proven := k.term.Board.Proven()
		return !slices.ContainsFunc(roles, func(role side.Role) bool { return !proven[role].Reach(goal[role]) }), nil
	})
	if err != nil {
		return err
	}
	return k.AwaitVerdicts(ctx)
}

// AwaitVerdicts waits until every suspect so far has a recorded verdict.
func (k *Keeper) AwaitVerdicts(ctx context.Context) error {
	defer knob.Span("control/drift.AwaitVerdicts")()
	cleared := k.term.Cleared()
	return k.term.Await(ctx, func() (bool, error) { return cleared(ctx) })
}
