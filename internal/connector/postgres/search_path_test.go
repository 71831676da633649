package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A function or an operator on the search path is taken before the server's own if it fits the arguments more exactly.
func TestOwnStatementsCallNothingThatAUserHasPutOnTheSearchPath(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+"CREATE TABLE pay (id serial PRIMARY KEY, acct int8 REFERENCES acct)")
	const body = " LANGUAGE plpgsql AS $$BEGIN RAISE 'overloaded: %', left(current_query(), 300) USING ERRCODE = '55000'; END$$;"
	var traps strings.Builder
	for _, function := range []string{
		"unnest(oid[]) RETURNS SETOF oid", "unnest(text[]) RETURNS SETOF text", "format(text, name) RETURNS text", "format(text, regclass) RETURNS text",
		"to_jsonb(pg_replication_slots) RETURNS jsonb", "cardinality(text[]) RETURNS int", "ln(int) RETURNS float8", "sign(int8) RETURNS float8",
	} {
		traps.WriteString("CREATE FUNCTION " + function + body)
	}
	for i, operator := range []string{
		"oid = int4 bool", "regclass = oid bool", "oid = regclass bool", "text[] = text[] bool", "int8[] = int8[] bool", "name !~ name bool",
		"int4 * float8 float8", "float8 + int4 float8", "numeric - int8 numeric",
	} {
		o := strings.Fields(operator)
		fmt.Fprintf(&traps, "CREATE FUNCTION trap%d(%s, %s) RETURNS %s %s CREATE OPERATOR %s (LEFTARG = %[2]s, RIGHTARG = %[3]s, FUNCTION = trap%[1]d);", i, o[0], o[2], o[3], body, o[1])
	}
	f.exec(traps.String())
	f.replan()
	f.wantNoRefusal()
	f.prepare()
	f.require(len(f.scan("acct")) == 1000 && f.audited("acct") == "", "the scan or the audit is wrong")
	f.ok(f.execute(f.op(record.Add, "acct", 1, 5), f.op(record.Get, "pay", 9)).Err)
	f.ok(f.execute(f.op(record.Get, "acct", 1), f.op(record.Get, "pay", 9)).Err)
	f.require(len(f.changes(f.start)) == 1, "the log lacks the write")
	f.ok(f.side.Rehearse(f.ctx))
	f.cutOver()
	gone := f.remove("acct", 2)
	gone.Existed = true
	f.ok(f.apply(f.put("pay", 7, 1), gone))
	f.ok(f.side.KeepFence(f.ctx))
	f.ok(f.side.Rehearse(f.ctx))
	f.move(side.Sealed, side.Live)
	f.ok(f.side.Retire(f.ctx, true))
}

// The planner reads the body of a function in an index's condition.
func TestOrphansAreListedWhereAnIndexNeedsTheSearchPath(t *testing.T) {
	f := parallel(t, acct+`CREATE FUNCTION cap() RETURNS int IMMUTABLE LANGUAGE sql RETURN 5;
		CREATE FUNCTION large(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 5';
		CREATE TABLE pay (id int PRIMARY KEY, acct int8 REFERENCES acct); CREATE INDEX ON pay (acct) WHERE large(id);
		CREATE OR REPLACE FUNCTION large(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > cap()'`)
	f.cutOver()
	f.ok(f.apply(f.put("pay", 1, -1)))
	f.admin("UPDATE _tidemark.cursors SET commit_number = 1") // so that no lane can be about to settle the doubt
	orphans := 0
	f.ok(f.side.Orphans(f.ctx, func(side.Orphan) { orphans++ }))
	f.require(orphans == 1, "got %d orphans", orphans)
}
