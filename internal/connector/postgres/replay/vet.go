package replay

import (
	"bytes"
	"context"
	"fmt"
	"math/bits"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/base/private"
	"github.com/tidemark/tidemark/internal/connector/postgres/confine"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/side"
)

// namedOrphans bounds the keys in Vet's error.
const namedOrphans = 10

// ripe holds for a doubt once no lane can be about to settle it, nor the application's next write.
const ripe = `noted < clock_timestamp() - interval '2 s' AND NOT EXISTS (
	SELECT FROM _tidemark.cursors c WHERE c.stream = d.stream AND (c.commit_number, c.index_number) < (d.commit_number, 4294967295))`

// counting returns the condition under which a doubt can show an orphan.
func counting(doubts state.Doubts) string {
	if doubts.Sealed {
		return "true"
	}
	return ripe
}

// Vet implements side.Vetter. It settles the doubts that replay has noted about foreign keys.
func (s *Receiver) Vet(ctx context.Context) error {
	doubts, keys, err := s.doubts(ctx)
	if err == nil && doubts.Sealed && len(doubts.Missed) > 0 {
		return fmt.Errorf("replay did not find a row of %s, and the index of its key has yet to be audited", store.List(doubts.Missed))
	}
	if err != nil || len(doubts.Groups) == 0 {
		return err
	}
	return s.Pools.Control.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return settle(ctx, conn.Conn().PgConn(), doubts, keys) })
}

// doubts returns what replay has noted, once each group has the present number of one of the foreign keys.
func (s *Receiver) doubts(ctx context.Context) (doubts state.Doubts, keys []*rules.ForeignKey, err error) {
	if doubts, err = s.State.Doubts(ctx); err != nil || len(doubts.Groups) == 0 {
		return doubts, nil, err
	}
	if keys, err = rules.ForeignKeys(ctx, s.Pools.Control, doubts.Tables); err != nil {
		return doubts, nil, err
	}
	const inGroup = " WHERE (foreign_key, coalesce(signature, 0), coalesce(anchor, 0)) = ($1, $2, $3)"
	batch := &pgx.Batch{}
	for _, group := range doubts.Groups {
		if key := keyOf(group, keys); key == nil {
			batch.Queue("DELETE FROM _tidemark.doubts"+inGroup, group.ForeignKey, group.Signature, group.Anchor)
		} else if key.OID != group.ForeignKey || key.Anchors[0] != group.Anchor {
			batch.Queue("UPDATE _tidemark.doubts SET foreign_key = $4, signature = $5, anchor = $6"+inGroup,
				group.ForeignKey, group.Signature, group.Anchor, key.OID, key.Signature(), key.Anchors[0])
		}
	}
	if batch.Len() == 0 {
		return doubts, keys, nil
	} else if err := s.Pools.Control.SendBatch(ctx, batch).Close(); err != nil {
		return doubts, nil, err
	}
	return s.doubts(ctx)
}

// keyOf returns the foreign key that a group's doubts are about, or nil if it has been dropped.
// A widening, pg_upgrade and a restore give a constraint another number, and the last two may give its old one to another.
func keyOf(group state.DoubtGroup, keys []*rules.ForeignKey) *rules.ForeignKey {
	for _, matches := range []func(*rules.ForeignKey) bool{
		func(k *rules.ForeignKey) bool { return k.OID == group.ForeignKey && k.Anchors[0] == group.Anchor },
		func(k *rules.ForeignKey) bool { return slices.Contains(k.Anchors, group.Anchor) },
		func(k *rules.ForeignKey) bool { return k.Signature() == group.Signature },
		func(k *rules.ForeignKey) bool { return k.OID == group.ForeignKey },
	} {
		if i := slices.IndexFunc(keys, matches); i >= 0 {
			return keys[i]
		}
	}
	return nil
}

