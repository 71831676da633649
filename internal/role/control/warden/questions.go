package warden

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/standing"
)

var (
	sourceFences = standing.Probe{Detector: standing.Fences, Role: side.Source}
	targetFences = standing.Probe{Detector: standing.Fences, Role: side.Target}
	targetRoll   = standing.Probe{Detector: standing.Roll, Role: side.Target}
)

// ask runs a round, and fails unless a side has shown all that the question asks of it.
func (w *Warden) ask(ctx context.Context, now schedule.Situation, role side.Role, question standing.Question) error {
	verdict, err := (&round{Warden: w, now: now, question: question}).run(ctx)
	return errors.Join(verdict.Doubt(role), err)
}

// InspectRecord halts the migration if a side is ahead of the control nodes' record, as after their disks were put back.
// The record then takes what the target's deposit has. It fails if neither side answers.
func (w *Warden) InspectRecord(ctx context.Context) error {
	shards, err := w.inspectRecord(ctx, answers)
	if len(shards) > 0 && answers(shards[len(shards)-1]) {
		ctx, cancel := context.WithTimeout(ctx, otherSidePatience)
		defer cancel()
		_ = w.reconcile(ctx, side.Target) // Whatever depends on that asks again.
	}
	return err
}

// ConfirmRecord is InspectRecord, but needs a side that has a fence of the record's migration.
// One that has none may have gone on to a later migration, which takes both sides to tell.
func (w *Warden) ConfirmRecord(ctx context.Context) error {
	_, err := w.inspectRecord(ctx, standing.Shard.Prepared)
	return err
}

// ConfirmPlan fails with ErrOvertaken if the record has lost revisions of the plan that a situation does not know of.
// A target that cannot be read is left to its loop.
func (w *Warden) ConfirmPlan(ctx context.Context, now schedule.Situation) error {
	if standing.PlanRevision(Standings(ctx, now.Sides.Target)) > max(now.State.PlanRevision, now.State.MissedRevision()) {
		return cmp.Or(w.InspectRecord(ctx), migration.ErrOvertaken)
	}
	if now.State.Halt.Is(plan.RecordBehind) {
		if err := w.reconcile(ctx, side.Target); err != nil {
			return err
		}
	}
	if latest := w.term.Latest(); latest.MissedRevision() != now.State.MissedRevision() || !now.Sides.Matches(latest.State) {
		return migration.ErrOvertaken
	}
	return nil
}

func answers(s standing.Shard) bool { return s.Err == nil }

// inspectRecord returns the shards of both sides, if it has asked them.
func (w *Warden) inspectRecord(ctx context.Context, enough func(standing.Shard) bool) ([]standing.Shard, error) {
	state, err := w.term.Refresh(ctx)
	if err != nil || state.Stage != plan.Running || state.Switch != nil {
		return nil, err
	}
	p, err := w.term.Plan(ctx)
	if err != nil {
		return nil, err
	}
	r := round{Warden: w, now: schedule.Situation{State: state.State, Revision: state.Revision, Sides: &plan.Sides{Plan: p}}}
	r.question.Also = []standing.Probe{sourceFences, targetFences}
	readings := map[standing.Probe]standing.Reading{}
	verdict := r.judge(ctx, readings)
	shards := slices.Concat(readings[sourceFences].Shards, readings[targetFences].Shards)
	if !slices.ContainsFunc(shards, enough) {
		return nil, fmt.Errorf("neither side shows its fence, so it is not known which is live: %w", cmp.Or(shards[0].Err, side.ErrNotPrepared))
	}
	return shards, r.act(ctx, verdict.Actions)
}

// Vouch fails, before a switch, unless a side is the store that it was and shows that it has lost nothing. It acts on a loss.
// The live side must also hold all that the standby says replay has applied.
func (w *Warden) Vouch(ctx context.Context, now schedule.Situation, role side.Role) error {
	defer knob.Span("control/warden.Vouch")()
	return duty.Persevere(ctx, now.Sides.Side(role), func() error {
		verdict, err := (&round{Warden: w, now: now, question: standing.Question{Also: standing.HistoryOf(role)}}).run(ctx)
		return errors.Join(verdict.Doubt(role), verdict.Doubt(role.Other()), err)
	})
}

