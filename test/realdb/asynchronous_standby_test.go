package realdb

import (
	"strconv"
	"strings"
	"syscall"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// withHeir returns a migration that is ready, and an asynchronous standby that has its slot.
func withHeir(t *testing.T) (*migration, *pgtest.Server) {
	m := prepare(t, setup{schema: acct})
	primary, standby := m.pg, m.pg.NewStandby(t, "standby", "hot_standby_feedback = on", "sync_replication_slots = on", "cluster_name = standby")
	m.asAdmin("ALTER SYSTEM SET synchronized_standby_slots = standby", "ALTER SYSTEM SET wal_sender_timeout = 0", "SELECT pg_reload_conf()")
	m.sourceURL = bothHosts(pgtest.Migrator, primary, standby) + "&tidemark_standbys=none"
	m.start()
	m.cli.Ready()
	m.pg = standby
	m.awaitTrue("count(*) = 1 FROM pg_replication_slots WHERE synced AND NOT temporary")
	m.pg = primary
	return m, standby
}

// failOverWithout promotes the standby, which gets nothing of what the primary does during lost.
func (m *migration) failOverWithout(standby *pgtest.Server, lost func()) {
	m.Helper()
	sender, err := strconv.Atoi(strings.Trim(m.text("SELECT active_pid FROM pg_replication_slots WHERE slot_name = 'standby'"), "()"))
	m.ok(err)
	m.ok(syscall.Kill(sender, syscall.SIGSTOP))
	func() {
		defer func() { m.ok(syscall.Kill(sender, syscall.SIGCONT)) }()
		lost()
		standby.Stop()
	}()
	m.pg.Kill()
	m.pg = standby
	m.ok(standby.Start(m.Context()))
	m.ok(standby.Promote(m.Context()))
}

func TestSchemaChangeThatAFailoverUndoesIsNotFollowed(t *testing.T) {
	m, standby := withHeir(t)
	m.failOverWithout(standby, func() {
		m.sql("ALTER TABLE acct DROP note")
		waits := "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE query_start > '" + strings.Trim(m.text("SELECT now()"), `()"`) +
			"' AND query ~ 'restart_lsn, .0/0.. <' AND pid <> pg_backend_pid())"
		clitest.Eventually(t, "the leader to see the change", func() bool { return m.text(waits) == "(t)" || m.count("acct", bson.M{"note": "x"}) == 0 })
		m.wantDocuments(1000, "acct", bson.M{"note": "x"})
	})
	m.cutover()
	m.wantNoCopyAgain()
	m.wantDocuments(1000, "acct", bson.M{"note": "x"})
}

func TestWayBackOutlastsAFailoverThatLosesItsBatches(t *testing.T) {
	m, standby := withHeir(t)
	m.cutover()
	m.settle()
	m.failOverWithout(standby, func() {
		const batches = "SELECT sum(batches) FROM _tidemark.cursors"
		before := m.text(batches)
		m.did(m.app.Collection("acct").UpdateMany(t.Context(), bson.M{}, bson.M{"$inc": bson.M{"bal": 1}}))
		clitest.Eventually(t, "a batch", func() bool { return m.text(batches) != before })
		m.awaitLooks(1)
	})
	m.rollback()
	m.wantNoCopyAgain()
	m.wantRows("SELECT sum(bal) FROM acct", "(1000)")
}
