package read

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// MissingParents implements side.Auditor.
func (s *Reader) MissingParents(ctx context.Context, t *record.Table, keys []record.Key) (missing []side.Rejection, err error) {
	_, err = s.ReadKept(ctx, func() error {
		missing = nil
		for column := t.Own(); column < len(t.Columns); column++ {
			some, err := s.missingParents(ctx, t, column, keys)
			if missing = append(missing, some...); err != nil {
				return err
			}
		}
		return nil
	})
	return missing, err
}

// missingParents looks in one column's table, and fails if that or t is locked.
// One statement reads both, so it finds nothing while the foreign key is enforced.
func (s *Reader) missingParents(ctx context.Context, t *record.Table, column int, keys []record.Key) (missing []side.Rejection, _ error) {
	e := t.Columns[column].Embeds
	parent, err := s.Relation(ctx, t)
	if err != nil {
		return nil, err
	}
	child, err := s.Relation(ctx, e.Table)
	if err != nil {
		return nil, err
	}
	vectors := make([]value.Vector, len(e.Link))
	for _, key := range keys {
		parts, err := t.KeyValues(nil, key)
		for i := 0; i < len(parts) && err == nil; i++ {
			vectors[i], _ = vectors[i].Append(child.Columns[e.Link[i]].Codec, parts[i])
		}
	}
	q := store.Query{Table: t.Name, Recurs: true, Returns: store.Project(child, func(i int) bool { return slices.Contains(e.Link, i) }), Take: func(row record.Row) error {
		reason := fmt.Sprintf("%s the row %s of the embedded table %q, which no document holds", side.MissingParent, e.Table.AppendKeyJSON(nil, e.Table.AppendKeyOf(nil, row)), e.Table.Name)
		missing = append(missing, side.Rejection{Table: t, Key: t.ParentKey(column, row), Reason: reason})
		return nil
	}}
	from, values := q.BindVectors(child, e.Link, vectors)
	for i, link := range e.Link {
		if e.Table.Columns[link].Type.IsInteger() { // The key and the link may differ in width.
			values[i] = value.FromText(fmt.Sprint("u.c", i), "bigint")
		}
	}
	q.SQL = fmt.Sprintf(`SELECT t.* FROM (SELECT DISTINCT u.* FROM %s WHERE NOT EXISTS (SELECT FROM %s AS t WHERE %s OFFSET 0)) AS u,
		LATERAL (SELECT %s FROM %s AS t WHERE %s LIMIT 1) AS t`, from, parent.SQL, store.EqualColumns(store.KeyColumns(parent, "t"), values),
		q.Returns.List(), child.SQL, store.EqualColumns(store.BaseColumns(child, "t", e.Link), values))
	turn, err := s.TurnAt(ctx, parent, child)
	if err != nil {
		return nil, err
	}
	impatient := store.Query{SQL: "SELECT pg_catalog.set_config('lock_timeout', '50ms', true)"}
	err = s.Pools.Read.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return store.Run(ctx, conn, append(turn, impatient, q)...) })
	s.NoteCrowding(err)
	return missing, err
}
