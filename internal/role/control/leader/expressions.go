package leader

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// findExpressions gives the tables that an earlier release finished moving the expressions and the NOT NULL of their generated columns, which the gateway now needs.
func (l *Leader) findExpressions(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	p, err := l.term.Plan(ctx)
	if err != nil {
		return err
	}
	tables := p.Moved()
	if state := l.term.Latest(); state.Stage == plan.Ended && state.Live == side.Target {
		tables = append(tables, p.Tables...)
	}
	if tables = slices.DeleteFunc(tables, func(t *record.Table) bool { return !t.HasGenerated() }); len(tables) == 0 {
		return nil
	}
	config := p.Config(side.Source)
	config.Migration, config.DescribeMoved = "", true
	source, err := l.term.Open(ctx, config)
	if err != nil {
		return err
	}
	defer source.Close()
	described, _, err := source.As.Catalog.Describe(ctx, record.Names(tables))
	found := false
	for _, t := range tables {
		if i := slices.IndexFunc(described, func(now *record.Table) bool { return now.Name == t.Name && now.Identity == t.Identity }); i >= 0 {
			found = takeExpressions(t, described[i]) || found
		}
	}
	if found {
		p.KeepNextQuiet()
		p.Revision++
		_, err = l.term.Apply(ctx, migration.PastFound{Plan: p})
	}
	return err
}

// takeExpressions adds those that t lacks, for its columns that have not changed.
func takeExpressions(t, now *record.Table) (taken bool) {
	for _, c := range now.Columns {
		computes := func(check record.Check) bool { return check.OfGenerated() && check.Name == c.Name }
		same := func(was record.Column) bool {
			return was.Generated && was.Name == c.Name && was.Number == c.Number && slices.Equal(was.Inputs, c.Inputs)
		}
		was := slices.IndexFunc(t.Columns, same)
		if was < 0 {
			continue
		}
		if c.NeverNull && !t.Columns[was].NeverNull {
			t.Columns[was].NeverNull, taken = true, true
		}
		if i := slices.IndexFunc(now.Checks, computes); i >= 0 && !slices.ContainsFunc(t.Checks, computes) {
			check := now.Checks[i]
			check.Holds.Op = record.OpStoredFrom
			t.Checks, taken = append(t.Checks, check), true
		}
	}
	return taken
}
