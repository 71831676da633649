package postgres_test

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// user makes a user whose name is the database's own, since roles belong to the whole server.
func (f *fixture) user(name, options string) string {
	f.Helper()
	name += "_" + f.name
	if strings.Contains(f.config.URL, rowsUser) {
		options = strings.Replace(options, "ROLE "+pgtest.Migrator, "ROLE "+pgtest.Migrator+", "+rowsUser, 1)
	}
	f.admin("CREATE USER " + name + " PASSWORD '" + pgtest.Password + "' " + options)
	return name
}

func (s session) dump(table string) error {
	_, err := s.conn.PgConn().CopyTo(s.ctx, io.Discard, "COPY "+table+" TO STDOUT")
	return err
}

func (s session) fenced(statements ...string) {
	s.Helper()
	for _, sql := range statements {
		code := state.Code(s.try(sql))
		s.require(code == retryable || code == denied, "%s as %s: got SQLSTATE %q", sql, s.conn.Config().User, code)
	}
}

var (
	acctReads = []string{
		"SELECT * FROM acct", "SELECT count(*) FROM acct", "SELECT FROM acct WHERE id = -1", "SELECT FROM acct FOR UPDATE",
		"COPY (TABLE acct) TO STDOUT", "SELECT max(id) FROM ONLY acct", "SELECT FROM acct TABLESAMPLE SYSTEM (50)", "DO 'BEGIN PERFORM FROM acct; END'",
	}
	acctWrites = []string{
		"INSERT INTO acct VALUES (0)", "UPDATE acct SET bal = 1", "DELETE FROM acct", "TRUNCATE acct",
		"INSERT INTO acct VALUES (1) ON CONFLICT (id) DO UPDATE SET bal = 1", "MERGE INTO acct USING (SELECT) AS s ON true WHEN MATCHED THEN DELETE",
	}
)

// onEachVersion runs a test on the oldest PostgreSQL too, since the read guard rests on what the planner does.
func onEachVersion(t *testing.T, test func(*testing.T, database)) {
	t.Parallel()
	for name, open := range map[string]func(testing.TB) database{"newest": sharedDatabase, "oldest": oldestDatabase} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t, open(t)) })
	}
}

func TestClosedSideRefusesUsersThatTheFileDoesNotName(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, acct).withoutEventTriggers() // which would hold the late GRANT back
		batch, service := f.user("batch", ""), f.user("service", "BYPASSRLS")
		f.exec("GRANT ALL ON acct TO " + batch)
		var users []session
		for _, name := range []string{batch, f.user("next", "IN ROLE payments"), service} {
			users = append(users, f.session(name))
		}
		// Its session stays. If it could still log in, it would be refused in every test on this server.
		f.admin("ALTER ROLE " + service + " NOLOGIN; GRANT pg_read_all_data, pg_write_all_data TO " + service)
		for _, user := range users {
			user.do("PREPARE r AS SELECT FROM acct; EXECUTE r")
		}
		f.admin("GRANT next_" + f.name + " TO tidemark")
		underWay := f.session(users[1].conn.Config().User).do("BEGIN; INSERT INTO acct VALUES (-5)")
		f.move(side.Frozen)
		f.require(underWay.try("COMMIT") != nil, "a write committed after the freeze")
		for _, user := range users {
			user.do("EXECUTE r").fenced(acctWrites...)
		}
		f.moveOn(side.Closed)
		f.require(users[0].dump("acct") != nil && users[1].dump("acct") != nil, "a closed table was dumped")
		late := f.user("late", "")
		f.admin("GRANT ALL ON acct TO " + late)
		users = append(users, f.session(late).do("PREPARE r AS SELECT FROM acct"))
		wantClosed := func() {
			t.Helper()
			for _, user := range users {
				user.fenced(append(acctWrites, append(acctReads, "EXECUTE r")...)...)
			}
			f.want("SELECT count(*) || ' ' || sum(bal) FROM acct", "1000 0")
		}
		wantClosed()
		f.moveOn(side.Standby)
		wantClosed()
		f.move(side.Sealed, side.Live)
		for _, user := range users {
			user.do("EXECUTE r; UPDATE acct SET note = 'y'")
		}
		f.cutOver()
		f.ok(f.side.Retire(f.ctx, false))
		wantClosed()
	})
}

