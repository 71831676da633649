package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// These are the statements with which schema tools load data and set privileges.
func TestOwnersRoutineDDLOpensNoClosedTableToWrites(t *testing.T) {
	for _, ddl := range []string{
		"ALTER TABLE acct DISABLE TRIGGER USER", "DROP TRIGGER tidemark_fence ON acct", "GRANT ALL ON ALL TABLES IN SCHEMA public TO payments",
	} {
		t.Run(ddl, func(t *testing.T) {
			f := parallel(t, acct).withoutEventTriggers()
			f.cutOver()
			app := f.session(pgtest.App).do(ddl)
			for _, write := range []string{"INSERT INTO acct VALUES (0)", "UPDATE acct SET bal = 1", "DELETE FROM acct", "TRUNCATE acct"} {
				code := state.Code(app.try(write))
				f.require(code == retryable || code == denied, "%s: got SQLSTATE %q", write, code)
			}
			f.ok(f.side.Rehearse(f.ctx))
			app.refused(denied, "SELECT FROM acct")
			f.want("SELECT string_agg(tgenabled::text, ' ' ORDER BY tgname) FROM pg_trigger WHERE tgrelid = 'acct'::regclass", "A R")
			f.move(side.Sealed, side.Live)
			app.do("UPDATE acct SET bal = bal + 1; TRUNCATE acct")
		})
	}
}

func TestSessionsForgetCachedSequenceValuesAtARollback(t *testing.T) {
	f := parallel(t, "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (CACHE 100) PRIMARY KEY)")
	app := f.session(pgtest.App).do("INSERT INTO t DEFAULT VALUES")
	f.cutOver()
	f.ok(f.apply(f.put("t", 2)))
	f.move(side.Sealed, side.Live)
	app.do("INSERT INTO t DEFAULT VALUES")
	f.want("SELECT seqcache FROM pg_sequence WHERE seqrelid = 't_id_seq'::regclass", "100")
}

func TestAddedColumnAndTruncateApartAreNoRewrite(t *testing.T) {
	f := parallel(t, acct)
	planned := f.revision("acct")
	for _, ddl := range []string{"TRUNCATE acct", "ALTER TABLE acct ADD extra int", "VACUUM FULL acct"} {
		f.exec(ddl)
		f.require(f.revision("acct") == planned, "%s changed the revision", ddl)
		f.ok(f.side.Reshape(f.ctx))
	}
	f.exec("ALTER TABLE acct ALTER extra TYPE int USING 1")
	f.ok(f.side.Reshape(f.ctx))
	f.require(f.revision("acct") != planned, "a rewrite went unnoticed")
}

func TestTriggerWithItsOwnErrorCodeRefusesWithoutQuotingTheRow(t *testing.T) {
	f := parallel(t, acct+`
		CREATE FUNCTION veto() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'no: %', NEW.note USING ERRCODE = 'UE001'; END$$;
		CREATE TRIGGER veto BEFORE INSERT ON acct FOR EACH ROW EXECUTE FUNCTION veto()`)
	put := f.put("acct", 0, 0, "private")
	err := f.side.Execute(f.ctx, 0, []side.Txn{{{Kind: record.Insert, Table: put.Table, Key: put.Key, Row: put.Row}}})[0].Err
	f.require(!strings.Contains(fmt.Sprint(err), "private"), "got error %v", err)
	f.fails(err, side.ErrInvalid)
}

// Only the triggers stop writes to a frozen side, and the drain has passed by the time of the close.
func TestWriteThatSlipsPastAFreezeStopsTheClose(t *testing.T) {
	for _, slip := range []string{
		"ALTER TABLE acct DISABLE TRIGGER USER; INSERT INTO acct VALUES (0); ALTER TABLE acct ENABLE ALWAYS TRIGGER tidemark_fence",
		"CREATE TABLE pay_b PARTITION OF pay FOR VALUES FROM (10) TO (20); DELETE FROM pay_b",
	} {
		t.Run(slip, func(t *testing.T) {
			f := parallel(t, acct+pay).withoutEventTriggers()
			f.move(side.Frozen)
			f.exec(slip)
			f.moveOn(side.Frozen) // a repeated command
			_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: f.attempt, Step: side.Closed})
			f.require(strings.Contains(fmt.Sprint(err), "during the freeze"), "got error %v", err)
			f.moveOn(side.Live)
			f.cutOver()
		})
	}
}

func TestOwnerCannotLiftTheFenceOfASuperuser(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+pay+"CREATE TABLE other (n int)")
	f.config.URL = f.url(pgtest.Admin)
	f.side = f.open()
	f.prepare()
	app := f.session(pgtest.App).do("ALTER TABLE acct DISABLE TRIGGER USER; ALTER TABLE acct ENABLE TRIGGER USER")
	f.cutOver()
	app.do("GRANT ALL ON acct TO payments; ALTER TABLE other DISABLE TRIGGER USER; ALTER TABLE acct ALTER bal SET DEFAULT 1")
	for _, ddl := range []string{"ALTER TABLE acct DISABLE TRIGGER USER", "ALTER TABLE pay_a ENABLE REPLICA TRIGGER tidemark_fence", "DROP TRIGGER tidemark_fence ON acct"} {
		app.refused(denied, ddl)
	}
	app.refused(denied, "INSERT INTO acct VALUES (0)")
	f.ok(f.side.Retire(f.ctx, true))
	f.want(leftovers, "")
}
