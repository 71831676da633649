package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// Whatever LIKE copies would tie the new table to Tidemark's schema, and keep the old one from becoming its partition.
func TestTableThatIsMadeLikeAMigratedOneHasNothingOfTidemarks(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.cutOver()
	f.ok(f.side.KeepFence(f.ctx))
	f.move(side.Sealed, side.Live)
	f.exec("CREATE TABLE history (LIKE acct INCLUDING DEFAULTS INCLUDING CONSTRAINTS) PARTITION BY RANGE (id)")
	f.want("SELECT count(*) FROM pg_constraint WHERE conrelid = 'history'::regclass AND contype = 'c'", "0")
	f.session(pgtest.App).do("BEGIN; ALTER TABLE history ATTACH PARTITION acct DEFAULT; ROLLBACK")
}

func TestSubscriptionThatIsEnabledLateWaitsForARollback(t *testing.T) {
	for i, write := range []string{"INSERT INTO acct VALUES (0, 0)", "UPDATE acct SET bal = 1 WHERE id = 1", "DELETE FROM acct WHERE id = 1", "TRUNCATE acct"} {
		t.Run(strings.Fields(write)[0], func(t *testing.T) {
			t.Parallel()
			const sum, untouched = "SELECT count(*) || ' ' || coalesce(sum(bal), 0) FROM acct", "1000 0"
			f := prepared(t, ownDatabase(t, "wal_retrieve_retry_interval = 100ms"), acct)
			publisher := *f
			publisher.database = newDatabase(t, f.server)
			publisher.exec(acct)
			publisher.admin("CREATE PUBLICATION feed FOR TABLE acct")
			publisher.admin("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
			if i%2 == 0 {
				f.cutOver()
			} else {
				f.move(side.Frozen)
			}
			f.admin(fmt.Sprintf("CREATE SUBSCRIPTION feed CONNECTION '%s' PUBLICATION feed WITH (create_slot = false, copy_data = false, run_as_owner = true)", publisher.url(pgtest.Admin)))
			publisher.exec(write)
			f.await("SELECT apply_error_count > 0 OR (" + sum + ") <> '" + untouched + "' FROM pg_stat_subscription_stats")
			f.want(sum, untouched)
			f.move(side.Sealed, side.Live)
			f.await("(" + sum + ") = '" + publisher.text(sum) + "'")
		})
	}
}