func TestOwnersGrantOpensNoClosedTable(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		const deploy = "GRANT ALL ON ALL TABLES IN SCHEMA public TO payments, PUBLIC"
		f := prepared(t, d, acct+pay)
		f.cutOver()
		f.admin(`CREATE VIEW peek AS SELECT * FROM acct; GRANT SELECT ON peek TO PUBLIC;
			CREATE FUNCTION total() RETURNS numeric SECURITY DEFINER LANGUAGE sql AS 'SELECT sum(bal) FROM acct'`)
		app := f.withoutEventTriggers().session(pgtest.App)
		wantClosed := func(partition string) {
			t.Helper()
			app.do(deploy).do("CREATE TABLE " + partition + " PARTITION OF pay DEFAULT")
			app.fenced(append(acctReads, acctWrites...)...)
			app.fenced("TABLE peek", "SELECT total()", "TABLE pay", "TABLE pay_a", "INSERT INTO "+partition+" VALUES (77)")
			app.do("DROP TABLE " + partition)
		}
		wantClosed("pay_b")
		f.ok(f.side.KeepFence(f.ctx))
		f.require(app.dump("acct") != nil, "the grant was not revoked again")
		f.ok(f.side.Retire(f.ctx, false))
		wantClosed("pay_c")
		f.require(app.dump("acct") != nil && app.dump("pay_a") != nil, "a retired table was dumped")
		app.do("ALTER TABLE acct DISABLE TRIGGER USER").fenced("INSERT INTO acct VALUES (0)", "UPDATE acct SET bal = 1")
	})
}

func TestOwnerStillMaintainsAndAltersAClosedTable(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, acct+pay)
		f.cutOver()
		app := f.session(pgtest.App)
		// The owner keeps SELECT on a partitioned table, for LIKE, and gets no row by it.
		app.fenced("TABLE pay", "SELECT count(*) FROM pay", "TABLE ONLY pay", "SELECT * FROM pay FOR SHARE")
		f.require(app.dump("pay") != nil && app.dump("(TABLE pay)") != nil && app.dump("pay_a") != nil, "a closed partitioned table was dumped")
		for _, ddl := range []string{
			"ANALYZE", "VACUUM ANALYZE acct", "CREATE INDEX ON acct (bal)", "CREATE INDEX CONCURRENTLY ON acct (note)", "CREATE INDEX ON pay (b)",
			"REINDEX TABLE acct", "REINDEX TABLE CONCURRENTLY acct", "VACUUM FULL acct", "CLUSTER acct USING acct_pkey", "ALTER TABLE acct ADD extra int",
			"ALTER TABLE acct ALTER extra TYPE bigint", "ALTER TABLE acct ADD UNIQUE (extra)", "ALTER TABLE acct ALTER bal SET NOT NULL",
			"CREATE TABLE pay_new (LIKE pay INCLUDING ALL)",
		} {
			err := app.try(ddl)
			f.require(err == nil, "%s: %v", ddl, err)
		}
		f.withoutEventTriggers() // which would hold this GRANT back
		app.do("GRANT SELECT ON acct TO payments; CREATE TABLE twin (LIKE acct INCLUDING ALL)").do("INSERT INTO twin VALUES (1, 1); TABLE twin")
		f.ok(f.side.Reshape(f.ctx))
		app.do("BEGIN; CREATE INDEX ON acct (id, bal)")
		f.ok(f.side.Reshape(f.ctx))
		app.do("COMMIT").fenced("GRANT SELECT ON acct TO payments; ALTER TABLE acct ADD more int; TABLE acct")
	})
}

func TestReadersReadAClosedSideAndWriteNothing(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+pay)
	own, shared, none := f.user("own", ""), f.user("shared", "IN ROLE payments"), f.user("none", "")
	f.exec("GRANT ALL ON acct TO " + own)
	f.config.Readers = []string{own, shared, none}
	f.side = f.open()
	before := f.text(privileges)
	f.prepare()
	report := f.session(own).do("BEGIN; DECLARE c CURSOR FOR SELECT * FROM acct")
	f.cutOver()
	report.do("FETCH c; COMMIT")
	wantReading := func() {
		t.Helper()
		for _, reader := range []session{report, f.session(shared)} {
			reader.do("TABLE acct").fenced(acctWrites...)
			f.ok(reader.dump("acct"))
		}
		report.fenced("TABLE pay")
		f.session(none).fenced("TABLE acct")
	}
	wantReading()
	f.move(side.Sealed, side.Live)
	f.want(privileges+" WHERE item::text NOT LIKE 'tidemark=%'", before)
	f.cutOver()
	grants, err := f.side.ReaderGrants(f.ctx)
	f.ok(err)
	f.ok(f.side.Retire(f.ctx, false))
	f.session(pgtest.Migrator).do(strings.Join(grants, ";"))
	wantReading()
}

