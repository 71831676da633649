package mapping

import (
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Fields returns the paths of a column's field and its companion, outside _id.
func (c *Codec) Fields(column int) (paths []string) {
	col := &c.columns[column]
	fields := []*field{col.field, col.micros}
	if col.inKey || col.Excluded {
		fields = []*field{col.copy, col.exact}
	}
	for _, f := range fields {
		if f != nil {
			paths = append(paths, f.path)
		}
	}
	return paths
}

// Filling returns the edit that gives a row's one value to the documents that lack a column's field.
func (c *Codec) Filling(column int, value record.Row) (side.Edit, error) {
	values := make([]record.Value, len(c.columns))
	for i := range values {
		values[i].State = record.Unchanged
	}
	values[column], _ = value.Next()
	set, err := c.AppendSet(nil, record.NewRow(values...))
	return side.Edit{To: c.Path(column), Set: set}, err
}

// Embedded returns the codec of the rows that a column holds.
func (c *Codec) Embedded(column int) *Codec { return c.columns[column].rows }

// Within makes edits of the document out of those of the rows that a column holds.
func (c *Codec) Within(column int, edits []side.Edit) []side.Edit {
	for i, e := range edits {
		edits[i].Within = append([]side.Level{{Field: c.Path(column), One: c.columns[column].Embeds.One}}, e.Within...)
	}
	return edits
}

// Unfilled returns the edits that write out what documents stand for, in the columns that came, got a unique index or became required while the target was live.
func (c *Codec) Unfilled() (edits []side.Edit, err error) {
	for i, col := range c.columns {
		if col.rows != nil {
			inner, err := col.rows.Unfilled()
			if edits = append(edits, c.Within(i, inner)...); err != nil {
				return nil, err
			}
		} else if !col.Excluded && !col.Withheld && (col.Unfilled || col.Omitted || col.Default != nil && isRuled(c.table, i)) {
			edit, err := c.Filling(i, col.omitted())
			if edits = append(edits, edit); err != nil {
				return nil, err
			}
		}
	}
	return edits, nil
}
