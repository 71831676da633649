package replay

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// ripeningTime bounds the wait for the lanes to pass a fresh orphan.
const ripeningTime = 30 * time.Second

// Orphans implements side.Vetter.
func (s *Receiver) Orphans(ctx context.Context, visit func(side.Orphan)) error {
	doubts, keys, err := s.doubts(ctx)
	if err != nil || len(doubts.Groups) == 0 {
		return err
	}
	relations, _, err := s.DescribeConfigured(ctx)
	if err != nil {
		return err
	}
	for _, key := range keys {
		groups := slices.DeleteFunc(slices.Clone(doubts.Groups), func(g state.DoubtGroup) bool { return g.ForeignKey != key.OID })
		if len(groups) == 0 {
			continue
		}
		rule := fmt.Sprintf("it breaks the foreign key %q, to table %s", key.Name, key.Parent.Name)
		if err := s.awaitRipe(ctx, groups, key, doubts); err != nil {
			return fmt.Errorf("wait for replay to pass a row that breaks the foreign key %q: %w", key.Name, store.WithoutValues(err))
		}
		orphans := func(selected string) string { return allOrphans(groups, key, selected, counting(doubts)) }
		name := func(name []byte, key record.Key, table string) {
			visit(side.Orphan{Table: table, Name: name, Key: key, Rule: rule})
		}
		if t, r := s.migrated(relations, key.Child.Table); t != nil {
			err = s.orphanKeys(ctx, t, r, key, orphans, func(k record.Key) { name(t.AppendKeyJSON(nil, k), k, t.Name) })
		} else {
			err = s.readJoined(ctx, "SELECT DISTINCT name FROM "+orphans(key.ChildName()+" AS name")+" ORDER BY 1", func(rows pgx.Rows) error {
				var text string
				_, err := pgx.ForEachRow(rows, []any{&text}, func() error { name([]byte(text), nil, key.Child.Name); return nil })
				return err
			})
		}
		if err != nil {
			return fmt.Errorf("check the foreign key %q: %w", key.Name, store.WithoutValues(err))
		}
	}
	return nil
}

// anyJoin lifts byKeySettings for one transaction, which can then scan a child once for all the doubts.
const anyJoin = `SELECT pg_catalog.set_config(name, 'on', true)
	FROM pg_catalog.unnest('{enable_seqscan,enable_hashjoin,enable_mergejoin,enable_sort}'::text[]) AS name`

func (s *Receiver) readJoined(ctx context.Context, sql string, read func(pgx.Rows) error, args ...any) error {
	batch := &pgx.Batch{}
	batch.Queue(anyJoin)
	batch.Queue(sql, args...).Query(read)
	return s.Pools.Read.SendBatch(ctx, batch).Close()
}

// allOrphans is orphansOf for several groups, as a table named t.
func allOrphans(groups []state.DoubtGroup, key *rules.ForeignKey, selected, condition string) string {
	var each []string
	for _, group := range groups {
		each = append(each, orphansOf(group, key, selected, condition))
	}
	return "(" + strings.Join(each, " UNION ALL ") + ") AS t"
}

// awaitRipe waits until each orphan among some doubts counts, or is one no more.
func (s *Receiver) awaitRipe(ctx context.Context, groups []state.DoubtGroup, key *rules.ForeignKey, doubts state.Doubts) error {
	unripe := allOrphans(groups, key, "true", "pg_visible_in_snapshot(noted_by, $1::text::pg_snapshot) AND NOT ("+counting(doubts)+")")
	deadline := time.Now().Add(ripeningTime)
	return retry.Until(ctx, func() (done bool, err error) {
		err = s.readJoined(ctx, "WITH unripe AS MATERIALIZED (SELECT FROM "+unripe+") SELECT NOT EXISTS (TABLE unripe)", func(rows pgx.Rows) (err error) {
			done, err = pgx.CollectOneRow(rows, pgx.RowTo[bool])
			return err
		}, doubts.Snapshot)
		if err == nil && !done && time.Now().After(deadline) {
			err = fmt.Errorf("%w: it has not in %v", side.ErrUnavailable, ripeningTime)
		}
		return done || err != nil, err
	})
}

func (s *Receiver) migrated(relations map[string]*catalog.Relation, oid uint32) (*record.Table, *catalog.Relation) {
	for _, t := range s.Config.Tables {
		if r := relations[t.Name]; r != nil && r.OID == oid {
			return t, r
		}
	}
	return nil, nil
}

// orphanKeys reads the keys as a scan does, so that they have the spelling of every other list.
func (s *Receiver) orphanKeys(ctx context.Context, t *record.Table, r *catalog.Relation, key *rules.ForeignKey, orphans func(selected string) string, visit func(record.Key)) error {
	var arena value.Arena
	q := store.Query{Returns: store.ProjectKey(r), Table: t.Name, Take: func(row record.Row) error {
		visit(arena.KeyOf(t, row))
		return nil
	}}
	q.SQL = fmt.Sprintf("SELECT %s FROM (SELECT DISTINCT * FROM %s) AS t ORDER BY t.*", q.Returns.List(), orphans(key.ChildKeyColumns()))
	return s.Pools.Read.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return store.Run(ctx, conn, store.Query{SQL: anyJoin}, q) })
}