func TestRightRevokedFromAClosedSideStaysRevoked(t *testing.T) {
	f := parallel(t, acct)
	leaver, demoted := f.user("leaver", ""), f.user("demoted", "")
	f.exec("GRANT ALL ON acct TO " + leaver + ", " + demoted)
	f.cutOver()
	f.admin("REVOKE ALL ON ALL TABLES IN SCHEMA public FROM " + leaver + "; REVOKE INSERT, UPDATE, DELETE, TRUNCATE ON acct FROM " + demoted)
	f.move(side.Sealed, side.Live)
	f.session(leaver).fenced(append(acctReads, acctWrites...)...)
	f.session(demoted).do("TABLE acct").fenced(acctWrites...)
}

func TestSessionThatCannotBeEndedStopsAFreezeByName(t *testing.T) {
	for name, options := range map[string]string{"stranger": "", "superuser": "SUPERUSER"} {
		t.Run(name, func(t *testing.T) {
			f := parallel(t, acct)
			user := f.user(name, options)
			f.exec("GRANT ALL ON acct TO " + user)
			writer := f.session(user).do("BEGIN; UPDATE acct SET bal = 1 WHERE id = 1")
			_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: 1, Step: side.Frozen})
			f.require(err != nil && strings.Contains(err.Error(), user), "got error %v", err)
			writer.do("COMMIT")
			frozen, changes := f.move(side.Frozen), f.changes(f.start)
			f.require(len(changes) == 1 && changes[0].Position.Before(frozen), "the transaction is not before the freeze")
		})
	}
}

func TestEnabledSubscriptionStopsACutover(t *testing.T) {
	f := parallel(t, acct)
	f.admin("CREATE SUBSCRIPTION feed CONNECTION '" + f.url(pgtest.Admin) + "' PUBLICATION none WITH (connect = false)")
	f.admin(`INSERT INTO pg_subscription_rel SELECT oid, 'acct'::regclass, 'r', NULL FROM pg_subscription WHERE subname = 'feed'`)
	f.ok(f.side.Rehearse(f.ctx))
	f.admin("ALTER SUBSCRIPTION feed ENABLE")
	err := f.side.Rehearse(f.ctx)
	f.admin("ALTER SUBSCRIPTION feed DISABLE")
	f.require(err != nil && strings.Contains(err.Error(), "subscription feed"), "got error %v", err)
}

func TestUserWhoCanDumpAnyTableHasToBeAReader(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct)
	backup := f.user("backup", "IN ROLE pg_read_all_data")
	refuses := func(p side.Problem) bool { return !p.Warning && strings.Contains(p.Text, backup) }
	f.require(slices.ContainsFunc(f.check(), refuses), "check lets %s pass", backup)
	f.config.Readers = []string{backup}
	f.require(!slices.ContainsFunc(f.check(), refuses), "check refuses a reader")
	f.side = f.open()
	f.prepare()
	f.ok(f.side.Rehearse(f.ctx))
	late := f.user("late", "IN ROLE pg_read_all_data")
	err := f.side.Rehearse(f.ctx)
	f.require(err != nil && strings.Contains(err.Error(), late), "got error %v", err)
	f.cutOver()
	f.ok(f.side.Rehearse(f.ctx)) // it does not stand in the way of a rollback
}

func TestGrantOpensNoTableToCopyThatASuperuserHasClosed(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := unprepared(t, d, acct+pay)
		f.config.URL = f.url(pgtest.Admin)
		f.side = f.open()
		f.prepare()
		f.cutOver()
		report := f.user("report", "")
		app := f.session(pgtest.App).do("GRANT ALL ON ALL TABLES IN SCHEMA public TO payments; GRANT SELECT ON acct TO " + report)
		f.require(app.dump("acct") != nil && app.dump("pay_a") != nil && f.session(report).dump("acct") != nil, "a closed table was dumped")
		f.move(side.Sealed, side.Live)
		f.ok(app.dump("pay_a"))
		f.ok(f.session(report).dump("acct"))
	})
}

func TestFenceFiresNoEventTrigger(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+"CREATE TABLE audit (id serial PRIMARY KEY, tag text)")
	f.admin(`CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN INSERT INTO public.audit (tag) VALUES (TG_TAG); END';
		CREATE EVENT TRIGGER before ON ddl_command_start EXECUTE FUNCTION note(); CREATE EVENT TRIGGER after ON ddl_command_end EXECUTE FUNCTION note();
		CREATE EVENT TRIGGER drops ON sql_drop EXECUTE FUNCTION note(); ALTER EVENT TRIGGER after ENABLE ALWAYS`)
	f.runFixes("event trigger after")
	f.prepare()
	f.cutOver()
	f.ok(f.side.Rehearse(f.ctx))
	f.move(side.Sealed, side.Live)
	f.ok(f.side.Retire(f.ctx, true))
	f.want("SELECT count(*) FROM audit", "0")
	f.exec("CREATE TABLE t ()")
	f.want("SELECT count(*) FROM audit", "2")
}
