package schema

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/warden"
)

// tablesBehind lists the tables that may have gone back while the source stood by: those that differ from the plan if all of it has, and those
// that were made again. It refuses the recopy if one would change what the live target takes, unless the request accepts that.
func (f *Follower) tablesBehind(ctx context.Context, now schedule.Situation, s catalog, request api.RecopyRequest) (behind []string, err error) {
	if now.State.Live == side.Source {
		return nil, nil
	}
	err = f.warden.InspectSource(ctx, now)
	wentBack := errors.Is(err, warden.ErrSourceWentBack)
	if err != nil && !wentBack {
		return nil, err
	} else if wentBack && f.term.Latest().Generation != now.State.Generation { // it has only now halted
		return nil, migration.ErrOvertaken
	}
	if wentBack && now.Sides.Source.As.Witnessed != nil && s.servesOthers(now) && !slices.Contains(request.AcceptLoss, string(side.Source)) {
		return nil, errors.New("the source has lost data, and it alone serves the tables outside the migration; put its latest disks back, or give --accept-loss source")
	}
	if wentBack {
		if err := refuseStaleLeavers(ctx, now, request.AcceptLoss); err != nil {
			return nil, err
		}
	}
	var reasons []string
	changed, atRisk := s.diff(now).Names(), atRiskOf(request)
	for _, old := range now.Sides.Tables {
		differs := slices.Contains(changed, old.Name) || now.State.Tables[old.Name].Halt != nil
		t := s.tables[old.Name]
		// One that was made again and lacks a column is refused by carryOver, which takes no acceptance.
		remade := s.madeAgain(old) && !slices.ContainsFunc(old.Columns, func(c record.Column) bool { return t.ColumnIndex(c.Name) == gone })
		if t == nil || !remade && (!wentBack || !differs) {
			continue
		}
		if behind = append(behind, old.Name); atRisk(old.Name) {
			reasons = append(reasons, undone(old, t)...)
		}
	}
	if len(reasons) > 0 {
		return nil, &api.Refusal{Reasons: reasons, Message: "the source has tables that were restored or made again as they were before some changes, and recopy would undo those on the live target; " +
			"make them on the source again, or give --accept-loss with the table's name"}
	}
	return behind, nil
}

// servesOthers reports whether the source has, or is known to have had, a table that no target holds.
func (s catalog) servesOthers(now schedule.Situation) bool {
	moved := slices.Concat(now.Sides.MovedNames(), record.Names(record.WithEmbedded(now.Sides.Tables)))
	for name := range s.unfit {
		if name != "" && !slices.Contains(moved, name) {
			return true
		}
	}
	return now.Sides.LeavesTables()
}

// byName returns a planned table whose columns pair with a restored one's by name, since those that are made again may get each other's numbers.
// One that has no namesake has been given up, unless it is there under a name that it is known to have had.
func byName(planned, t *record.Table) *record.Table {
	const givenUp = -1 // no column has this number
	paired := unnumbered(planned)
	for i, was := range planned.Columns {
		if t.ColumnIndex(was.Name) != gone || was.Number == 0 {
			continue
		}
		paired.Columns[i].Number = givenUp
		if place := placeOf(was, t); place != gone && planned.Former[t.Columns[place].Name] == was.Number && planned.ColumnIndex(t.Columns[place].Name) == gone {
			paired.Columns[i].Number = was.Number
		}
	}
	return paired
}

// undone says how another definition would undo a planned table's columns, types, rules and indexes.
func undone(planned, t *record.Table) (texts []string) {
	for _, c := range planned.Columns {
		i := t.ColumnIndex(c.Name)
		if i == gone || typeName(t.Columns[i]) != typeName(c) {
			texts = append(texts, fmt.Sprintf("table %q lacks column %q, of type %s", t.Name, c.Name, typeName(c)))
			continue
		}
		if required := t.Columns[i].NotNull; c.NotNull && !required {
			texts = append(texts, fmt.Sprintf("table %q lacks NOT NULL on column %q", t.Name, c.Name))
		} else if required && !c.NotNull {
			texts = append(texts, fmt.Sprintf("table %q has NOT NULL on column %q, which takes null on the target", t.Name, c.Name))
		}
		for _, label := range c.Labels {
			if !slices.Contains(t.Columns[i].Labels, label) {
				texts = append(texts, fmt.Sprintf("table %q lacks the label %q in the type of column %q", t.Name, label, c.Name))
			}
		}
	}
	for _, index := range planned.Indexes {
		if !slices.ContainsFunc(t.Indexes, func(kept record.Index) bool {
			return alike(byNames(planned, index), byNames(t, kept)) || !index.Unique && kept.Name == index.Name
		}) {
			texts = append(texts, fmt.Sprintf("table %q lacks index %q, as it last was", t.Name, index.Name))
		}
	}
	for _, index := range t.Indexes {
		if index.Unique && !planned.Loses(index.Name) && !slices.ContainsFunc(planned.Indexes, func(was record.Index) bool { return was.Name == index.Name }) {
			texts = append(texts, fmt.Sprintf("table %q has the unique index %q, which the target has not", t.Name, index.Name))
		}
	}
	return append(texts, undoneChecks(planned, t)...)
}

func undoneChecks(planned, t *record.Table) (texts []string) {
	for _, name := range checksBeyond(planned, t) {
		texts = append(texts, fmt.Sprintf("table %q lacks check %q, as it last was", t.Name, name))
	}
	for _, name := range slices.DeleteFunc(checksBeyond(t, planned), planned.Loses) {
		texts = append(texts, fmt.Sprintf("table %q has the check %q, which the target has not", t.Name, name))
	}
	return texts
}

// checksBeyond names the checks of t whose condition another definition does not have.
func checksBeyond(t, other *record.Table) (names []string) {
	for _, check := range t.Checks {
		if !slices.ContainsFunc(other.Checks, func(kept record.Check) bool { return alike(spelled(t, check.Holds), spelled(other, kept.Holds)) }) {
			names = append(names, check.Name)
		}
	}
	return names
}

// spelled describes an expression in a way that does not depend on its columns' numbers.
func spelled(t *record.Table, e record.Expr) []any {
	words := []any{e.Op, e.Type, fmt.Sprintf("%x", e.Value)}
	if i := placeOf(record.Column{Number: e.Column}, t); i != gone {
		words = append(words, t.Columns[i].Name)
	}
	for _, operand := range e.Operands {
		words = append(words, spelled(t, operand))
	}
	return words
}

// byNames describes an index in a way that does not depend on its columns' places.
func byNames(t *record.Table, index record.Index) []any {
	var names []string
	for _, column := range index.Columns {
		names = append(names, t.Columns[column].Name)
	}
	where := make(record.Condition, len(index.Where))
	for i, tests := range index.Where {
		for _, test := range tests {
			names, test.Column = append(names, t.Columns[test.Column].Name), 0
			where[i] = append(where[i], test)
		}
	}
	index.Columns, index.Where = nil, where
	return []any{index, names}
}
