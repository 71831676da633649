package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestColumnAddedWhileReplayReadsTheRulesHoldsReplay(t *testing.T) {
	f := parallel(t, "CREATE TABLE acct (id int PRIMARY KEY); INSERT INTO acct VALUES (1)")
	f.cutOver()
	f.admin(`
		ALTER FUNCTION _tidemark.rules_version RENAME TO undelayed;
		CREATE FUNCTION _tidemark.rules_version(roots oid[]) RETURNS bigint LANGUAGE plpgsql AS $$
		BEGIN PERFORM pg_advisory_xact_lock_shared(7); RETURN _tidemark.undelayed(roots); END $$`)
	owner := f.session(pgtest.Admin).do("SELECT pg_advisory_lock(7)")
	applied, row := make(chan error, 1), f.put("acct", 2)
	go func() { applied <- f.apply(row) }()
	f.await("EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory')")
	owner.do("ALTER TABLE acct ADD tier int DEFAULT 3; ALTER TABLE acct ALTER tier DROP DEFAULT").do("SELECT pg_advisory_unlock(7)")
	err := <-applied
	f.want("SELECT count(*) FROM acct WHERE tier IS NULL", "0")
	f.fails(err, catalog.ErrChanged)
}

func TestReplayWritesNoRowWithoutANewColumn(t *testing.T) {
	for _, rewrite := range []string{"ALTER TABLE acct ALTER unplanned TYPE bigint", "VACUUM FULL acct"} {
		t.Run(rewrite, func(t *testing.T) {
			f := parallel(t, "CREATE TABLE acct (id int PRIMARY KEY)")
			f.cutOver()
			f.ok(f.apply(f.put("acct", 1)))
			f.admin("ALTER TABLE acct ADD unplanned int, ADD tier int DEFAULT 3; ALTER TABLE acct ALTER tier DROP DEFAULT")
			f.admin(rewrite)
			f.fails(f.apply(f.put("acct", 2)), catalog.ErrChanged)
			f.replan()
			f.ok(f.apply(f.put("acct", 2, nil, 3)))
		})
	}
}
