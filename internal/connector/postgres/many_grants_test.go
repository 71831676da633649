package postgres_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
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

func TestSideWithVeryManyGrantsClosesWithinThePause(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), "DO $$BEGIN FOR i IN 1..200 LOOP EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY)', i); END LOOP; END$$")
	f.admin(`DO $$BEGIN EXECUTE string_agg('CREATE USER u' || i, ';') || '; GRANT SELECT, INSERT ON ALL TABLES IN SCHEMA public TO ' || string_agg('u' || i, ',')
		FROM generate_series(1, 1500) AS i; END$$`)
	f.move(side.Frozen)
	pause, cancel := context.WithTimeout(f.ctx, 2500*time.Millisecond)
	defer cancel()
	_, err := f.side.MoveFence(pause, 0, side.Fence{Attempt: f.attempt, Step: side.Closed})
	knownbug.Expect(t, "each grant is revoked within the pause", "deadline exceeded", err)
}
