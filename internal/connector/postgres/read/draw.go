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
	"github.com/tidemark/tidemark/internal/core/spec"
)

// routineWords has the words in the body of a row of pg_proc, named p: as they are written, and in lower case.
const routineWords = `regexp_split_to_array(
	(SELECT body || ' ' || lower(body) FROM coalesce(pg_get_function_sqlbody(p.oid), p.prosrc) AS body), '[^\w$]+')`

// plannedTables takes the schemas and names of the migration's tables.
const plannedTables = `
	SELECT c.oid FROM unnest($1::text[], $2::text[]) AS t (schema, name)
	JOIN pg_catalog.pg_namespace n ON nspname = schema::name JOIN pg_catalog.pg_class c ON (relname, relnamespace) = (t.name::name, n.oid)`

// usableSequences takes the migration's tables, a sequence's name, which is empty for all, the schema tools' tables, the migration, and whether to look for sharers.
// It leaves out those that only other tables use, or that another migration has closed, unless one is asked for outside any migration.
// A table that an earlier migration has moved shares none, and those that were left open for it are among the usable.
// A table that stays shares one that its defaults or triggers name, also through domains and functions.
// Any table that stays may draw by a plain nextval from a sequence that no migrated table is tied to, or that cannot be closed.
const usableSequences = `
	WITH RECURSIVE planned AS MATERIALIZED (` + plannedTables + `
	), moved (oid) AS MATERIALIZED (` + state.MovedTables + `
	), staying AS MATERIALIZED (
		SELECT t.oid, relname, regexp_replace(t.oid::regclass::text, '^public[.]', '') AS name FROM pg_catalog.pg_class t JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
		WHERE relkind IN ('r', 'p') AND nspname !~ '^(pg_|_tidemark|information_schema$)' AND t.oid NOT IN (TABLE planned)
		  AND coalesce(pg_partition_root(t.oid), t.oid) NOT IN (TABLE planned) AND t.oid NOT IN (TABLE moved)
	), beside (name) AS MATERIALIZED (
		SELECT min(name) FROM staying t WHERE lower(t.relname) <> ALL ($4::text[])
		AND NOT EXISTS (SELECT FROM pg_catalog.pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, t.oid, 'e'))
	), called (name, routine) AS (
		SELECT min(name), routine FROM staying t, LATERAL (
			SELECT tgfoid FROM pg_catalog.pg_trigger WHERE tgrelid = t.oid AND NOT tgisinternal
			UNION ALL SELECT refobjid FROM pg_catalog.pg_attrdef d JOIN pg_catalog.pg_depend ON (classid, objid, refclassid) = ('pg_attrdef'::regclass, d.oid, 'pg_proc'::regclass)
			WHERE adrelid = t.oid OFFSET 0) AS direct (routine) GROUP BY routine
		UNION
		SELECT name, callee.oid FROM called JOIN pg_catalog.pg_proc p ON p.oid = routine, LATERAL (
			SELECT oid FROM pg_catalog.pg_proc WHERE proname = ANY ((` + routineWords + `)::name[])
			AND pronamespace::regnamespace::text !~ '^(pg_|_tidemark)' OFFSET 0) AS callee
	), triggered AS MATERIALIZED (
		SELECT name, ` + routineWords + ` AS words FROM called JOIN pg_catalog.pg_proc p ON p.oid = routine
	)
	SELECT seqrelid, seqrelid::regclass::text, own.name, seqincrement, last, seqcycle, coalesce(closed[1], ''), closed[2]::int8, tied, earlier,
		CASE WHEN closable THEN '' WHEN pg_has_role(relowner, 'USAGE') THEN format('GRANT UPDATE ON %s TO %I', seqrelid::regclass, current_user)
		     ELSE format('GRANT %s TO %I', relowner::regrole, current_user) END,
		CASE WHEN $6 THEN coalesce((TABLE beside), '') ELSE '' END, CASE WHEN NOT $6 THEN '' ELSE coalesce(
		(SELECT min(name) FROM staying WHERE oid = ANY (users)),
		(SELECT min(name) FROM triggered WHERE s.relname = ANY (words)),
		CASE WHEN NOT (closable AND (tied OR earlier)) THEN (TABLE beside) || ', for all that can be told' END, '') END
	FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class s ON s.oid = seqrelid, LATERAL (
		SELECT regexp_replace(seqrelid::regclass::text, '^public[.]', '') AS name, CASE WHEN seqincrement < 0 THEN seqmin ELSE seqmax END AS last,
		       regexp_match(obj_description(seqrelid, 'pg_class'), '` + state.ClosedSequence + `') AS closed,
		       pg_has_role(relowner, 'USAGE') AND has_sequence_privilege(seqrelid, 'UPDATE') AS closable) AS own, LATERAL (
		SELECT ARRAY(SELECT refobjid FROM pg_catalog.pg_depend WHERE (classid, objid, refclassid) = ('pg_class'::regclass, seqrelid, 'pg_class'::regclass)) AS owners,
		       ARRAY(SELECT adrelid FROM pg_catalog.pg_depend JOIN pg_catalog.pg_attrdef d ON d.oid = objid
		             WHERE (classid, refclassid, refobjid) = ('pg_attrdef'::regclass, 'pg_class'::regclass, seqrelid)
		             UNION ALL SELECT typed.objid FROM pg_catalog.pg_depend domain
		             JOIN pg_catalog.pg_depend typed ON (typed.classid, typed.refclassid, typed.refobjid) = ('pg_class'::regclass, domain.classid, domain.objid)
		             WHERE (domain.classid, domain.refclassid, domain.refobjid) = ('pg_type'::regclass, 'pg_class'::regclass, seqrelid)
		             UNION ALL SELECT refobjid FROM pg_catalog.pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, seqrelid, 'i')) AS users
		WHERE $3 IN ('', own.name) OFFSET 0) AS ties, LATERAL (
		SELECT EXISTS (SELECT FROM unnest(owners || users) AS t WHERE t IN (TABLE planned)) AS tied,
		       EXISTS (SELECT FROM unnest(owners || users) AS t WHERE t IN (TABLE moved)) AS earlier) AS plan
	WHERE $3 IN ('', own.name) AND relpersistence <> 't' AND NOT relnamespace::regnamespace::text ^@ '_tidemark' AND has_schema_privilege(relnamespace, 'USAGE')
	  AND has_sequence_privilege(seqrelid, 'SELECT') AND has_sequence_privilege(seqrelid, 'USAGE, UPDATE') AND (tied OR earlier OR owners = '{}')
	  AND CASE WHEN closed[1] <> $5 AND ($5 <> '' OR $3 = '') THEN pg_sequence_last_value(seqrelid) IS DISTINCT FROM last ELSE true END`

