package schema

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// spareLastCopies comes before a recopy. It keeps the standby's rows that are known to differ,
// and refuses over any greater loss on the live side that the request does not name.
func (f *Follower) spareLastCopies(ctx context.Context, now schedule.Situation, s catalog, request api.RecopyRequest) error {
	live := now.State.Live
	if err := f.warden.NoticeLoss(ctx, now); err != nil {
		return err
	}
	if halt := f.term.Latest().Halt; halt.Is(plan.LiveDataLost) {
		return refuseRecopy(live, map[string]string{string(live): halt.String()})
	}
	atRisk := atRiskOf(request)
	if losses := f.lostTables(ctx, now, s, atRisk); len(losses) > 0 {
		return refuseRecopy(live, losses)
	}
	if err := f.drift.KeepDrifted(ctx, now, atRisk); err != nil {
		return refuseRecopy(live, map[string]string{string(live): fmt.Sprintf("the %s's rows that differ could not be kept: %v", live.Other(), err)})
	}
	return nil
}

// refuseOverExcluded asks at once for the choice that the reset would stop for, if the log is known to be lost.
func refuseOverExcluded(now schedule.Situation, request api.RecopyRequest) error {
	choice := request.Excluded
	if len(request.Tables) > 0 && len(choice.Keep)+len(choice.Reset) > 0 {
		return errors.New("--keep-excluded and --reset-excluded are for a recopy with no table")
	}
	if err := choice.Check(now.Sides.Tables); err != nil || len(request.Tables) > 0 || now.State.Live != side.Target || !now.State.Halt.Is(plan.LiveLogLost) || now.Sides.Source.As.Noter == nil {
		return err
	}
	return choice.Require(now.Sides.Tables)
}

// atRiskOf returns a test of whether a recopy overwrites a table without accepting a loss in it.
func atRiskOf(request api.RecopyRequest) func(table string) bool {
	return func(table string) bool {
		return (len(request.Tables) == 0 || slices.Contains(request.Tables, table)) && !slices.Contains(request.AcceptLoss, table)
	}
}

// scrutinies says how a recopy's job is to look for differences that no sweep has found.
func (s catalog) scrutinies(now schedule.Situation, r migration.Revision, request api.RecopyRequest) map[string]plan.Scrutiny {
	spare, atRisk := map[string]plan.Scrutiny{}, atRiskOf(request)
	for _, old := range now.Sides.Tables {
		if scrutiny := min(s.scrutinyOf(now.State, r, old), scrutinyLeft(now.State, old.Name)); scrutiny != plan.NoScrutiny && atRisk(old.Name) {
			spare[old.Name] = scrutiny
		}
	}
	return spare
}

// scrutinyOf leaves out what is meant to differ, since the table has been changed or emptied.
func (s catalog) scrutinyOf(state *plan.State, r migration.Revision, old *record.Table) plan.Scrutiny {
	t, redefined := r.Define[old.Name]
	halt := state.Tables[old.Name].Halt
	switch {
	case halt.Is(plan.TableEmptied), redefined && (t == nil || !sameKeys(old, t) || state.Live == side.Source && s.madeAgain(old)):
		return plan.NoScrutiny
	case halt != nil || redefined:
		return plan.KeyScrutiny
	}
	return plan.RowScrutiny
}

// spareUnasked has a copy that nobody asked for keep the rows that the live side lacks, unless
// the application is known to have removed some with nothing in the log, as by dropping a partition.
func spareUnasked(r *migration.Revision, state *plan.State, old, t *record.Table) {
	if sameKeys(old, t) && old.Unlogged == t.Unlogged && scrutinyLeft(state, old.Name) != plan.NoScrutiny {
		r.Spare[old.Name] = plan.KeyScrutiny
	}
}

// scrutinyLeft leaves out what the jobs under way are changing, unless they were to spare it themselves.
// What a copy has loaded since its wipe is no such thing.
func scrutinyLeft(state *plan.State, table string) plan.Scrutiny {
	left := plan.RowScrutiny
	for _, job := range state.Jobs {
		switch {
		case !state.Covers(job, table) || job.Shards != nil:
		case job.Kind == plan.Edit || job.Only != nil || len(job.LateEdits[table]) > 0:
			left = min(left, plan.KeyScrutiny)
		case job.Wiped:
		case job.Kind == plan.Copy || job.Kind == plan.Reset || job.Repair:
			left = min(left, job.Spare[table])
		}
	}
	return left
}

