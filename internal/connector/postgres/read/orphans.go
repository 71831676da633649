package read

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
)

var errOrphan = errors.New("a row has no parent")

func orphansProblem(e *record.Embedding) string {
	return fmt.Sprintf("some rows of its embedded table %q have no parent by %q, so no document would hold them (delete those, or give them a parent)", e.Table.Name, e.Via)
}

// orphans returns a problem if a table lacks one of some keys, and rows that would be embedded in a column of it
// are there. One statement reads both tables, and no snapshot shows that while the foreign key is enforced.
func (s *Reader) orphans(ctx context.Context, t *record.Table, column int, keys []record.Key) (problem string, _ error) {
	e := t.Columns[column].Embeds
	parent, err := s.Relation(ctx, t)
	if err != nil {
		return "", err
	}
	child, err := s.Relation(ctx, e.Table)
	if err != nil {
		return "", err
	}
	vectors := make([]value.Vector, len(e.Link))
	for _, key := range keys {
		parts, err := t.KeyValues(nil, key)
		for i := 0; i < len(parts) && err == nil; i++ {
			vectors[i], _ = vectors[i].Append(child.Columns[e.Link[i]].Codec, parts[i])
		}
	}
	q := store.Query{Table: t.Name, Recurs: true, IfAny: errOrphan}
	from, values := q.BindVectors(child, e.Link, vectors)
	for i, link := range e.Link {
		if e.Table.Columns[link].Type.IsInteger() { // The key and the link may differ in width.
			values[i] = value.FromText(fmt.Sprint("u.c", i), "bigint")
		}
	}
	q.SQL = fmt.Sprintf("SELECT FROM %s WHERE NOT EXISTS (SELECT FROM %s AS t WHERE %s OFFSET 0) AND EXISTS (SELECT FROM %s AS t WHERE %s OFFSET 0) LIMIT 1", from,
		parent.SQL, store.EqualColumns(store.KeyColumns(parent, "t"), values), child.SQL, store.EqualColumns(store.BaseColumns(child, "t", e.Link), values))
	turn, err := s.TurnAt(ctx, parent, child)
	if err != nil {
		return "", err
	}
	err = s.Pools.Read.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return store.Run(ctx, conn, append(turn, q)...) })
	switch s.NoteCrowding(err); {
	case errors.Is(err, errOrphan):
		return orphansProblem(e), nil
	case strings.HasPrefix(state.Code(err), "42"): // Such a table halts, and the log goes on for the others.
		return "", fmt.Errorf("%w: %s", catalog.ErrChanged, err.Error())
	}
	return "", err
}
