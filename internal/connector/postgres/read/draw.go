package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/numbers"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// usableSequences takes the migration's tables, and a sequence's name, which is empty for all. It leaves out those that only other tables use.
// A table that an earlier migration has moved shares none.
const usableSequences = `
	WITH planned AS MATERIALIZED (
		SELECT c.oid FROM unnest($1::text[], $2::text[]) AS t (schema, name)
		JOIN pg_catalog.pg_namespace n ON nspname = schema::name JOIN pg_catalog.pg_class c ON (relname, relnamespace) = (t.name::name, n.oid))
	SELECT seqrelid, seqrelid::regclass::text, name, seqincrement, CASE WHEN seqincrement < 0 THEN seqmin ELSE seqmax END, seqcycle, (
		SELECT coalesce(min(regexp_replace(t.oid::regclass::text, '^public[.]', '')), '') FROM pg_catalog.pg_class t
		WHERE t.oid = ANY (ARRAY(
			SELECT adrelid FROM pg_catalog.pg_depend JOIN pg_catalog.pg_attrdef d ON d.oid = objid
			WHERE (classid, refclassid, refobjid) = ('pg_attrdef'::regclass, 'pg_class'::regclass, seqrelid)
			UNION ALL SELECT refobjid FROM pg_catalog.pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, seqrelid, 'i')))
		  AND relkind IN ('r', 'p') AND coalesce(pg_partition_root(t.oid), t.oid) NOT IN (TABLE planned)
		  AND t.oid NOT IN (` + state.MovedTables + `))
	FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class s ON s.oid = seqrelid, regexp_replace(seqrelid::regclass::text, '^public[.]', '') AS name
	WHERE $3 IN ('', name) AND relpersistence <> 't' AND NOT relnamespace::regnamespace::text ^@ '_tidemark' AND has_schema_privilege(relnamespace, 'USAGE')
	  AND has_sequence_privilege(seqrelid, 'SELECT') AND has_sequence_privilege(seqrelid, 'USAGE, UPDATE')
	  AND (NOT EXISTS (SELECT FROM pg_catalog.pg_depend
	                   WHERE (classid, objid, refclassid) = ('pg_class'::regclass, seqrelid, 'pg_class'::regclass) AND refobjid NOT IN (TABLE planned))
	       OR EXISTS (SELECT FROM pg_catalog.pg_depend JOIN pg_catalog.pg_attrdef d ON d.oid = objid
	                  WHERE (classid, refclassid, refobjid) = ('pg_attrdef'::regclass, 'pg_class'::regclass, seqrelid) AND adrelid IN (TABLE planned)))`

// passGoal takes a sequence, a number to pass or null, and the step at which the fence must stand. Numbers that only a repair has brought wait for the operator's word.
const passGoal = `
	SELECT seqrelid, last, goal::int8 FROM pg_catalog.pg_sequence, _tidemark.last_value(seqrelid) AS last, sign(seqincrement::numeric) AS way,
	LATERAL (SELECT way * greatest(way * $2::int8, (
		SELECT way * g.goal FROM _tidemark.sequence_goals g
		WHERE g.sequence = seqrelid AND NOT EXISTS (SELECT FROM _tidemark.sequence_marks m WHERE m.sequence = seqrelid AND repaired > 0)))) AS further (goal)
	WHERE seqrelid = $1 AND (SELECT step FROM _tidemark.migration) = $3 AND NOT seqcycle AND way * (goal - last) > 0 AND goal BETWEEN seqmin AND seqmax`

// drawRuns takes a sequence, a count and the step. Other sessions may draw in between.
const drawRuns = `
	SELECT (CASE WHEN $3::int8 > 0 THEN min(number) ELSE max(number) END), count(*)
	FROM (SELECT place, nextval($1::oid) AS number FROM (SELECT generate_series(1, $2::int8)) AS places (place) OFFSET 0) AS drawn
	GROUP BY number - place * $3::int8::numeric ORDER BY min(place)`

type sequence struct {
	side.Counter
	oid uint32
	sql string
}

