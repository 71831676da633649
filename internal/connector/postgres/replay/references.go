package replay

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Lanes commit apart, so a batch cannot judge a foreign key. It notes as a doubt
// each new reference to a parent that it cannot see, and each parent that it
// removes. Vet settles the doubts.

// link is one end of a foreign key, in a table that replay writes.
type link struct {
	key      *rules.ForeignKey
	parent   bool
	relation *catalog.Relation
	columns  []int
}

// linksOf fails if a foreign key has a column that the plan has yet to learn of, or knows by another name.
func linksOf(r *catalog.Relation, keys []*rules.ForeignKey) (links []*link, err error) {
	for _, key := range keys {
		for _, parent := range []bool{false, true} {
			if key.End(parent).Table != r.OID {
				continue
			}
			l := &link{key: key, parent: parent, relation: r}
			for _, name := range key.End(parent).Columns {
				l.columns = append(l.columns, r.Place(name))
			}
			if slices.Contains(l.columns, -1) {
				return nil, fmt.Errorf("table %q has a new or renamed column in the foreign key %q: %w", r.Table.Name, key.Name, catalog.ErrChanged)
			}
			links = append(links, l)
		}
	}
	return links, nil
}

// movement is a row that a batch has deleted or inserted, with only its key and its links' columns.
type movement struct {
	table    *replayed
	row      record.Row
	inserted bool
}

// reference is the values at one end of a link. A child's also has its row's
// key: like the server, replay does not check a reference that stays as it was.
type reference struct{ values, key string }

// noteDoubts returns the statements that note what a batch's movements leave in doubt.
func noteDoubts(batch side.Batch, movements []movement) (queries []store.Query, err error) {
	gains := map[*link]map[reference]int{}
	var values []record.Value
	var packed record.Row
	for _, m := range movements {
		t := m.table.Table
		values = m.row.Values(values[:0], len(t.Columns))
		for _, l := range m.table.links {
			if packed = l.pack(packed[:0], values); len(packed) == 0 {
				continue
			}
			ref := reference{values: string(packed)}
			if !l.parent {
				ref.key = string(t.AppendKeyOf(packed[:0], m.row))
			}
			if gains[l] == nil {
				gains[l] = map[reference]int{}
			}
			if m.inserted == l.parent {
				gains[l][ref]--
			} else {
				gains[l][ref]++
			}
		}
	}
	for l, counts := range gains {
		doubted := map[string]bool{}
		for ref, count := range counts {
			if count > 0 {
				doubted[ref.values] = true
			}
		}
		if len(doubted) > 0 && err == nil {
			queries = append(queries, store.Query{})
			err = queueDoubts(&queries[len(queries)-1], batch, l, doubted)
		}
	}
	return queries, err
}

// pack appends the link's values, unless their nulls make them no reference.
func (l *link) pack(dst record.Row, values []record.Value) record.Row {
	nulls := 0
	for _, i := range l.columns {
		if dst = dst.Append(values[i]); values[i].State == record.Null {
			nulls++
		}
	}
	if nulls == len(l.columns) || nulls > 0 && (l.parent || !l.key.MatchFull) {
		return dst[:0]
	}
	return dst
}

func queueDoubts(q *store.Query, batch side.Batch, l *link, doubted map[string]bool) (err error) {
	vectors := make([]value.Vector, len(l.columns))
	for packed := range doubted {
		for i, v := range record.Row(packed).Values(nil, len(l.columns)) {
			if vectors[i], err = vectors[i].Append(l.relation.Columns[l.columns[i]].Codec, v); err != nil {
				return err
			}
		}
	}
	from, values := q.BindVectors(l.relation, l.columns, vectors)
	values = l.key.End(l.parent).Cast(values)
	if !l.parent && l.key.Parent.Readable {
		from += " WHERE NOT " + l.key.HasParent(values)
	}
	for i := range values {
		if l.relation.Columns[l.columns[i]].Styled {
			values[i] = value.Pinned(values[i])
		} else {
			values[i] = value.ToText(values[i])
		}
	}
	q.SQL = fmt.Sprintf("INSERT INTO _tidemark.doubts (foreign_key, signature, anchor, of_parent, vals, stream, commit_number) SELECT %d, %d, %d, %t, ARRAY[%s], %d, %d FROM %s",
		l.key.OID, l.key.Signature(), l.key.Anchors[0], l.parent, store.List(values), batch.Lane.Stream, int64(batch.To.Position.Commit), from)
	return nil
}
