package postgres_test

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// rowsRead counts the rows and index entries, of any table or catalog, that some statements read.
func (s session) rowsRead(sql string) int64 {
	s.Helper()
	const count = "SELECT sum(pg_stat_get_xact_tuples_returned(oid))::int8 FROM unnest($1::oid[]) AS oid"
	var relations []uint32
	var before, after int64
	s.ok(s.do("BEGIN").conn.QueryRow(s.ctx, "SELECT array_agg(oid) FROM pg_class").Scan(&relations))
	s.ok(s.conn.QueryRow(s.ctx, count, relations).Scan(&before))
	s.ok(s.do(sql).conn.QueryRow(s.ctx, count, relations).Scan(&after))
	s.do("COMMIT")
	return after - before
}

func TestTableJoinsAtTheSameCostHoweverManyHaveJoined(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, acct)
		f.exec("DO $$BEGIN FOR i IN 1..300 LOOP EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY)', i); END LOOP; END$$")
		migrator := f.session(pgtest.Migrator)
		enlist := func(first, last int) int64 {
			return migrator.rowsRead(fmt.Sprintf("SELECT _tidemark.enlist('m1', concat('t', i)::regclass, 0) FROM generate_series(%d, %d) AS i", first, last))
		}
		enlist(1, 10)
		early := enlist(11, 20)
		enlist(21, 280)
		enlist(281, 290) // so many changes have emptied the session's caches
		late := enlist(291, 300)
		f.require(late < early*5/4, "ten of the first tables read %d rows, and ten of the last %d", early, late)
	})
}

func TestBusyTablesKeepNoOtherFromJoining(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), "DO $$BEGIN FOR i IN 1..20 LOOP EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY)', i); END LOOP; END$$")
	writer := f.session(pgtest.App).do("BEGIN; DO $$BEGIN FOR i IN 1..20 BY 2 LOOP EXECUTE format('INSERT INTO t%s VALUES (1)', i); END LOOP; END$$")
	done := make(chan error, 1)
	go func() { done <- f.side.Prepare(f.ctx) }()
	const guarded = "SELECT count(*) FROM pg_trigger WHERE tgname = 'tidemark_fence'"
	f.await("(" + guarded + ") = 10")
	writer.do("COMMIT")
	f.ok(<-done)
	f.want(guarded, "20")
}

func TestGuardsCostASessionNoPlanForEachTable(t *testing.T) {
	f := parallel(t, "DO $$BEGIN FOR i IN 1..20 LOOP EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY)', i); END LOOP; END$$")
	f.admin("GRANT SELECT ON pg_backend_memory_contexts TO PUBLIC; GRANT EXECUTE ON FUNCTION pg_get_backend_memory_contexts TO PUBLIC")
	for _, user := range []string{pgtest.App, pgtest.Migrator} {
		writer := f.session(user)
		plansAfter := func(first, last int) (plans int) {
			for i := first; i <= last; i++ {
				writer.do(fmt.Sprint("DELETE FROM t", i))
			}
			f.ok(writer.conn.QueryRow(f.ctx, "SELECT count(*) FROM pg_backend_memory_contexts WHERE name = 'CachedPlanSource' AND ident NOT LIKE 'DELETE%'").Scan(&plans))
			return plans
		}
		early, late := plansAfter(1, 2), plansAfter(3, 20)
		f.require(late == early, "%s has %d plans after 2 tables, and %d after 20", user, early, late)
		if user == pgtest.App {
			f.cutOver()
		}
	}
}
