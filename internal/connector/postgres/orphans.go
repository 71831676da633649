package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Orphans implements side.Vetter.
func (s *Side) Orphans(ctx context.Context, visit func(side.Orphan)) error {
	doubts, keys, err := s.doubts(ctx)
	if err != nil || len(doubts.Groups) == 0 {
		return err
	}
	relations, _, err := s.describeConfigured(ctx)
	if err != nil {
		return err
	}
	for _, key := range keys {
		groups := slices.DeleteFunc(slices.Clone(doubts.Groups), func(g state.DoubtGroup) bool { return g.ForeignKey != key.OID })
		if len(groups) == 0 {
			continue
		}
		rule := fmt.Sprintf("it breaks the foreign key %q, to table %s", key.Name, key.Parent.Name)
		orphans := func(selected string) string {
			var each []string
			for _, group := range groups {
				each = append(each, orphansOf(group, key, selected, ripe))
			}
			return "(" + strings.Join(each, " UNION ALL ") + ") AS t"
		}
		name := func(name []byte, key record.Key, table string) {
			visit(side.Orphan{Table: table, Name: name, Key: key, Rule: rule})
		}
		if t, r := s.migrated(relations, key.Child.Table); t != nil {
			err = s.orphanKeys(ctx, t, r, key, orphans, func(k record.Key) { name(t.AppendKeyJSON(nil, k), k, t.Name) })
		} else {
			var text string
			rows, _ := s.pools.control.Query(ctx, "SELECT DISTINCT name FROM "+orphans(key.ChildName()+" AS name")+" ORDER BY 1")
			_, err = pgx.ForEachRow(rows, []any{&text}, func() error { name([]byte(text), nil, key.Child.Name); return nil })
		}
		if err != nil {
			return fmt.Errorf("check the foreign key %q: %w", key.Name, withoutValues(err))
		}
	}
	return nil
}

func (s *Side) migrated(relations map[string]*catalog.Relation, oid uint32) (*record.Table, *catalog.Relation) {
	for _, t := range s.config.Tables {
		if r := relations[t.Name]; r != nil && r.OID == oid {
			return t, r
		}
	}
	return nil, nil
}

// orphanKeys reads the keys as a scan does, so that they have the spelling of every other list.
func (s *Side) orphanKeys(ctx context.Context, t *record.Table, r *catalog.Relation, key *rules.ForeignKey, orphans func(selected string) string, visit func(record.Key)) error {
	var arena value.Arena
	q := query{returns: projectKey(r), table: t.Name, take: func(row record.Row) error {
		visit(arena.KeyOf(t, row))
		return nil
	}}
	q.sql = fmt.Sprintf("SELECT %s FROM (SELECT DISTINCT * FROM %s) AS t ORDER BY t.*", q.returns.list(), orphans(key.ChildKeyColumns()))
	return s.pools.read.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return run(ctx, conn, q) })
}
