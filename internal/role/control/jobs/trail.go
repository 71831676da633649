package jobs

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/hook"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/schema"
)

// The loads leave the source idle, and an index build most of the target. So tables that are loaded
// get their indexes and their sweep beside the loads of the others: see journal/the-sweep-trails-the-copy.md.
const (
	// They leave in groups, since each costs replay some barriers. A group has one part in mostGroups of the bytes, and at least leastGroupBytes.
	mostGroups, leastGroupBytes = 8, 1 << 20
	trailingGap                 = 250 * time.Millisecond
)

// whileTrailing runs a copy's loads, and then ends the copy of all the tables that have not left it meanwhile. Only the candidates may.
func (r *Runner) whileTrailing(ctx context.Context, now schedule.Situation, job plan.Job, candidates []*record.Table,
	load func(context.Context) error, end func(context.Context, []*record.Table) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	loading, stop := context.WithCancel(ctx)
	defer stop()
	group.Go(func() error {
		err := load(ctx)
		if err == nil { // A failure ends loading along with ctx.
			stop()
		}
		return err
	})
	left, least := map[string]bool{}, max(r.term.Board.Size().Bytes/mostGroups, leastGroupBytes)
	if !now.Trails(job) {
		candidates = nil
	}
	_ = retry.Fixed(trailingGap).Until(loading, func() (bool, error) { // It ends only with the loads.
		loaded, bytes := r.term.Board.Loaded(job.ID), int64(0)
		tables := slices.DeleteFunc(slices.Clone(candidates), func(t *record.Table) bool {
			_, done := loaded[t.Name]
			return !done || left[t.Name] || !r.term.Latest().Covers(job, t.Name)
		})
		for _, t := range tables {
			bytes += loaded[t.Name]
		}
		if bytes >= least && !r.term.Board.Done(job.ID) {
			maps.Copy(left, named(tables))
			group.Go(func() error { return r.finishEarly(ctx, now, job, tables) })
		}
		return false, nil
	})
	group.Go(func() error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return end(ctx, slices.DeleteFunc(r.term.TablesOf(now, job), func(t *record.Table) bool { return left[t.Name] }))
	})
	return group.Wait()
}

// finishEarly takes some loaded tables through the rest of their copy, and has them swept.
func (r *Runner) finishEarly(ctx context.Context, now schedule.Situation, job plan.Job, tables []*record.Table) error {
	if err := schema.RequireCopyHolds(ctx, now, job); err != nil {
		return err
	}
	if err := moveGatesOf(ctx, now, job, tables, side.GateClosed, side.GateClean); err != nil {
		return err
	}
	hook.At(ctx, "early")
	if err := r.term.Save(ctx); err != nil {
		return err
	}
	return r.term.Decide(ctx, now, migration.TablesCopied{ID: job.ID, Tables: record.Names(tables)})
}
