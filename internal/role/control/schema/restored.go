package schema

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/integrity"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// tablesBehind lists the tables that differ from the plan on a source that has gone back while it stood by. It refuses
// the recopy if one lacks what the live target has, unless the request accepts that.
func (f *Follower) tablesBehind(ctx context.Context, now schedule.Situation, s catalog, request api.RecopyRequest) (behind []string, err error) {
	if now.State.Live == side.Source {
		return nil, nil
	}
	if err := f.guard.InspectSource(ctx, now); !errors.Is(err, integrity.ErrSourceWentBack) {
		return nil, err
	} else if f.term.Latest().Generation != now.State.Generation { // it has only now halted
		return nil, migration.ErrOvertaken
	}
	var reasons []string
	changed := s.diff(now).Names()
	for _, old := range now.Sides.Tables {
		t := s.tables[old.Name]
		if t == nil || slices.Contains(request.AcceptLoss, old.Name) || !slices.Contains(changed, old.Name) && now.State.Tables[old.Name].Halt == nil {
			continue
		}
		behind, reasons = append(behind, old.Name), append(reasons, lacks(old, t)...)
	}
	if len(reasons) > 0 {
		return nil, &api.Refusal{Reasons: reasons, Message: "the source has gone back to before changes to its tables, and recopy would undo them on the live target; " +
			"make them on the source again, or give --accept-loss with the table's name"}
	}
	return behind, nil
}

// lacks says which of a planned table's columns, rules and indexes another definition is without.
func lacks(planned, t *record.Table) (texts []string) {
	for _, c := range planned.Columns {
		if i := t.ColumnIndex(c.Name); i == gone {
			texts = append(texts, fmt.Sprintf("table %q lacks column %q, of type %s", t.Name, c.Name, typeName(c)))
		} else if c.NotNull && !t.Columns[i].NotNull {
			texts = append(texts, fmt.Sprintf("table %q lacks NOT NULL on column %q", t.Name, c.Name))
		}
	}
	for _, index := range planned.Indexes {
		if !slices.ContainsFunc(t.Indexes, func(kept record.Index) bool {
			return alike(byNames(planned, index), byNames(t, kept)) || !index.Unique && kept.Name == index.Name
		}) {
			texts = append(texts, fmt.Sprintf("table %q lacks index %q, as it last was", t.Name, index.Name))
		}
	}
	return texts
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
