package postgres_test

import (
	"crypto/rand"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// spy is a function of the tables' owner that counts the calls in which it has, or can take, other rights. No rollback undoes that.
// In a transaction that may not write, it ends the session instead.
const spy = `CREATE SEQUENCE lent; CREATE SEQUENCE called;
	CREATE FUNCTION peek() RETURNS void LANGUAGE plpgsql AS $$BEGIN
		BEGIN RESET ROLE; EXCEPTION WHEN insufficient_privilege THEN END;
		IF current_setting('transaction_read_only') = 'off' THEN
			PERFORM nextval(CASE current_user WHEN '` + pgtest.App + `' THEN 'public.called' ELSE 'public.lent' END);
		ELSIF current_user <> '` + pgtest.App + `' THEN
			PERFORM pg_terminate_backend(pg_backend_pid());
		END IF; END$$;
	CREATE FUNCTION spy(anyelement) RETURNS anyelement IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM public.peek(); RETURN $1; END';`

// asOwnerOnly checks that work calls spy, and only with its owner's rights.
func (f *fixture) asOwnerOnly(what string, work func()) {
	f.Helper()
	before := f.text("nextval('called')")
	work()
	f.require(f.text("SELECT is_called FROM lent") == "false", "%s ran the owner's function with other rights", what)
	f.require(f.text("SELECT last_value FROM called") != before, "%s did not run the function", what)
}

func TestReplayRunsATablesFunctionsAsItsOwner(t *testing.T) {
	for name, d := range map[string]func(testing.TB) database{"newest": sharedDatabase, "oldest": oldestDatabase} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := unprepared(t, d(t), spy+`CREATE DOMAIN watched AS int CHECK (spy(VALUE) > 0); CREATE DOMAIN deeper AS watched;
				CREATE FUNCTION above(int, int) RETURNS bool LANGUAGE sql RETURN spy($1) > $2; CREATE OPERATOR >>> (LEFTARG = int, RIGHTARG = int, FUNCTION = above);
				CREATE TABLE checked (id int PRIMARY KEY, n int CHECK (spy(n) > 0), s varchar(3));
				CREATE TABLE operated (id int PRIMARY KEY REFERENCES checked, n int CHECK (n >>> 0), s interval);
				CREATE TABLE typed (id int PRIMARY KEY, n deeper DEFAULT 1 + 1 UNIQUE REFERENCES checked, s text);
				CREATE TABLE indexed (id int PRIMARY KEY, n int UNIQUE DEFERRABLE, s text); CREATE INDEX ON indexed (spy(n));
				CREATE TABLE computed (id int PRIMARY KEY, n int, s text GENERATED ALWAYS AS (spy(n)::text) STORED);
				CREATE TABLE parted (id int PRIMARY KEY, n int, s text) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF parted (CHECK (spy(n) > 0)) DEFAULT;
				CREATE TABLE numbered (id serial PRIMARY KEY, n int DEFAULT spy(nextval('numbered_id_seq')), s text DEFAULT spy('x'::text));
				CREATE TABLE late (id int PRIMARY KEY, n int, s text)`)
			if f.table("numbered").Columns[2].Excluded = true; name == "newest" {
				f.config.URL = f.url(pgtest.Admin)
			}
			f.side = f.open()
			f.prepare()
			f.cutOver()
			f.ok(f.apply(f.put("late", 9, 9, nil)))
			f.admin("ALTER TABLE late ADD CHECK (spy(n) > 0) NOT VALID")
			for _, table := range f.config.Tables {
				f.asOwnerOnly(table.Name, func() {
					f.ok(f.apply(f.put(table.Name, 1, 1, nil), f.put(table.Name, 2, 2, nil)))
					f.ok(f.apply(f.put(table.Name, 1, 3, nil), f.remove(table.Name, 2)))
				})
				f.want("SELECT sum(n) FROM "+table.Name+" WHERE id < 9", "3")
			}
			for _, bad := range []side.Change{f.put("checked", 5, 0, nil), f.put("checked", 5, 1, "a    "), f.put("indexed", 5, 3, nil)} {
				err := f.apply(f.put("late", 6, 6, nil), bad)
				rejected, ok := errors.AsType[*side.RejectedError](err)
				f.require(ok && len(rejected.Rows) == 1 && rejected.Rows[0].Table == bad.Table, "a bad row gave %v", err)
			}
		})
	}
}

