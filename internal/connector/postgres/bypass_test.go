package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestOwnerWhoDisablesTheTriggersAndGrantsInsertsNothing(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, acct+pay)
		before := f.text("SELECT count(*) FROM pay")
		f.cutOver()
		f.exec("CREATE TABLE pay_new PARTITION OF pay FOR VALUES FROM (70) TO (80)")
		f.keepUntil("SELECT count(*) = 0 FROM _tidemark.unbarred")
		app := f.session(pgtest.App).do(`GRANT ALL ON ALL TABLES IN SCHEMA public TO payments;
			ALTER TABLE acct DISABLE TRIGGER USER; ALTER TABLE pay DISABLE TRIGGER USER; ALTER TABLE pay_new DISABLE TRIGGER USER`)
		app.fenced("INSERT INTO acct VALUES (0)", "INSERT INTO pay VALUES (77)", "INSERT INTO pay_new VALUES (77)")
		_, err := app.conn.PgConn().CopyFrom(f.ctx, strings.NewReader("0\n"), "COPY acct (id) FROM STDIN")
		f.require(err != nil, "a closed table was loaded")
		f.want("SELECT count(*) FROM acct", "1000")
		f.want("SELECT count(*) FROM pay", before)

		app.do("CREATE TABLE twin (LIKE acct INCLUDING ALL)").do("INSERT INTO twin VALUES (1)").do("ALTER TABLE acct ALTER bal TYPE bigint USING bal + 0")
		f.admin("INSERT INTO acct VALUES (-1)")
		f.ok(f.apply(f.put("acct", -2, 0, "replayed")))
		f.move(side.Sealed, side.Live)
		app.do("INSERT INTO acct VALUES (0); INSERT INTO pay VALUES (77)")
		f.cutOver()
		f.keepUntil("SELECT count(*) = 0 FROM _tidemark.unbarred")
		f.want("SELECT count(*) FROM pg_constraint WHERE conrelid = 'acct'::regclass AND contype = 'c'", "1")
		f.move(side.Sealed, side.Live)
		f.ok(f.side.Retire(f.ctx, true))
		f.want("SELECT count(*) FROM pg_constraint WHERE conname ^@ 'tidemark'", "0")
	})
}

// keepUntil looks after the fence as the leader does, until a condition holds.
func (f *fixture) keepUntil(condition string) {
	f.Helper()
	f.eventually(func() bool { f.ok(f.side.KeepFence(f.ctx)); return f.text(condition) == "true" })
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