// doubted returns SQL for those of a group's doubts that meet a condition, which are named d, and for their values.
//
// The statistics of the doubts are always stale, and a planner that expects one doubt scans an unindexed child for each.
// It takes its estimate of this FROM item from the series, so it searches for a few doubts and scans once for many.
func doubted(group state.DoubtGroup, key *rules.ForeignKey, condition string) (each string, values []string) {
	for i, typ := range key.End(group.OfParent).Types {
		values = append(values, value.FromText(fmt.Sprintf("d.vals[%d]", i+1), typ))
	}
	each = fmt.Sprintf(`(SELECT place, vals FROM ROWS FROM (
			pg_catalog.unnest(ARRAY(SELECT ROW(d.ctid, d.vals) FROM _tidemark.doubts AS d WHERE d.foreign_key = '%d' AND d.of_parent = %t AND %s)) AS (place tid, vals text[]),
			pg_catalog.generate_series(1, %d)) WHERE place IS NOT NULL) AS d`,
		key.OID, group.OfParent, condition, 1<<bits.Len64(uint64(group.Count))) // rounded, so that statements recur
	return each, values
}

// orphansOf returns a query for some columns of the rows, named child, that bear out such doubts.
func orphansOf(group state.DoubtGroup, key *rules.ForeignKey, selected, condition string) string {
	each, values := doubted(group, key, condition)
	return fmt.Sprintf("SELECT c.* FROM %s, LATERAL (SELECT %s %s) AS c WHERE NOT %s", each, selected, key.Children(values, !group.OfParent), key.HasParent(values))
}

// settle forgets the doubts that have come to nothing, and names the rows that bear out others.
// Each group has a transaction of its own, and all go in one round trip.
func settle(ctx context.Context, conn *pgconn.PgConn, doubts state.Doubts, keys []*rules.ForeignKey) error {
	var batch pgconn.Batch
	var about []*rules.ForeignKey // each statement's
	for _, group := range doubts.Groups {
		key := keyOf(group, keys)
		queue := func(sql string, args ...[]byte) {
			batch.ExecParams(sql, args, nil, nil, nil)
			about = append(about, key)
		}
		queue("BEGIN")
		queue("SELECT FROM " + confine.OwnPath)
		if !doubts.Sealed {
			queue("SELECT FROM pg_advisory_xact_lock(_tidemark.lock_of('vet'))")
			each, values := doubted(group, key, "pg_visible_in_snapshot(noted_by, $1::text::pg_snapshot)")
			for _, harmless := range []string{key.HasParent(values), "NOT EXISTS (SELECT " + key.Children(values, !group.OfParent) + ")"} {
				queue("DELETE FROM _tidemark.doubts WHERE ctid = ANY (ARRAY(SELECT d.place FROM "+each+" WHERE "+harmless+"))", []byte(doubts.Snapshot))
			}
		}
		// A planner that saw the limit would count on an early end, and search for each doubt.
		queue(fmt.Sprintf("WITH orphans AS MATERIALIZED (%s) SELECT DISTINCT name FROM (TABLE orphans LIMIT %d) AS some_names ORDER BY 1",
			orphansOf(group, key, key.ChildName()+" AS name", counting(doubts)), namedOrphans))
		queue("COMMIT")
	}
	results, err := conn.ExecBatch(ctx, &batch).ReadAll()
	done := 0
	for ; done < len(results) && results[done].Err == nil; done++ {
		if orphans, key := slices.Concat(results[done].Rows...), about[done]; len(orphans) > 0 {
			return side.OrphansError{Err: private.Errorf("table %s breaks the foreign key %q at %s (fix: list all such rows with `tidemark verify`; on the live side, write what is missing from %s or change them, or use `tidemark set-aside`; "+
				"or let them stay with `tidemark rollback --accept-drift`)",
				key.Child.Name, key.Name, private.Data(string(bytes.Join(orphans, []byte(", ")))), key.Parent.Name)}
		}
	}
	if err != nil {
		return fmt.Errorf("check the foreign key %q: %w", about[min(done, len(about)-1)].Name, store.WithoutValues(err))
	}
	return nil
}
