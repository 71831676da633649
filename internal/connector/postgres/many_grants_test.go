package postgres_test

import (
	"testing"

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
