package realdb

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// keepMovingChunks does by hand what the balancer does, since it would leave so little data alone.
func (m *migration) keepMovingChunks(collections ...string) (stop func() (moved int)) {
	moved := 0
	stopMoving := m.repeat(func(ctx context.Context, n int) error {
		// A move may fail, as the balancer's may, when it meets a transaction or a failover.
		err := m.mongo.Admin.Database("admin").RunCommand(ctx, bson.D{
			{Key: "moveChunk", Value: m.target.Name + "." + collections[n%len(collections)]}, {Key: "find", Value: bson.M{"_id": int64(1)}},
			{Key: "to", Value: m.mongo.Sets[n/len(collections)%2].Name}, {Key: "_waitForDelete", Value: true},
		}).Err()
		if err == nil {
			moved++
		}
		time.Sleep(300 * time.Millisecond)
		return nil
	})
	return func() int {
		stopMoving()
		return moved
	}
}

func TestShardedTargetWithMovingChunksAndAFailover(t *testing.T) {
	m := prepare(t, setup{busy: true, schema: wideAcct, file: slowRate, mongo: mongotest.Options{
		Shards: 2, Members: 3, Args: []string{"--setParameter", "orphanCleanupDelaySecs=0"},
	}})
	b := m.openBank(m.pg.URL(pgtest.App))
	m.start()
	for _, collection := range []string{"acct", "accounts", "transfers"} {
		var stats struct{ Shards bson.M }
		m.ok(m.admin.RunCommand(t.Context(), bson.M{"collStats": collection}).Decode(&stats))
		if len(stats.Shards) != 2 {
			t.Fatalf("%s starts on %d shards", collection, len(stats.Shards))
		}
	}
	stopMoving, stopWatching := m.keepMovingChunks("acct", "accounts"), b.watchTotal()
	m.awaitCopying()
	heal := killingMongoPrimary(m)
	time.Sleep(4 * time.Second)
	m.unthrottle()
	heal()
	b.switchTo("target")
	steppingDown(m)
	b.awaitTransfers("target")
	b.switchTo("source")
	stopWatching()
	if moved := stopMoving(); moved < 3 {
		t.Errorf("only %d chunks moved", moved)
	}
	m.cli.Must("verify", "--full")
	b.audit()
	m.wantDocuments(1000, "acct", bson.M{})
}

func TestPostgresCrashesAtEveryStage(t *testing.T) {
	onEachVersion(t, func(t *testing.T, postgres pgtest.Options) {
		m := prepare(t, setup{busy: true, postgres: postgres, schema: wideAcct, file: slowRate})
		b := m.openBank(m.pg.URL(pgtest.App))
		m.start()
		m.awaitCopying()
		crashingPostgres(m)()
		b.awaitTransfers("source")
		m.unthrottle()
		m.cli.Ready()
		m.pg.Stop()
		m.ok(m.pg.Start(t.Context()))
		b.switchTo("target")
		heal := crashingPostgres(m)
		b.awaitTransfers("target")
		heal()
		m.wantSourceClosed()
		b.switchTo("source")
		b.audit()
		m.proveByTheWayBack()
	})
}

// bothHosts names a primary and its standby in one URL, which finds whichever takes writes.
func bothHosts(user string, primary, standby *pgtest.Server) string {
	return strings.Replace(primary.URL(user), "/"+pgtest.Database, fmt.Sprintf(",127.0.0.1:%d/%s", standby.Port, pgtest.Database), 1) +
		"&target_session_attrs=read-write"
}

func TestPromotionWithAFailoverSlotCopiesNothingAgain(t *testing.T) {
	t.Parallel()
	for _, live := range []string{"source", "target"} {
		t.Run(live+" live", func(t *testing.T) {
			m := prepare(t, setup{busy: true})
			standby := m.pg.NewStandby(t, "standby", "hot_standby_feedback = on", "sync_replication_slots = on", "cluster_name = standby")
			m.asAdmin("ALTER SYSTEM SET synchronized_standby_slots = standby", "ALTER SYSTEM SET synchronous_standby_names = standby", "SELECT pg_reload_conf()")
			m.sourceURL = bothHosts(pgtest.Migrator, m.pg, standby)
			b := m.openBank(bothHosts(pgtest.App, m.pg, standby))
			m.start()
			if m.cli.Ready(); live == "target" {
				b.switchTo("target")
			}
			primary := m.pg
			m.pg = standby
			m.awaitTrue("count(*) = 1 FROM pg_replication_slots WHERE synced AND NOT temporary")
			primary.Kill()
			m.ok(standby.Promote(t.Context()))
			if b.awaitTransfers(live); live == "source" {
				b.switchTo("target")
			}
			b.switchTo("source")
			for _, event := range m.cli.Status().History {
				if strings.Contains(event.Text, "again") {
					t.Errorf("after the promotion: %s", event.Text)
				}
			}
			b.audit()
		})
	}
}

func TestPromotionThatLosesCommitsHaltsUntilARecopy(t *testing.T) {
	onEachVersion(t, func(t *testing.T, postgres pgtest.Options) {
		m := prepare(t, setup{postgres: postgres, schema: acct})
		standby := m.pg.NewStandby(t, "standby")
		m.sourceURL = bothHosts(pgtest.Migrator, m.pg, standby)
		m.start()
		m.cli.Ready()
		standby.Stop()
		m.sql("INSERT INTO acct VALUES (5000)")
		m.awaitDocuments(1, "acct", bson.M{"_id": 5000})
		m.pg.Kill()
		m.pg = standby
		m.ok(standby.Start(t.Context()))
		m.ok(standby.Promote(t.Context()))
		m.sql("UPDATE acct SET bal = 1")
		m.awaitBlocker("recopy")
		m.cli.Refused("recopy", "cutover")
		m.recopyAsItIs()
		m.prove()
	})
}

func TestChunksComeFromAStandby(t *testing.T) {
	m := prepare(t, setup{schema: wideAcct, file: slowRate})
	standby := m.pg.NewStandby(t, "standby", "recovery_min_apply_delay = 200ms", "log_statement = all")
	m.sourceURL += fmt.Sprint("&tidemark_standbys=127.0.0.1:", standby.Port)
	stop := m.keepWriting("UPDATE acct SET bal = # WHERE id = # * 7 % 1000", "UPDATE acct SET id = -id WHERE abs(id) = # * 13 % 1000 AND # % 8 = 0")
	m.start()
	m.awaitCopying()
	if !strings.Contains(standby.Log(), `"acct"`) {
		t.Fatal("the standby was not scanned")
	}
	time.Sleep(time.Second)
	standby.Kill()
	m.unthrottle()
	m.cli.Ready()
	stop()
	m.prove()
}
