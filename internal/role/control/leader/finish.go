package leader

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// finishTries is how often finish makes its checks while the migration changes under them.
	finishTries = 5
	// briefLook is how long a check may take once the operator has said to go ahead without it.
	briefLook = 10 * time.Second
)

// Finish implements api.Finish.
func (l *Leader) Finish(ctx context.Context, request api.FinishRequest) (api.FinishReport, error) {
	return l.finish(ctx, request, false)
}

// TryFinish implements api.TryFinish.
func (l *Leader) TryFinish(ctx context.Context, request api.FinishRequest) (api.FinishReport, error) {
	return l.finish(ctx, request, true)
}

// tryToEnd is end, but changes nothing.
func (l *Leader) tryToEnd(_ context.Context, event migration.Event) error {
	_, err := migration.Apply(l.term.Latest().State, event)
	return err
}

func (l *Leader) finish(ctx context.Context, request api.FinishRequest, try bool) (report api.FinishReport, err error) {
	for range finishTries {
		if report, err = l.tryToFinish(ctx, request, try); !errors.Is(err, migration.ErrOvertaken) {
			break
		}
	}
	state := l.term.Latest()
	report.SourceLeft, report.Leftovers = state.SourceLeft, l.Guard.LogOutlook(state.State, side.Source).Leftovers
	if err == nil && !state.SourceLeft {
		var unlisted error
		if report.ReaderGrants, unlisted = l.readerGrants(ctx, state.State); unlisted != nil {
			report.Unchecked = append(report.Unchecked, unlisted.Error())
		}
	}
	return report, err
}

func (l *Leader) tryToFinish(ctx context.Context, request api.FinishRequest, try bool) (report api.FinishReport, err error) {
	end := l.end
	if try {
		end = l.tryToEnd
	}
	if err := l.Warden.InspectRecord(ctx); err != nil {
		return report, err
	}
	finished := migration.Finished{LeaveSource: request.AcceptUnchecked}
	if request.AcceptUnchecked {
		finished.Opened = l.Warden.OpenedAttempt(ctx)
	} else if err := l.Warden.RefuseLostPlan(ctx); err != nil {
		return report, err
	}
	state := l.term.Latest()
	// What the state itself refuses needs no check, and must not pass once a switch has changed that state.
	if _, err := migration.Apply(state.State, migration.Finished{Opened: finished.Opened}); err != nil {
		return report, err
	} else if state.Over() {
		err = end(ctx, migration.AsChecked{Generation: state.Generation, LastJob: state.LastJob, Event: finished})
		if err == nil && state.Stage == plan.Ended && !state.SourceLeft {
			if failure := l.finishSequences(ctx, state.State, try, &report); failure != nil {
				report.ClosedSequences, report.Unchecked = nil, []string{"the sequences: " + failure.Error()}
			}
		}
		return report, err
	}
	// A record that is behind has nothing to check against, and finish is its way on.
	checks := lastChecks{Leader: l, accept: request.AcceptUnchecked || state.Halt.Is(plan.RecordBehind), opened: finished.Opened, state: state.State}
	if err := checks.run(ctx, &report); err != nil {
		return report, err
	}
	if len(report.Unchecked) > 0 && !checks.accept {
		return report, &api.Refusal{
			Message: "cannot finish without its checks; remove the cause, or give up whatever only the source holds with --accept-unchecked",
			Reasons: report.Unchecked,
		}
	}
	finished.Unchecked = report.Unchecked
	err = end(ctx, migration.AsChecked{Generation: checks.state.Generation, LastJob: checks.state.LastJob, Event: finished})
	return report, err
}

// lastChecks is one round of the checks before finish.
type lastChecks struct {
	*Leader
	accept bool
	opened migration.Attempt
	// state is the one for which the checks hold.
	state *plan.State
}

