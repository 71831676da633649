package postgres_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// reclosings are what a leader does with a source that was restored to before the start.
var reclosings = map[string]func(context.Context, *fixture) error{
	"while the target is live": func(ctx context.Context, f *fixture) error {
		config := f.config
		config.StandsBy = func(context.Context) (bool, error) { return true, nil }
		source, err := postgres.Open(ctx, config)
		if err != nil {
			return err
		}
		defer source.Close()
		if err := source.Prepare(ctx); err != nil {
			return err
		}
		_, err = source.MoveFence(ctx, 0, side.Fence{Attempt: 1, Step: side.Standby})
		return err
	},
	"after finish": func(ctx context.Context, f *fixture) error {
		return f.side.CloseForGood(ctx, record.Names(f.config.Tables))
	},
}

func TestRestoredSourceIsClosedThoughTheApplicationKeepsWriting(t *testing.T) {
	for name, closing := range reclosings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := unprepared(t, sharedDatabase(t), acct)
			open := f.session(pgtest.App).do("BEGIN; DELETE FROM acct WHERE id = 1")
			f.session(pgtest.App).do("BEGIN; LOCK acct IN SHARE UPDATE EXCLUSIVE MODE") // as a VACUUM does
			ctx, cancel := context.WithTimeout(f.ctx, 2*time.Minute)
			var clients sync.WaitGroup
			defer clients.Wait()
			defer cancel()
			for range 3 {
				clients.Go(func() {
					for ctx.Err() == nil {
						_ = f.run(ctx, pgtest.App, "SELECT pg_sleep(0.02); DELETE FROM acct WHERE id = 0; SELECT pg_sleep(0.4)") // It is ended or refused in the end.
					}
				})
			}
			f.ok(closing(ctx, f))
			f.require(open.try("COMMIT") != nil, "the open transaction has committed")
			f.require(f.run(f.ctx, pgtest.App, "DELETE FROM acct WHERE id = 2") != nil, "the table takes writes")
		})
	}
}

// wantClosedBehind requires that a closing stops the application before a lock is let go, and ends after it.
func (f *fixture) wantClosedBehind(letGo func(), closing func() error) {
	f.Helper()
	open := f.session(pgtest.App).do("BEGIN; DELETE FROM zone")
	done := make(chan error, 1)
	go func() { done <- closing() }()
	f.await("NOT has_table_privilege('payments', 'zone', 'INSERT')")
	f.eventually(func() bool { return open.try("SELECT") != nil })
	f.session(pgtest.App).fenced("TABLE pay", "TABLE pay_a", "DELETE FROM pay", "INSERT INTO zone VALUES (1)", "UPDATE zone SET id = 1", "DELETE FROM zone", "TRUNCATE zone")
	letGo()
	f.ok(<-done)
}

const zone = "CREATE TABLE zone (id int PRIMARY KEY);"

func TestRestoredSourceIsClosedBehindALockThatCannotBeEnded(t *testing.T) {
	for name, closing := range reclosings {
		for holder, sql := range map[string][2]string{
			"a vacuum":               {"BEGIN; LOCK pay_a IN SHARE UPDATE EXCLUSIVE MODE", "COMMIT"},
			"a prepared transaction": {"BEGIN; DELETE FROM pay; PREPARE TRANSACTION 'p'", "ROLLBACK PREPARED 'p'"},
		} {
			t.Run(name+"/"+holder, func(t *testing.T) {
				t.Parallel()
				f := unprepared(t, ownDatabase(t, "max_prepared_transactions = 1"), acct+pay+zone+"GRANT UPDATE (id) ON zone, acct TO PUBLIC")
				before := f.text(privileges)
				admin := f.session(pgtest.Admin).do(sql[0])
				f.wantClosedBehind(func() { admin.do(sql[1]) }, func() error { return closing(f.ctx, f) })
				f.want("has_table_privilege('payments', 'pay_a', 'DELETE')", "true") // so a REVOKE of it counts
				f.ok(f.run(f.ctx, pgtest.Migrator, "SELECT _tidemark.restore_privileges(); DROP SCHEMA _tidemark CASCADE"))
				f.want(privileges, before)
			})
		}
	}
}

func TestLockedNewPartitionKeepsNoRestoredTableOpen(t *testing.T) {
	f := parallel(t, acct+pay+zone)
	f.exec("CREATE TABLE pay_b PARTITION OF pay DEFAULT")
	vacuum := f.session(pgtest.Admin).do("BEGIN; LOCK pay_b IN SHARE UPDATE EXCLUSIVE MODE")
	f.wantClosedBehind(func() { vacuum.do("COMMIT") }, func() error {
		_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: 1, Step: side.Standby})
		return err
	})
}

func TestRestoredSourceTakesNoWriteBeforeALeaderReachesIt(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	backup := f.on(f.server.NewStandby(t, "backup"))
	backup.server.Stop()
	f.cutOver()
	f.server.Stop()
	f.ok(backup.server.Start(f.ctx))
	f.ok(backup.server.Promote(f.ctx))
	app := backup.session(pgtest.App)
	app.refused(unconfirmed, "INSERT INTO acct VALUES (0)")
	app.refused(unconfirmed, "TABLE acct")
}
