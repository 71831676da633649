package postgres_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// They are followed within a switch's pause.
func TestFollowingGrantedColumnsReadsEachAFewTimes(t *testing.T) {
	f := parallel(t, `DO $$BEGIN
		EXECUTE 'CREATE TABLE wide (id int PRIMARY KEY' || string_agg(', c' || n || ' int', '') || '); GRANT SELECT (id' || string_agg(', c' || n, '') || ') ON wide TO PUBLIC'
		FROM generate_series(1, 300) AS n; END$$`)
	f.cutOver()
	f.want("SELECT count(*) FROM _tidemark.grants WHERE attnum > 0", "301")
	const reads = `(SELECT sum(pg_stat_get_xact_tuples_returned(oid)) FROM pg_class WHERE relname ^@ 'pg_attribute')`
	f.session(pgtest.Admin).do(`DO $$
		DECLARE reads bigint;
		BEGIN
			PERFORM _tidemark.follow_columns(); -- this fills the session's caches
			reads := ` + reads + `;
			PERFORM _tidemark.follow_columns();
			reads := ` + reads + ` - reads;
			ASSERT reads BETWEEN 300 AND 50000, reads || ' columns were read';
		END$$`)
}

const (
	// manyGrants has 100 users read and fill every table. From 200 tables on, their rights go to gates.
	manyGrants = `DO $$BEGIN EXECUTE string_agg(format('CREATE USER u%s PASSWORD %L', i, '` + pgtest.Password + `'), ';')
		|| '; GRANT SELECT, INSERT ON ALL TABLES IN SCHEMA public TO ' || string_agg('u' || i, ',') FROM generate_series(1, 100) AS i; END$$`
	// publicRights sums up what is granted on the tables and on their columns.
	publicRights = `SELECT md5(string_agg(concat(c.oid, ' ', attnum, ' ', grantee, privilege_type), ',' ORDER BY c.oid, attnum, grantee, privilege_type))
		FROM pg_class c, LATERAL (SELECT 0, relacl UNION ALL SELECT attnum, attacl FROM pg_attribute WHERE attrelid = c.oid) AS own (attnum, acl), aclexplode(acl)
		WHERE relnamespace = 'public'::regnamespace AND grantee <> '` + pgtest.Migrator + `'::regrole`
	gates = "SELECT count(*) FROM pg_roles WHERE rolname ^@ 'tidemark_gate_'"
)

func numberedTables(count int) string {
	return fmt.Sprintf("DO $$BEGIN FOR i IN 1..%d LOOP EXECUTE format('CREATE TABLE t%%s (id int PRIMARY KEY)', i); END LOOP; END$$", count)
}

func withManyGrants(t *testing.T) *fixture {
	t.Parallel()
	f := prepared(t, ownDatabase(t), numberedTables(200))
	f.admin(manyGrants + "; ALTER ROLE " + pgtest.Migrator + " CREATEROLE")
	return f
}

// switchInPause makes the moves of a pause, and wants them to write no table's rights.
func (f *fixture) switchInPause(steps ...side.FenceStep) {
	f.Helper()
	const written = "SELECT sum(xmin::text::int8) FROM pg_class WHERE relnamespace = 'public'::regnamespace"
	before := f.text(written)
	f.move(steps...)
	f.want(written, before)
}

func (f *fixture) wantDump(user session, table string, allowed bool) {
	f.Helper()
	_, err := user.conn.PgConn().CopyTo(f.ctx, io.Discard, "COPY "+table+" TO STDOUT")
	f.require(allowed && err == nil || !allowed && state.Code(err) == denied, "the dump of %s gave %v", table, err)
}

