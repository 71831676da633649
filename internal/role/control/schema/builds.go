package schema

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	buildInterval = 250 * time.Millisecond
	// parallelBuilds leaves connections to the target for the other duties.
	parallelBuilds = 16
)

// builder brings the target's indexes up to the plan, one table after another. A live table
// that is held to a stricter rule than the source's does not wait for its turn.
type builder struct {
	term *duty.Term
	// relaxed has the generation in which each table was last found free of old rules.
	relaxed map[string]uint64
	// overtime doubles with each round that runs out of time. Only the round that began a build hears why it failed, so one must see it through.
	overtime time.Duration
}

// round is a duty that sets its own time limit. A build that outlasts it goes on in the target, and the next round waits for the same one.
func (b *builder) round(ctx context.Context, now schedule.Situation) error {
	var blockers []string
	defer func() { b.term.Notices.Block("indexes", blockers...) }()
	if len(now.State.Unindexed) == 0 {
		b.overtime = 0
		return nil
	}
	ctx, stop := context.WithTimeout(ctx, duty.LookTimeout+b.overtime)
	defer stop()
	go func() {
		defer stop()
		_ = retry.Fixed(buildInterval).Until(ctx, func() (bool, error) { return b.outdated(now.State), nil })
	}()

	urgent, failure := b.relax(ctx, now)
	queues := make([][]string, 1)
	unsettled := now.State.Unsettled()
	for _, name := range now.State.Unindexed {
		switch {
		case unsettled(name): // its documents may lack the fields
		case slices.Contains(urgent, name):
			queues = append(queues, []string{name})
		default:
			queues[0] = append(queues[0], name)
		}
	}
	for _, err := range b.buildQueues(ctx, now, queues) {
		if side.Classify(err) == side.AboutMigration && now.State.Live == side.Source {
			blockers = append(blockers, err.Error())
		} else {
			failure = cmp.Or(failure, err)
		}
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		b.overtime = 2*b.overtime + duty.LookTimeout
	}
	return failure
}

// outdated reports whether there is work that a round has not heard of. That may relax a rule, and must not wait for its builds.
func (b *builder) outdated(seen *plan.State) bool {
	latest := b.term.Latest().State
	if latest.Generation != seen.Generation || (latest.Switch == nil) != (seen.Switch == nil) {
		return true
	}
	was, is := seen.Unsettled(), latest.Unsettled()
	return slices.ContainsFunc(seen.Unindexed, func(name string) bool { return was(name) != is(name) })
}

// relax has the target drop the rules that need wait for no build, and returns the tables that have others.
// After a rollback those are all, and they would stop replay and the edits.
func (b *builder) relax(ctx context.Context, now schedule.Situation) (urgent []string, err error) {
	indexer := now.Sides.Target.As.Indexer
	if indexer == nil {
		return nil, nil
	}
	names := slices.DeleteFunc(slices.Clone(now.State.Unindexed), func(name string) bool {
		return now.Sides.Table(name) == nil || b.relaxed[name] == now.State.Generation
	})
	stricter := make([]bool, len(names))
	errs := fanout.All(len(names), parallelBuilds, func(i int) (err error) {
		stricter[i], err = indexer.RelaxRules(ctx, now.Sides.Table(names[i]))
		return err
	})
	if ctx.Err() != nil {
		return nil, nil
	}
	for i, name := range names {
		if stricter[i] {
			urgent = append(urgent, name)
		} else if errs[i] == nil {
			b.relaxed[name] = now.State.Generation
		}
	}
	return urgent, cmp.Or(errs...)
}

// buildQueues works through the queues side by side. A table that fails holds up no other,
// and no other holds up its next try for long.
func (b *builder) buildQueues(ctx context.Context, now schedule.Situation, queues [][]string) []error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	failures := make([][]error, len(queues))
	fanout.All(len(queues), parallelBuilds, func(i int) error {
		for _, name := range queues[i] {
			if err := b.build(ctx, now, name); ctx.Err() != nil {
				break
			} else if err != nil {
				failures[i] = append(failures[i], err)
				time.AfterFunc(duty.LookTimeout, stop)
			}
		}
		return nil
	})
	return slices.Concat(failures...)
}

func (b *builder) build(ctx context.Context, now schedule.Situation, name string) error {
	if indexer, t := now.Sides.Target.As.Indexer, now.Sides.Table(name); indexer != nil && t != nil {
		if t.EveryVersion && t.HasUniqueIndex() && now.State.Live == side.Source {
			// Versions from before the source had a rule may break it, and no repair would bring those.
			if err := replay.NewTracker(now.Direction).AwaitPresent(ctx); err != nil {
				return err
			}
		}
		if err := indexer.BuildIndexes(ctx, t); err != nil {
			return err
		}
	}
	return b.term.Decide(ctx, now, migration.IndexesBuilt{Table: name, PlanRevision: now.State.PlanRevision})
}
