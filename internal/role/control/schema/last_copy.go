package schema

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// spareLastCopies comes before a recopy. It keeps the standby's rows that are known to differ,
// and refuses over any greater loss on the live side that the request does not name.
func (f *Follower) spareLastCopies(ctx context.Context, now schedule.Situation, s catalog, request api.RecopyRequest) error {
	live := now.State.Live
	if slices.Contains(request.AcceptLoss, string(live)) {
		return nil
	}
	if err := f.guard.NoticeLoss(ctx, now); err != nil {
		return err
	}
	if halt := f.term.Latest().Halt; halt.Is(plan.LiveDataLost) {
		return refuseRecopy(live, map[string]string{string(live): halt.String()})
	}
	atRisk := func(table string) bool {
		return (len(request.Tables) == 0 || slices.Contains(request.Tables, table)) && !slices.Contains(request.AcceptLoss, table)
	}
	losses := map[string]string{}
	for _, old := range now.Sides.Tables {
		if !atRisk(old.Name) || s.tables[old.Name] == nil {
			continue
		}
		if why, err := s.lostWhole(ctx, now, old); err != nil {
			losses[old.Name] = fmt.Sprintf("it is not known whether the %s has lost table %q: %v", live, old.Name, err)
		} else if why != "" {
			losses[old.Name] = fmt.Sprintf("table %q %s, and the %s has rows of it", old.Name, why, live.Other())
		}
	}
	for _, finding := range now.State.LiveDamage() {
		if atRisk(finding.Table) {
			losses[finding.Table] = finding.String()
		}
	}
	if len(losses) > 0 {
		return refuseRecopy(live, losses)
	}
	if err := f.drift.KeepDrifted(ctx, now, atRisk); err != nil {
		return refuseRecopy(live, map[string]string{string(live): fmt.Sprintf("the %s's rows that differ could not be kept: %v", live.Other(), err)})
	}
	return nil
}

// lostWhole says how the live side may have lost a whole table of which the standby has rows.
func (s catalog) lostWhole(ctx context.Context, now schedule.Situation, old *record.Table) (why string, err error) {
	// Each side is read by the definition that it has.
	holds := func(role side.Role) (bool, error) {
		t := map[side.Role]*record.Table{side.Source: s.tables[old.Name], side.Target: old}[role]
		entries, err := firstEntries(ctx, now.Sides.Side(role), side.ScanRequest{Table: t, MaxBytes: 1, KeysOnly: true, Sample: true})
		return len(entries) > 0, err
	}
	switch halt := now.State.Tables[old.Name].Halt; {
	case now.State.Live == side.Source:
		if old.Identity == "" || slices.ContainsFunc(slices.Collect(maps.Values(s.tables)), func(t *record.Table) bool { return t.Identity == old.Identity }) {
			return "", nil
		}
		why = "was made again"
	case halt.Is(plan.TableEmptied) && halt.Side != side.Source:
		why = "was truncated or dropped"
	default:
		// No log is read for a collection that is dropped during a halt.
		if held, err := holds(side.Target); held || err != nil {
			return "", err
		}
		why = "is empty on the target"
	}
	held, err := holds(now.State.Live.Other())
	if errors.Is(err, side.ErrNotPrepared) || err == nil && !held {
		return "", nil
	}
	return why, err
}

func refuseRecopy(live side.Role, losses map[string]string) error {
	names := slices.Sorted(maps.Keys(losses))
	refusal := &api.Refusal{Message: fmt.Sprintf(
		"the %s may hold the only copy of what recopy would overwrite; save what you need from it, then give --accept-loss for each of %q", live.Other(), names)}
	for _, name := range names {
		refusal.Reasons = append(refusal.Reasons, losses[name])
	}
	return refusal
}
