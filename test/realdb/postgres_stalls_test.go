package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

func TestLosingTheStandbyThatDecodesCostsNoCopy(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	standby := m.pg.NewStandby(t, "standby", "log_replication_commands = on")
	m.sourceURL += fmt.Sprint("&tidemark_standbys=127.0.0.1:", standby.Port)
	awaitDecoding := func(times int) {
		clitest.Eventually(t, "the standby to decode", func() bool { return strings.Count(standby.Log(), "command: START_REPLICATION") >= times })
	}
	stop := m.keepWriting("INSERT INTO acct VALUES (1001 + #, 0, 'new')", "UPDATE acct SET bal = bal + 1 WHERE id = # % 10 + 1")
	m.start()
	m.cli.Ready()
	awaitDecoding(1)
	standby.Kill()
	m.sql("UPDATE acct SET note = 'without' WHERE id = 500")
	m.awaitDocuments(1, "acct", bson.M{"note": "without"})
	m.ok(standby.Start(t.Context()))
	awaitDecoding(2)
	stop()
	m.wantNoCopyAgain()
	m.prove()
}

func TestDroppedPublicationHaltsUntilRecopy(t *testing.T) {
	oldest := prereq.Postgres15(t)
	m := migrate(t, setup{schema: acct, postgres: pgtest.Options{BinDir: oldest}})
	m.asAdmin("DROP PUBLICATION tidemark; UPDATE acct SET bal = 7")
	m.awaitBlocker("publication tidemark was dropped")
	if phase := m.cli.Status().Phase; phase != api.Halted {
		t.Fatalf("the phase is %s", phase)
	}
	m.cli.Refused("recopy", "cutover")
	m.cli.Must("recopy")
	m.awaitDocuments(1000, "acct", bson.M{"bal": 7})
	m.prove()
}

func TestStartThatWaitsForATransactionSaysSo(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	open := m.pg.Connect(t, pgtest.App)
	m.did(open.Exec(t.Context(), "BEGIN; UPDATE acct SET bal = 1 WHERE id = 1"))
	file, started := m.file(), make(chan int, 1)
	go func() { _, code := m.cli.Run("start", "-f", file); started <- code }()
	m.awaitBlocker("open transactions")
	if output, _ := m.cli.Run("check", "-f", file); !strings.Contains(output, fmt.Sprint("session ", open.PgConn().PID())) {
		t.Errorf("check does not name the session: %s", output)
	}
	m.did(open.Exec(t.Context(), "COMMIT"))
	if code := <-started; code != 0 {
		t.Fatalf("start exited with %d", code)
	}
	m.awaitDocuments(1, "acct", bson.M{"bal": 1})
}

func TestWayBackThatWaitsForALockNamesItsTable(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	holder := m.pg.Connect(t, pgtest.Admin)
	m.did(holder.Exec(t.Context(), "BEGIN; LOCK acct IN SHARE MODE"))
	m.set("acct", 1, bson.M{"bal": 5})
	m.awaitBlocker("has made no progress")
	for range 10 {
		if said := strings.Join(m.cli.Status().Blockers, "\n"); !strings.Contains(said, `table "acct"`) || !strings.Contains(said, "open transaction") {
			t.Fatalf("the status says %s", said)
		}
	}
	m.did(holder.Exec(t.Context(), "COMMIT"))
	m.awaitTrue("bal = 5 FROM acct WHERE id = 1")
	m.rollback()
}
