package postgres_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestChangeOfOneTableIsFollowedWhileAnothersNewPartitionIsLoaded(t *testing.T) {
	f := parallel(t, "CREATE TABLE pay (id int PRIMARY KEY); CREATE TABLE log (id int PRIMARY KEY) PARTITION BY RANGE (id)")
	f.admin("CREATE TABLE log1 PARTITION OF log FOR VALUES FROM (0) TO (10); ALTER TABLE log1 OWNER TO " + pgtest.Migrator)
	load := f.session(pgtest.Admin).do("BEGIN; INSERT INTO log VALUES (1)")
	ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
	defer cancel()
	f.ok(f.side.Reshape(ctx))
	load.do("COMMIT")
	f.want("SELECT string_agg(member::text, ' ') FROM _tidemark.partitions", "log1") // so that its loss would show
	f.cutOver()
	f.want("SELECT count(*)::text FROM _tidemark.unguarded", "0")
}

// It has its guard by the rollback, so nothing else takes it for new, and a recopy passes over the log that shows its rows.
func TestLossOfAPartitionThatWasMadeOnTheClosedSideWouldShow(t *testing.T) {
	f := parallel(t, "CREATE TABLE log (id int PRIMARY KEY) PARTITION BY RANGE (id)")
	f.cutOver()
	f.admin("CREATE TABLE log1 PARTITION OF log FOR VALUES FROM (0) TO (10); ALTER TABLE log1 OWNER TO " + pgtest.Migrator)
	f.admin("CREATE TABLE unused PARTITION OF log DEFAULT; ALTER TABLE unused OWNER TO " + pgtest.Migrator)
	f.move(side.Sealed, side.Live)
	f.admin("DROP TABLE unused")
	f.want("SELECT count(*)::text FROM _tidemark.unlogged_changes", "0")
	f.exec("INSERT INTO log VALUES (1)")
	f.ok(f.side.RenewLog(f.ctx, 0))
	f.admin("DROP TABLE log1")
	f.want("SELECT count(*)::text FROM _tidemark.unlogged_changes WHERE change LIKE 'lost partition%'", "1")
}

func TestFencedPartitionedTableIsAttachedToAnother(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, `CREATE TABLE entry (id int PRIMARY KEY) PARTITION BY RANGE (id);
			CREATE TABLE next_year (LIKE entry INCLUDING ALL) PARTITION BY RANGE (id); CREATE TABLE january PARTITION OF next_year FOR VALUES FROM (0) TO (10)`)
		f.exec("ALTER TABLE entry ATTACH PARTITION next_year FOR VALUES FROM (0) TO (100); INSERT INTO entry VALUES (1)")
		f.replan()
		f.ok(f.side.Release(f.ctx, func(context.Context) error { return nil }))
		f.withoutEventTriggers().cutOver()
		f.session(pgtest.App).do("CREATE TABLE february PARTITION OF next_year DEFAULT").fenced("INSERT INTO february VALUES (11)", "TABLE january")
		f.move(side.Sealed, side.Live)
		f.ok(f.side.Retire(f.ctx, true))
		f.want(leftovers, "")
	})
}
