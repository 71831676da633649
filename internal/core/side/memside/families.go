package memside

import (
	"github.com/tidemark/tidemark/internal/core/record"
)

// A store keeps a family as one row. A source's log gives only marks for its embedded rows, as PostgreSQL's does.

// withEmbedded returns a row in which each value of embedded rows that has a state is replaced.
func withEmbedded(t *record.Table, row record.Row, state record.State, by record.Value) record.Row {
	if row == nil || !t.Embeds() {
		return row
	}
	values := row.Values(nil, len(t.Columns))
	for i, v := range values[t.Own():] {
		if v.State == state {
			values[t.Own()+i] = by
		}
	}
	return record.NewRow(values...)
}