// sequences returns the usable one of a name, or all, as they stand.
func (s *Reader) sequences(ctx context.Context, name string) ([]sequence, error) {
	schemas, tables := catalog.SplitNames(record.Names(record.Apart(s.Config.Tables)))
	rows, _ := s.Pools.Control.Query(ctx, usableSequences, schemas, tables, name)
	found, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (q sequence, err error) {
		err = row.Scan(&q.oid, &q.sql, &q.Sequence, &q.Step, &q.End, &q.Cycles, &q.SharedWith)
		return q, err
	})
	if err != nil || len(found) == 0 {
		return nil, err
	}
	var statements strings.Builder
	for _, q := range found {
		fmt.Fprintf(&statements, "SELECT last_value, is_called FROM %s;", q.sql)
	}
	return found, s.Pools.Control.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		results, err := conn.Conn().PgConn().Exec(ctx, statements.String()).ReadAll()
		for i := 0; i < len(results) && err == nil; i++ {
			q, row := &found[i], results[i].Rows[0]
			q.Last, err = strconv.ParseInt(string(row[0]), 10, 64)
			if before := q.Last - q.Step; string(row[1]) == "f" && before < q.Last == (q.Step > 0) {
				q.Last = before
			}
		}
		return err
	})
}

// LastNumbers implements side.Drawer.
func (s *Reader) LastNumbers(ctx context.Context) ([]side.Counter, error) {
	found, err := s.sequences(ctx, "")
	if err != nil || len(found) == 0 {
		return nil, state.Translate(err)
	}
	var oid uint32
	var goal int64
	goals := map[uint32]int64{}
	rows, _ := s.Pools.Control.Query(ctx, "SELECT sequence::oid, goal FROM _tidemark.sequence_goals")
	// A side that has left the migration knows of no numbers but its own.
	if _, err = pgx.ForEachRow(rows, []any{&oid, &goal}, func() error { goals[oid] = goal; return nil }); err != nil && state.Transient(err) {
		return nil, err
	}
	counters := make([]side.Counter, len(found))
	for i, q := range found {
		if goal, marked := goals[q.oid]; marked && goal > q.Last == (q.Step > 0) {
			q.Last = goal
		}
		counters[i] = q.Counter
	}
	return counters, nil
}

// Draw implements side.Drawer.
func (s *Reader) Draw(ctx context.Context, name string, count int64, after *int64) (side.Counter, error) {
	found, err := s.sequences(ctx, name)
	if len(found) == 1 && err == nil && s.Config.Migration != "" {
		var passed bool
		if passed, err = s.AdvanceAll(ctx, passGoal, found[0].oid, after, int(side.Standby)); passed {
			found, err = s.sequences(ctx, name)
		}
	}
	if err != nil || len(found) != 1 {
		return side.Counter{}, cmp.Or(state.Translate(err), side.ErrNoSequence)
	}
	q := found[0]
	if left := numbers.Left(q.Counter); !q.Cycles {
		count = int64(min(uint64(count), left, max(1, left/numbers.ShareOfRest)))
	}
	if count == 0 {
		return q.Counter, nil
	}
	batch := &pgx.Batch{}
	batch.Queue("DISCARD SEQUENCES") // What this session has cached may be from before a rollback.
	batch.Queue("SELECT pg_advisory_xact_lock(x'74696e75'::int, $1::oid::int)", q.oid)
	batch.Queue(drawRuns, q.oid, count, q.Step).Query(func(rows pgx.Rows) (err error) {
		q.Spare, err = pgx.CollectRows(rows, pgx.RowToStructByPos[side.Run])
		return err
	})
	// A draw may write nothing to the log, and its commit would then wait for neither the disk nor a standby.
	batch.Queue("SELECT pg_logical_emit_message(true, 'tidemark numbers', '')")
	err = s.Pools.Control.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		notes := conn.Conn().PgConn().CustomData()
		delete(notes, store.Unreplicated)
		return cmp.Or(conn.SendBatch(ctx, batch).Close(), store.ErrIf(notes[store.Unreplicated] != nil, errors.New("the wait for the synchronous standby was cancelled")))
	})
	if err != nil {
		return side.Counter{}, fmt.Errorf("draw from the sequence: %w", state.Translate(err))
	}
	last := q.Spare[len(q.Spare)-1]
	q.Last = last.First + (last.Count-1)*q.Step
	return q.Counter, nil
}