// sameKeys reports whether two definitions of a table give each row one key, in one place.
func sameKeys(old, t *record.Table) bool {
	return old.Collection == t.Collection && slices.EqualFunc(old.Key, t.Key, func(was, now int) bool {
		return old.Columns[was].Name == t.Columns[now].Name && old.Columns[was].Type == t.Columns[now].Type &&
			mapping.Padded(old, was) == mapping.Padded(t, now) && !mapping.RespellsID(old.Columns[was], t.Columns[now])
	})
}

// keepBeforeFollowing keeps the rows that are known to differ, in the tables that a change of schema has copied, mended or wiped.
func (f *Follower) keepBeforeFollowing(ctx context.Context, now schedule.Situation, r migration.Revision) error {
	tables := slices.Concat(r.Recopy, r.Resweep, slices.Collect(maps.Keys(r.Edits)))
	wiped := record.Names(leavers(now, r))
	if r.Asked || now.State.Live != side.Source || len(tables)+len(wiped) == 0 {
		return nil
	}
	// The drift of a table that is being copied or edited was kept when that began.
	unsettled := now.State.Unsettled()
	if err := f.drift.KeepDrifted(ctx, now, func(table string) bool {
		return slices.Contains(wiped, table) || slices.Contains(tables, table) && !unsettled(table)
	}); err != nil {
		return fmt.Errorf("keep the rows that differ: %w", err)
	}
	return nil
}

// lostTables says, by name, which tables the live side may have lost rows of that cannot be kept.
func (f *Follower) lostTables(ctx context.Context, now schedule.Situation, s catalog, atRisk func(table string) bool) map[string]string {
	live, losses := now.State.Live, map[string]string{}
	for _, old := range now.Sides.Tables {
		if live != side.Target || !atRisk(old.Name) {
			continue
		}
		if why, err := s.emptiedOnTarget(ctx, now, old); err != nil {
			losses[old.Name] = fmt.Sprintf("it is not known whether the target has lost table %q: %v", old.Name, err)
		} else if why != "" {
			losses[old.Name] = fmt.Sprintf("table %q %s, and the source has rows of it", old.Name, why)
		}
	}
	for _, finding := range now.State.LiveDamage() {
		if atRisk(finding.Table) {
			losses[finding.Table] = finding.String()
		}
	}
	for _, old := range now.Sides.Tables {
		if live != side.Source || len(losses) > 0 || !atRisk(old.Name) || !s.madeAgain(old) {
			continue
		}
		if err := f.drift.KeepTable(ctx, now, old); err != nil {
			losses[old.Name] = fmt.Sprintf("table %q was made again, and the target's rows of it could not be kept: %v", old.Name, err)
		}
	}
	return losses
}

// madeAgain reports whether another table has a planned one's name, and that one is gone.
func (s catalog) madeAgain(old *record.Table) bool {
	t := s.tables[old.Name]
	return t != nil && replaced(old, t) && !slices.ContainsFunc(slices.Collect(maps.Values(s.tables)), func(t *record.Table) bool { return t.Identity == old.Identity })
}

// emptiedOnTarget says how the live target may have lost a whole table of which the source has rows.
func (s catalog) emptiedOnTarget(ctx context.Context, now schedule.Situation, old *record.Table) (string, error) {
	holds := func(of side.Side, t *record.Table) (bool, error) {
		entries, err := firstEntries(ctx, of, side.ScanRequest{Table: t, MaxBytes: 1, KeysOnly: true, Sample: true})
		return len(entries) > 0, err
	}
	why := "was truncated or dropped"
	if halt := now.State.Tables[old.Name].Halt; !halt.Is(plan.TableEmptied) || halt.Side == side.Source {
		// No log is read for a collection that is dropped during a halt.
		if held, err := holds(now.Sides.Target, old); held || err != nil {
			return "", err
		}
		why = "is empty on the target"
	}
	held, err := holds(now.Sides.Source, s.tables[old.Name])
	if errors.Is(err, side.ErrNotPrepared) || err == nil && !held {
		return "", nil
	}
	return why, err
}

func refuseRecopy(live side.Role, losses map[string]string) error {
	names := slices.Sorted(maps.Keys(losses))
	refusal := &api.Refusal{Message: fmt.Sprintf(
		"the %s may hold the only copy of what would be overwritten or dropped; save what you need from it, then give --accept-loss for each of %q", live.Other(), names)}
	for _, name := range names {
		refusal.Reasons = append(refusal.Reasons, losses[name])
	}
	return refusal
}