// run fails if a check does. It adds to the report each check that could not be made.
func (c *lastChecks) run(ctx context.Context, report *api.FinishReport) error {
	unchecked := func(what string, err error) {
		report.Unchecked = append(report.Unchecked, fmt.Sprintf("%s: %v", what, err))
	}
	if _, err := c.term.Running(ctx); err != nil {
		unchecked("the sides cannot be opened", err)
		return c.Foreign.RefuseFinish(ctx, c.Drift.Mismatches)
	}
	if err := c.Warden.InspectTarget(ctx, c.opened, c.Guard.AskTargetForLostRows); c.term.Latest().PlanRevision != c.state.PlanRevision {
		return migration.ErrOvertaken // A revision has closed the sides that it asked.
	} else if err != nil {
		return migration.RefuseFinish(err.Error())
	}
	unseen := c.within(ctx, c.Schema.RefuseFinish)
	if _, refused := errors.AsType[*api.Refusal](unseen); refused || errors.Is(unseen, migration.ErrOvertaken) {
		return unseen
	} else if unseen != nil {
		unchecked("the source's tables could not be compared with the target's", unseen)
	}
	now, err := c.term.Running(ctx)
	if err != nil {
		return err
	} else if now.State.Generation != c.state.Generation {
		return migration.ErrOvertaken
	}
	c.state = now.State
	if unseen == nil { // What it cannot see, it has said before.
		_ = c.within(ctx, func(ctx context.Context) error { return c.Guard.TendLog(ctx, now.State, side.Source, now.Sides.Source) })
	}
	if err := c.Schema.RefuseFinishOverIndexes(ctx, now); err != nil {
		return err
	}
	if unseen == nil {
		err := c.within(ctx, func(ctx context.Context) error { return c.nameSequences(ctx, now, report) })
		if _, refused := errors.AsType[*api.Refusal](err); refused {
			return err
		} else if err != nil {
			unchecked("the sequences could not be read", err)
		}
	}
	if indexer := now.Sides.Target.As.Indexer; indexer != nil {
		report.Validated = indexer.Validated()
		report.Removed = retiredFields(now.Sides.Tables)
	}
	var wrong []string
	if err := c.within(ctx, func(ctx context.Context) (err error) {
		wrong, err = c.Guard.ClaimsBeforeFinish(ctx, now)
		return err
	}); err != nil {
		unchecked("the claims have not all been checked since the cutover", err)
	} else if len(wrong) > 0 {
		return &api.Refusal{Message: "cannot finish over wrong claims", Reasons: wrong}
	}
	for _, claims := range c.Guard.Claims(now.State) {
		report.Claimed = append(report.Claimed, claims.Table)
	}
	if stops := c.term.Stops(now.State); len(stops) > 0 {
		report.Unchecked = append(report.Unchecked, stops...)
	} else if unseen == nil {
		if err := c.within(ctx, c.prove); err != nil {
			unchecked("the proof could not be brought up to date", err)
		}
	}
	if len(report.Unchecked) > 0 && unseen == nil {
		if err := c.searchStandbyLog(ctx, now); err != nil {
			unchecked("the source's log could not be searched for foreign writes", err)
		}
	}
	if err := c.Foreign.RefuseFinish(ctx, c.Drift.Mismatches); err != nil || len(report.Unchecked) > 0 {
		return err
	}
	// The proof may have taken long.
	if err := c.within(ctx, c.Schema.RefuseFinish); err != nil {
		return fmt.Errorf("look at the source's tables once more: %w", err)
	}
	return nil
}

func retiredFields(tables []*record.Table) (fields []string) {
	for _, t := range tables {
		for _, edit := range mapping.NewCodec(t).Retiring() {
			path := []string{t.Collection}
			for _, level := range edit.Within {
				path = append(path, level.Field)
			}
			fields = append(fields, strings.Join(append(path, edit.From), "."))
		}
	}
	return fields
}

func (c *lastChecks) within(ctx context.Context, check func(context.Context) error) error {
	limit := duty.LookTimeout
	if c.accept {
		limit = briefLook
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := check(ctx)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("it took over %v: %w", limit, err)
	}
	return err
}

// prove has both logs read to their ends: the source's for foreign writes, and the target's for a collection that was dropped.
func (c *lastChecks) prove(ctx context.Context) error {
	_, err := c.Drift.BringProofUpToDate(ctx)
	if err != nil && len(c.term.Latest().Jobs) > 0 {
		return fmt.Errorf("a sweep is not finished: %w", err)
	}
	return err
}

// searchStandbyLog records the foreign writes that no worker will read.
func (c *lastChecks) searchStandbyLog(ctx context.Context, now schedule.Situation) error {
	var heads side.Positions
	err := c.within(ctx, func(ctx context.Context) (err error) {
		heads, err = side.Heads(ctx, now.Direction.Standby)
		return err
	})
	if err != nil {
		return err
	}
	return side.EachShard(ctx, now.Direction.Standby, func(ctx context.Context, shard int) error {
		return c.Foreign.CatchUp(ctx, now, shard, heads[shard])
	})
}