// closeSequence takes a sequence's OID, the migration, and a number that counts as given.
// The sequence is left at its end, which stops a superuser too and outlasts any GRANT. Its comment keeps where it stood.
// The ALTER keeps others from drawing, empties their caches, and has the setval stand or fall with the transaction.
const closeSequence = `DO $$
	DECLARE
		s pg_sequence := (SELECT p FROM pg_sequence p WHERE seqrelid = %d);
		way numeric := sign(s.seqincrement::numeric);
		own text;
		last numeric;
	BEGIN
		SET LOCAL lock_timeout = '300ms';
		EXECUTE format('ALTER SEQUENCE %%s CACHE %%s', s.seqrelid::regclass, s.seqcache);
		own := nullif(regexp_replace(obj_description(s.seqrelid, 'pg_class'), '` + state.ClosedSequence + `', ''), '');
		EXECUTE format('SELECT last_value::numeric - CASE WHEN is_called THEN 0 ELSE $1 END FROM %%s', s.seqrelid::regclass) INTO last USING s.seqincrement;
		IF own IS NOT DISTINCT FROM obj_description(s.seqrelid, 'pg_class') OR last <> (CASE WHEN way < 0 THEN s.seqmin ELSE s.seqmax END) THEN
			PERFORM setval(s.seqrelid, CASE WHEN way < 0 THEN s.seqmin ELSE s.seqmax END);
			EXECUTE format('COMMENT ON SEQUENCE %%s IS %%L', s.seqrelid::regclass,
				concat_ws(E'\n', own, format('Tidemark''s migration %s closed this at %%s.', way * greatest(way * last, way * %d))));
		END IF;
	END $$`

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
	// closedAt is the last number that it gave, as its comment has it.
	closedAt *int64
	// earlier says that it numbers a table which a finished migration has moved.
	earlier bool
}

