package schema

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file deals with indexes and rules that change during a migration. An index
// is built beside replay, and a rule that the target cannot enforce waits for the
// operator. Until then neither a cutover nor finish goes ahead. A rollback does.

// unkept says which of the source's rules and indexes the target lacks.
func (s catalog) unkept(now schedule.Situation) (texts []string) {
	for _, rule := range precheck.LostRules(now.Sides.Target, s.planned(now), s.described(now), now.Sides.File.AcceptLost) {
		texts = append(texts, fmt.Sprintf("table %q: %v; %s, then add it to accept_lost with `%s`", rule.Table, rule, rule.WayOn(), human.Command("waive", rule.Entry)))
	}
	for _, duty := range precheck.Duties(s.described(now), now.Sides.File.AcceptLost) {
		if now.Sides.NamesTakeovers {
			texts = append(texts, fmt.Sprintf("%v; have the application %s, then add it to accept_lost with `%s`", duty, duty.Task, human.Command("waive", duty.Names[0])))
		}
	}
	return texts
}

// described returns the plan's tables as the source has them.
func (s catalog) described(now schedule.Situation) []*record.Table {
	return slices.DeleteFunc(slices.Collect(maps.Values(s.tables)), func(t *record.Table) bool { return now.Sides.Table(t.Name) == nil })
}

// planned returns the plan's tables as they will be once their changes have been followed.
func (s catalog) planned(now schedule.Situation) (tables []*record.Table) {
	r := s.diff(now)
	for _, old := range now.Sides.Tables {
		tables = append(tables, cmp.Or(r.Define[old.Name], old))
	}
	return tables
}

// reviseIndexes is revise, and drops from the target the indexes that the revision does away with.
// If the record has missed revisions, the target has dropped them already.
func (f *Follower) reviseIndexes(ctx context.Context, now schedule.Situation, decide func(schedule.Situation, catalog) (migration.Revision, error)) error {
	return f.revise(ctx, now, func(now schedule.Situation, s catalog) (migration.Revision, error) {
		r, err := decide(now, s)
		if err == nil && !r.Asked && len(r.Define) > 0 {
			err = f.warden.InspectSource(ctx, now)
		}
		indexer := now.Sides.Target.As.Indexer
		for _, old := range now.Sides.Tables {
			if t := r.Define[old.Name]; indexer != nil && err == nil && t != nil && now.State.MissedRevision() == 0 {
				err = indexer.DropIndexes(ctx, old, t)
			}
		}
		return r, err
	})
}

// Waive implements api.Waive.
func (f *Follower) Waive(ctx context.Context, request api.WaiveRequest) (api.Nothing, error) {
	for {
		now, err := f.term.Running(ctx)
		if err != nil {
			return api.Nothing{}, err
		}
		now = withFile(now, func(file *spec.File) {
			file.AcceptLost = slices.Compact(slices.Sorted(slices.Values(slices.Concat(file.AcceptLost, request.Names))))
		})
		err = f.reviseIndexes(ctx, now, func(now schedule.Situation, s catalog) (migration.Revision, error) {
			return s.waive(ctx, now, request.Names)
		})
		if !errors.Is(err, migration.ErrOvertaken) || now.State.Switch != nil {
			return api.Nothing{}, errors.Join(err, f.inspectLatest(ctx)) // which brings the blockers up to date
		}
	}
}

// waive returns a revision that defines the tables of some rules anew, so that the plan is stored with its file.
func (s catalog) waive(ctx context.Context, now schedule.Situation, names []string) (migration.Revision, error) {
	precheck.Waive(record.WithEmbedded(slices.Collect(maps.Values(s.tables))), names)
	r := s.diff(now)
	for _, name := range names {
		if err := refuseSharedName(s.described(now), name); err != nil {
			return r, err
		}
		tables := slices.DeleteFunc(s.described(now), func(t *record.Table) bool {
			loses := func(member *record.Table) bool { return member.Loses(name) }
			return !slices.ContainsFunc(t.Family(), loses) && !slices.ContainsFunc(t.OtherRules, func(rule record.Rule) bool { return precheck.RuleEntry(rule.Name, t.Name) == name }) &&
				!slices.ContainsFunc(t.Takeovers, func(takeover record.Takeover) bool { return takeover.AcceptedBy(name) })
		})
		if len(tables) == 0 {
			if err := acceptRisk(ctx, now, &r, name); err != nil {
				return r, err
			}
		}
		for _, t := range tables {
			// A halted table keeps its old definition, which must carry the waiver to its next copy.
			if r.Define[t.Name] == nil {
				r.Followed[t.Name] = migration.Unchanged
			}
			r.Define[t.Name] = new(*cmp.Or(r.Define[t.Name], now.Sides.Table(t.Name)))
			precheck.Waive([]*record.Table{r.Define[t.Name]}, []string{name})
			r.Waivers = append(r.Waivers, fmt.Sprintf("the waiver of the rule %q of table %q", name, t.Name))
		}
	}
	return r, nil
}

// refuseSharedName fails if both a takeover and a rule have a name, which then accepts neither.
func refuseSharedName(tables []*record.Table, name string) error {
	for _, t := range tables {
		ruled := t.Loses(name) || slices.ContainsFunc(t.Indexes, func(index record.Index) bool { return index.Unique && index.Name == name })
		if ruled && precheck.NamesTakeover(tables, name) {
			return fmt.Errorf("%q names a rule and also something that the application takes over; to give up the rule, run `%s`", name, human.Command("waive", precheck.RuleEntry(name, t.Name)))
		}
	}
	return nil
}

// acceptRisk has a revision store the plan, whose file now names a risk of the setup.
func acceptRisk(ctx context.Context, now schedule.Situation, r *migration.Revision, name string) error {
	risks, err := now.Sides.Risks(ctx)
	if err != nil {
		return err
	} else if !slices.ContainsFunc(risks, func(p side.Problem) bool { return p.AsTakeover().AcceptedBy(name) }) {
		return fmt.Errorf("%q is no uniqueness rule or other rule of a table in the migration, and no risk that `tidemark status` names", name)
	}
	if len(r.Define) == 0 && len(now.Sides.Tables) > 0 {
		t := now.Sides.Tables[0]
		r.Define[t.Name], r.Followed[t.Name] = t, migration.Unchanged
	}
	r.Waivers = append(r.Waivers, fmt.Sprintf("the acceptance of the risk %q", name))
	return nil
}

// onlyAcceptsRisks reports whether a revision leaves every table as it is. The sides then need no change,
// which a target that is in trouble could refuse while its rollback waits for that very waiver.
func onlyAcceptsRisks(now schedule.Situation, r migration.Revision) bool {
	for name, t := range r.Define {
		if t == nil || t != now.Sides.Table(name) {
			return false
		}
	}
	return len(r.Waivers) > 0 && len(r.Recopy)+len(r.Reindex) == 0
}