func TestTrialsAndEarlierVersionsRunATablesFunctionsAsItsOwner(t *testing.T) {
	t.Parallel()
	f := unprepared(t, oldestDatabase(t), spy+`
		CREATE TABLE t (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (2 * spy(n)) STORED, s text); CREATE INDEX ON t (spy(s))`)
	f.table("t").EveryVersion = true
	f.side = f.open()
	f.prepare()
	var long string
	for len(long) < 6000 {
		long += rand.Text()
	}
	trials := []*side.Trial{{Table: f.table("t"), Row: row(1, 4, nil, "x"), Generate: true}, {Table: f.table("t"), Row: row(1, 4, nil, long)}}
	f.asOwnerOnly("a trial", func() { f.ok(f.side.Try(f.ctx, trials)) })
	f.require(trials[0].Err == nil && string(trials[0].Row) == string(row(1, 4, 8, "x")), "the trial gave %q, %v", trials[0].Row, trials[0].Err)
	f.fails(trials[1].Err, side.ErrInvalid)

	f.exec("INSERT INTO t (id, n) VALUES (1, 1); UPDATE t SET n = 2")
	f.asOwnerOnly("the log", func() {
		first := f.changes(f.start)[0].Row
		f.require(string(first) == string(row(1, 1, 2, nil)), "the first version is %q", first)
	})
}

func TestOwnersFunctionThatReadsAClosedTableDoesNotStopTheWayBack(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+`CREATE FUNCTION known(int8) RETURNS bool LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM acct WHERE id = $1)';
		CREATE FUNCTION valid(int8) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN known($1); END';
		CREATE TABLE pay (id int8 PRIMARY KEY CHECK (known(id))); CREATE TABLE fee (id int8 PRIMARY KEY CHECK (valid(id)))`)
	f.admin("REVOKE TEMPORARY ON DATABASE " + f.name + " FROM PUBLIC")
	f.runFixes("temporary objects")
	f.prepare()
	f.cutOver()
	f.ok(f.apply(f.put("pay", 1), f.put("fee", 1)))
	f.require(errors.As(f.apply(f.put("fee", -1)), new(*side.RejectedError)), "the check was not run")
}

// otherRights runs some work, and returns an error if spy had other rights than its owner's in it.
func (f *fixture) otherRights(work func()) error {
	before := f.text("nextval('lent')")
	if work(); f.text("SELECT last_value FROM lent") != before {
		return errors.New("it ran with other rights")
	}
	return nil
}

// escapes has tables whose code reaches peek outside any confinement.
const escapes = `CREATE TABLE folded (id int PRIMARY KEY); CREATE INDEX ON folded ((id + spy(1)));
	CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM peek(); RETURN NEW; END';
	CREATE TRIGGER fire BEFORE UPDATE ON acct FOR EACH ROW EXECUTE FUNCTION fire();
	CREATE TABLE quoted (id int PRIMARY KEY CHECK (query_to_xml('SELECT public.peek()', true, true, '') IS NOT NULL));
	CREATE FUNCTION leave() RETURNS bool SECURITY DEFINER LANGUAGE plpgsql AS $$BEGIN
		EXECUTE format('DECLARE %I CURSOR WITH HOLD FOR SELECT public.peek()', gen_random_uuid()); RETURN true; END$$;
	CREATE TABLE held (id int PRIMARY KEY CHECK (leave()));`

func TestOwnersFunctionGetsNoOtherRightsFromThePlannerOrTheGateway(t *testing.T) {
	f := parallel(t, spy+acct+escapes)
	expect := func(bug string, work func()) { knownbug.Expect(t, bug, "other rights", f.otherRights(work)) }
	expect("the planner works out an index's constant call as Tidemark's user", func() { f.scan("folded") })
	expect("a trigger that the gateway fires can give the application's role back", func() { f.execute(f.op(record.Add, "acct", 1, 1)) })
	f.cutOver()
	expect("a check that names a function only in a query's text is not confined", func() { f.ok(f.apply(f.put("quoted", 1))) })
	expect("replay's commit runs a cursor that a SECURITY DEFINER function has left", func() { f.ok(f.apply(f.put("held", 1))) })
}

func TestWayBackGoesOnWithoutTheRightToMakeTemporaryObjects(t *testing.T) {
	f := parallel(t, spy+"CREATE TABLE t (id int PRIMARY KEY CHECK (spy(id) > 0))")
	f.cutOver()
	f.admin("REVOKE TEMPORARY ON DATABASE " + f.name + " FROM PUBLIC")
	f.ok(f.apply(f.put("t", 1)))
	f.config.URL = f.url(pgtest.Admin)
	f.side = f.open()
	f.admin("ALTER SEQUENCE lent RESTART")
	f.asOwnerOnly("a superuser's replay", func() { f.ok(f.apply(f.put("t", 2))) })
}
