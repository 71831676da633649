package mapping

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

var errExcluded = errors.New("it is excluded from the target, which takes no value for it")

// exclude keeps a column from the target.
func (m *mapper) exclude(column int, rule ColumnRule) {
	t := &m.table
	c := &t.Columns[column]
	switch {
	case slices.Contains(t.Key, column) || slices.Contains(t.ShardKey, column):
		m.refuse("Remove the column's exclude.", "column %q is in the primary key or the shard key, so it cannot be excluded", c.Name)
	case rule.Field != "" || rule.As != "":
		m.refuse("Remove the column's field and as.", "column %q is excluded, so it has no field", c.Name)
	case c.Native == "":
		m.refuse("Remove the column's exclude.", "column %q cannot be excluded: the way back to the built-in row store replaces whole rows", c.Name)
	}
	c.Excluded, c.NotNull, c.RefusesNull, c.Field, c.Fill = true, false, false, nil, nil
	t.OtherRules = slices.DeleteFunc(slices.Clone(t.OtherRules), func(r record.Rule) bool { return r == t.LargeObjectsOf(c.Name) })
	if rule.guessed {
		t.Lose(guessOf(t, *c))
	}
	var kept []record.Index
	for _, index := range t.Indexes {
		if index.Uses(column) && index.Unique {
			t.Lose(record.Rule{Name: index.Name, Reason: fmt.Sprintf("column %q is excluded", c.Name), Collides: true})
		}
		if !index.Uses(column) {
			kept = append(kept, index)
		} else if rest := without(index, column); len(rest.Columns) > 0 {
			kept = append(kept, rest)
		}
	}
	t.Indexes = kept
}

// refuseExcluded fails if a row has a value that its document would leave out.
func (c *Codec) refuseExcluded(values []record.Value) error {
	for _, i := range c.excluded {
		if values[i].State == record.Present {
			return c.columns[i].fault(errExcluded)
		}
	}
	return nil
}

// CheckWrite refuses an op that would change an excluded column, if only to null, or a withheld one.
func (c *Codec) CheckWrite(op record.Op) error {
	for _, i := range c.excluded {
		if op.Row == nil {
			break
		}
		if v := op.Row.Values(nil, i+1)[i]; v.State == record.Present || v.State == record.Null && op.Kind == record.Update {
			return c.columns[i].fault(errExcluded)
		}
	}
	return c.checkWithheld(op)
}
