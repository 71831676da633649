// Package integrity watches for harm that no log shows: damaged bytes, a shard
// that has come back with an old or empty disk, and a log that is about to fill
// its side's disk.
//
//	scrub, damage, lost_rows   the search for damage, and what is done about it
//	fences, marks, losses      shards that have gone back in time
//	history                    a live database that has
//	record                     control nodes that have
//	between_waves              a store that has, while no migration runs
//	sealed                     a plan that the node's key does not open
//	retention                  the cap on each side's retained log
package integrity

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/governor"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// Guard watches both sides during one term.
type Guard struct {
	term     *duty.Term
	drift    *drift.Keeper
	governor *governor.Governor
	marks    marks
	retained retention
	// shut says that the live side is closed, if it is.
	shut atomic.Pointer[string]
	// sealedOff names the migration whose plan cannot be unsealed, if there is one.
	sealedOff atomic.Pointer[string]
	// whole is the latest reading after which every node of the live side said that it had lost no rows.
	whole atomic.Value
	// auditing keeps two callers from auditing for the same misses.
	auditing *semaphore.Weighted
	// opening is shared by the calls that may open a finished migration's tables with older fields.
	opening sync.RWMutex
	// sighting guards the stored sighting of the source's tables.
	sighting sync.Mutex
}

// New returns a term's guard.
func New(ctx context.Context, term *duty.Term, keeper *drift.Keeper, budget *governor.Governor) (*Guard, error) {
	g := &Guard{term: term, drift: keeper, governor: budget, auditing: semaphore.NewWeighted(1)}
	return g, g.marks.load(ctx, term)
}

// Start starts the guard's duties, but for Scrub, which lasts as long as one plan.
func (g *Guard) Start(ctx context.Context) {
	g.term.Go(func() { g.keepMarks(ctx) })
	g.term.Go(func() { g.tryKey(ctx) })
	g.term.Go(func() { g.keepSourceClosed(ctx) })
	g.term.Go(func() { g.keepFormerClosed(ctx) })
	g.term.Go(func() { g.keepLogDropped(ctx) })
	g.term.Go(func() { g.keepAbortedClosed(ctx) })
	g.term.Every(ctx, findingsInterval, "close the scrub's findings", g.closeFindings)
	g.term.Every(ctx, findingsInterval, "ask the live side for lost rows", g.askAfterJobs)
	g.keepAuditing(ctx)
	g.term.Every(ctx, fenceInterval, "check the live side's history", g.watchHistory)
	g.term.Every(ctx, fenceInterval, "check the target's revision of the plan", g.inspectRevision)
	for _, role := range []side.Role{side.Source, side.Target} {
		g.term.EveryOn(ctx, role, fenceInterval, fmt.Sprintf("check the %s's fences", role), func(ctx context.Context, now schedule.Situation) error {
			return g.inspectFences(ctx, now, role)
		})
		g.term.EveryOn(ctx, role, retentionInterval, fmt.Sprintf("cap the %s's retained log", role), func(ctx context.Context, now schedule.Situation) error {
			return g.inspectRetention(ctx, now.State, role, now.Sides.Side(role), MaxRetainedBytes(now.Sides.Plan))
		})
	}
}

// InspectTarget looks, before finish, for a loss that has yet to halt the
// migration. Every other refusal is the state's, and finish goes ahead without the source.
// An OpenedAttempt counts as carried out.
func (g *Guard) InspectTarget(ctx context.Context, opened migration.Attempt) (failure error) {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	now, err := g.term.Running(ctx)
	if err == nil && opened.Decided(now.State) {
		now.State = new(*now.State)
		now.State.Switch = nil
	}
	if err == nil && now.State.Live == side.Target && now.State.Switch == nil && !now.State.Halt.Is(plan.LiveDataLost) {
		if now.State.Halt.Is(plan.RecordBehind) && noneKnows(g.fencesOfEither(ctx, now.Sides.Plan)) {
			return nil // they are in a later migration, and finish changes only the record
		}
		// The marks that this takes go on guarding the shards that nobody calls.
		failure = errors.Join(g.inspectLive(ctx, now), g.saveMarks(ctx), g.askForLostRows(ctx, now, side.Target, true))
		failure = errors.Join(failure, g.watchHistory(ctx, now))
	}
	return failure
}