// NoticeLoss halts the migration at once if the live side has gone back in time. It fails if it cannot tell.
func (w *Warden) NoticeLoss(ctx context.Context, now schedule.Situation) error {
	if now.State.Halt.Is(plan.LiveDataLost) || now.State.StartingOver() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	live := now.State.Live
	err := duty.Outlast(ctx, func() error {
		err := w.ask(ctx, now, live, standing.Question{Of: live, Also: []standing.Probe{targetRoll}})
		if halt := w.term.Latest().Halt; halt.Is(plan.LiveDataLost) || halt.Is(plan.RecordBehind) {
			return nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("see whether the %s has lost data: %w", live, err)
	}
	return nil
}

// CloseSource runs the round of a source that stands by. Its loop reports any failure.
func (w *Warden) CloseSource(ctx context.Context, now schedule.Situation) {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	_ = w.ask(ctx, now, side.Source, standing.Question{Of: side.Source})
}

// InspectTarget looks, before finish, for a loss that has yet to halt the migration, and has askForRows look for one that only a node knows of.
// Every other refusal is the state's, and finish goes ahead without the source. An OpenedAttempt counts as carried out.
func (w *Warden) InspectTarget(ctx context.Context, opened migration.Attempt, askForRows func(context.Context, schedule.Situation) error) error {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	now, err := w.term.Running(ctx)
	if err == nil && opened.Decided(now.State) {
		now.State = new(*now.State)
		now.State.Switch = nil
	}
	if err != nil || now.State.Live != side.Target || now.State.Switch != nil || now.State.Halt.Is(plan.LiveDataLost) {
		return nil
	}
	if now.State.Halt.Is(plan.RecordBehind) {
		if c := w.compared(now.State, side.Target); c != nil && c.ended && standing.AllLeft(Standings(ctx, now.Sides.Target)) {
			return nil // its finish has run
		} else if shards, _ := w.inspectRecord(ctx, answers); shards != nil && standing.AllLeft(shards) {
			return nil // they are in a later migration, and finish changes only the record
		}
	}
	// The marks that this takes go on guarding the shards that nobody calls.
	return errors.Join(w.ask(ctx, now, side.Target, standing.Question{Of: side.Target}), w.saveMarks(ctx), askForRows(ctx, now))
}

// ErrSourceWentBack says that the source's tables may be older than the plan's.
var ErrSourceWentBack = errors.New("the source has gone back in time, so changes to its tables are not followed until `tidemark recopy`")

// InspectSource fails with ErrSourceWentBack, and acts on that loss, or with why it cannot tell. It is called after the tables have been read,
// since those of a source that has gone back look like ones whose columns and indexes were dropped.
func (w *Warden) InspectSource(ctx context.Context, now schedule.Situation) error {
	if halt := now.State.Halt; halt.Is(plan.SourceDataLost) || halt.Is(plan.LiveDataLost) && halt.Side == side.Source {
		return ErrSourceWentBack
	}
	probe := standing.Probe{Detector: standing.SchemaMark, Role: side.Source}
	if now.State.Live == side.Source {
		probe.Detector = standing.Bookmark
	}
	err := w.ask(ctx, now, side.Source, standing.Question{Also: []standing.Probe{probe}})
	if _, lost := errors.AsType[*plan.Fault](err); lost {
		return ErrSourceWentBack
	}
	return err
}

// OpenedAttempt returns the attempt under way if it is decided and every shard of the live side is seen to serve under it, and otherwise none.
// The other side was closed before that, so the migration may end without it.
func (w *Warden) OpenedAttempt(ctx context.Context) (none migration.Attempt) {
	state := w.term.Latest().State
	attempt := migration.AttemptOf(state)
	if !attempt.Decided(state) {
		return none
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	p, err := w.term.Plan(ctx)
	if err != nil || !p.Matches(state) || !standing.AllAt(w.standingsOf(ctx, p.Config(state.Live)), standing.Recorded(state, state.Live)) {
		return none
	}
	return attempt
}