// sequences returns the usable one of a name, or all, as they stand.
func (s *Reader) sequences(ctx context.Context, name string, sharers bool) ([]sequence, error) {
	schemas, tables := catalog.SplitNames(record.Names(record.Apart(s.Config.Tables)))
	rows, _ := s.Pools.Control.Query(ctx, usableSequences, schemas, tables, name, spec.ToolTableNames(), s.Config.Migration, sharers)
	found, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (q sequence, err error) {
		err = row.Scan(&q.oid, &q.sql, &q.Sequence, &q.Step, &q.End, &q.Cycles, &q.FinishedBy, &q.closedAt, &q.Tied, &q.earlier, &q.Grant, &q.Beside, &q.SharedWith)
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
			if q.Last == q.End && q.closedAt != nil {
				q.Last = *q.closedAt
			} else {
				q.FinishedBy, q.Drawn = "", new(q.Last)
			}
		}
		return err
	})
}

// LastNumbers implements side.Drawer.
func (s *Reader) LastNumbers(ctx context.Context) ([]side.Counter, error) {
	found, err := s.sequences(ctx, "", true)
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

// one returns the usable sequence of a name.
func (s *Reader) one(ctx context.Context, name string, sharers bool) (sequence, error) {
	found, err := s.sequences(ctx, name, sharers)
	if err != nil || len(found) != 1 {
		return sequence{}, cmp.Or(state.Translate(err), side.ErrNoSequence)
	}
	return found[0], nil
}

// CloseSequence implements side.Drawer.
func (s *Reader) CloseSequence(ctx context.Context, c side.Counter) (side.Counter, error) {
	q, err := s.one(ctx, c.Sequence, false)
	if err == nil && q.FinishedBy == "" {
		if _, err = s.Pools.Control.Exec(ctx, fmt.Sprintf(closeSequence, q.oid, s.Config.Migration, c.Last)); err != nil {
			return c, fmt.Errorf("close it, which an open transaction that has used it prevents: %w", state.Translate(err))
		}
		q, err = s.one(ctx, c.Sequence, false)
	}
	if err != nil {
		return c, err
	}
	return s.fitted(ctx, q)
}

// Draw implements side.Drawer.
func (s *Reader) Draw(ctx context.Context, name string, count int64, after *int64) (side.Counter, error) {
	// A live side is asked for each number by itself. Only a counter needs its Fit, and the sharers, whose search reads the functions of all the tables that stay.
	var sharers bool
	if s.Config.Migration != "" {
		if err := s.Pools.Control.QueryRow(ctx, "SELECT EXISTS (SELECT FROM _tidemark.migration WHERE step > $1)", int(side.Live)).Scan(&sharers); err != nil {
			return side.Counter{}, state.Translate(err)
		}
	}
	q, err := s.one(ctx, name, sharers)
	if err == nil && s.Config.Migration != "" {
		var passed bool
		if passed, err = s.AdvanceAll(ctx, passGoal, q.oid, after, int(side.Standby)); passed {
			q, err = s.one(ctx, name, sharers)
		}
	}
	if err == nil && (sharers || q.earlier) && count > 0 {
		q.Counter, err = s.fitted(ctx, q)
	}
	if err != nil || q.FinishedBy != "" {
		return q.Counter, err
	}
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