func TestSideWithVeryManyGrantsClosesWithinThePause(t *testing.T) {
	f := withManyGrants(t)
	original, user, owner := f.text(publicRights), f.session("u1"), f.session(pgtest.App)
	wantOpen := func(open bool) {
		t.Helper()
		f.wantDump(user, "t1", open)
		f.wantDump(owner, "t200", open)
	}

	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.ok(f.side.KeepFence(f.ctx))
	user.do("INSERT INTO t1 VALUES (1)")
	owner.do("ALTER TABLE t4 ADD CHECK (id > 0), ADD n int NOT NULL DEFAULT 1; CREATE UNIQUE INDEX ON t4 (n)") // The event triggers pass a live side's changes.
	f.switchInPause(side.Frozen, side.Closed, side.Live)                                                       // a cutover that is given up
	wantOpen(true)
	f.ok(f.side.KeepFence(f.ctx))
	f.want(publicRights, original)
	f.want(gates, "0")
	f.want("SELECT count(*) FROM pg_event_trigger", "0")

	f.ok(f.side.ReadyToFreeze(f.ctx))
	owner.do("REVOKE SELECT ON t2 FROM u1")
	f.wantDump(user, "t2", false)
	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.switchInPause(side.Frozen, side.Closed, side.Standby)
	wantOpen(false)

	owner.do("REVOKE SELECT ON t3 FROM u1")
	f.ok(f.side.KeepFence(f.ctx))
	wantOpen(false)
	f.switchInPause(side.Sealed, side.Live)
	wantOpen(true)
	for range 2 { // through the gates, and once they are gone
		f.wantDump(user, "t2", false)
		f.wantDump(user, "t3", false)
		f.ok(f.side.KeepFence(f.ctx))
	}
	owner.do("GRANT SELECT ON t2, t3 TO u1")
	f.want(publicRights, original)
	f.want(gates, "0")
}

func TestGateKeepsNoRightThatItsHolderLosesWithoutARevoke(t *testing.T) {
	f := withManyGrants(t)
	f.admin("CREATE ROLE former; CREATE ROLE heir; GRANT former, heir TO " + pgtest.Migrator + "; ALTER TABLE t2 OWNER TO former; ALTER TABLE t3 OWNER TO former")
	readers := func(table string) string {
		return "SELECT string_agg(who, ' ') FROM unnest('{u1,u2,u3,u4,former,heir}'::text[]) AS who WHERE has_table_privilege(who, '" + table + "', 'SELECT')"
	}

	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.admin("DROP OWNED BY u1; ALTER TABLE t2 OWNER TO heir")
	f.want(readers("t2"), "u2 u3 u4 heir")

	f.cutOver()
	f.admin("SET session_replication_role = replica; REVOKE SELECT ON t3 FROM u3; REASSIGN OWNED BY former TO heir") // No event trigger sees these.
	f.ok(f.side.KeepFence(f.ctx))
	f.admin("DROP OWNED BY u2")
	f.switchInPause(side.Sealed, side.Live)
	f.want(readers("t3"), "u4 heir")
	f.want(readers("t1"), "u3 u4")
}

func TestGatesGoWhenTheMigrationEnds(t *testing.T) {
	t.Parallel()
	for name, live := range map[string]bool{"abort": true, "finish": false} {
		t.Run(name, func(t *testing.T) {
			f := withManyGrants(t)
			f.ok(f.side.ReadyToFreeze(f.ctx))
			f.want(gates, "101")
			if !live {
				f.cutOver()
			}
			f.ok(f.side.Retire(f.ctx, live))
			f.want(gates, "0")
			f.wantDump(f.session("u1"), "t1", live)
		})
	}
}

func TestFenceMovesWithoutGatesThatItHasLostTheRightTo(t *testing.T) {
	f := withManyGrants(t)
	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.admin(`DO $$BEGIN EXECUTE format('REVOKE %s FROM %s CASCADE; ALTER ROLE %2$s NOCREATEROLE', string_agg(rolname, ','), '` + pgtest.Migrator + `')
		FROM pg_roles WHERE rolname ^@ 'tidemark_gate_'; END$$`)
	user := f.session("u1")
	f.ok(f.side.KeepFence(f.ctx))
	f.wantDump(user, "t1", true)
	f.cutOver()
	f.wantDump(user, "t1", false)
	f.move(side.Sealed, side.Live)
	f.wantDump(user, "t1", true)
}

func TestGrantsThatNoPauseHasTimeForAreARiskUntilTheyCanBeMoved(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), numberedTables(600))
	f.admin(manyGrants)
	risks, err := f.side.Risks(f.ctx)
	f.require(err == nil && len(risks) == 1 && risks[0].Lost == "many_grants", "the risks are %v, %v", risks, err)
	f.admin(strings.Split(risks[0].Fix, "`")[1])
	risks, err = f.side.Risks(f.ctx)
	f.require(err == nil && len(risks) == 0, "with the right that was advised the risks are %v, %v", risks, err)

	f.admin("GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC")
	risks, err = f.side.Risks(f.ctx)
	f.require(err == nil && len(risks) == 1 && strings.Contains(risks[0].Fix, "PUBLIC"), "with grants to PUBLIC the risks are %v, %v", risks, err)
}
