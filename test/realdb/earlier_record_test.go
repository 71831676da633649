package realdb

import (
	"net/http"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestRecordOfAnEarlierMigrationNamesTheSideThatIsLive(t *testing.T) {
	finishWithAnEarlierRecord(t, "127.0.0.1", func(*migration) {})
}

const lacksLogins = "whose logins the control nodes' record lacks"

func TestRecordEndsALaterMigrationThatHasAnotherLogin(t *testing.T) {
	finishWithAnEarlierRecord(t, "localhost", func(m *migration) {
		m.awaitBlocker(lacksLogins)
		m.cli.Refused(lacksLogins, "finish")
		right := m.sourceURL
		m.sourceURL = m.withPassword(right, "mistyped")
		m.cli.Refused("open the source of migration", "passwords", "-f", m.file())
		m.sourceURL = right
		m.cli.Must("passwords", "-f", m.file())
	})
}

func TestRecordOfAFinishedWaveAbortsALaterOneThatHasOtherLogins(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	m.moveWave("customers", appUsers)
	putBack := m.keepControlDisks()
	m.sourceURL, m.targetURL = strings.Replace(m.sourceURL, "127.0.0.1", "localhost", 1), strings.Replace(m.targetURL, "127.0.0.1", "localhost", 1)
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cli.Ready()
	m.cutover()
	// What the application has put beside the deposits hides none of them.
	m.did(m.app.Collection("_tidemark.plans").InsertMany(t.Context(), bson.A{
		bson.M{"_id": "list", "sealed": bson.A{[]byte("x")}}, bson.M{"_id": "subtype", "sealed": bson.Binary{Subtype: 0x80}}, bson.M{"_id": "forged", "sealed": []byte("x")},
	}))
	m.rollback()
	putBack()
	m.awaitBlocker(lacksLogins)
	m.cli.Must("passwords", "-f", m.waveFile("acct", appUsers))
	m.awaitBlocker("by which the source is live")
	m.cli.Must("abort")
	m.wantRows("SELECT count(*) FROM pg_replication_slots", "(0)")
	m.sql("UPDATE acct SET bal = 7 WHERE id = 1")
	m.awaitReply(`"bal":7`, getAccount)
	m.awaitReply(fromTarget, getCustomer)
}

// finishWithAnEarlierRecord has the later migration reach PostgreSQL under a host's name.
func finishWithAnEarlierRecord(t *testing.T, host string, afterRestore func(*migration)) {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepControlDisks()
	m.cli.Must("abort")
	m.sourceURL = strings.Replace(m.sourceURL, "127.0.0.1", host, 1)
	m.start()
	m.cli.Ready()
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 7})
	putBack()
	afterRestore(m)
	m.awaitBlocker("by which the target is live")
	if live := m.cli.Status().Live; live != side.Target {
		t.Errorf("the status has the %s as live", live)
	}
	m.awaitHistory("which the record had missed")
	for _, event := range m.cli.Status().History {
		if strings.Contains(event.Text, "by which the source is live") {
			t.Errorf("for a moment the record had the source as live: %s", event.Text)
		}
	}
	clitest.Eventually(t, "the route", func() bool { return m.route(-1).Live == "target" })
	m.cli.Refused("", "abort")
	m.cli.Must("finish")
	m.wantSourceClosed()
	m.wantDocuments(1, "acct", bson.M{"bal": 7})
	m.awaitReply(`"bal":7`, getAccount)
	m.wantRows("SELECT count(*) FROM pg_replication_slots", "(0)")
}

func TestRecordOfAnEarlierMigrationThatWasRolledBackNamesTheSource(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	putBack := m.keepControlDisks()
	m.rollback()
	m.cli.Must("abort")
	m.start()
	m.cli.Must("abort") // the source has no fence at all
	putBack()
	m.awaitBlocker("by which the source is live")
	m.cli.Must("abort")
	m.sql("UPDATE acct SET bal = 7 WHERE id = 1")
	m.awaitReply(`"bal":7`, getAccount)
}

func TestRecordThatHasMissedChangesOfSchemaServesAndIsFinished(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		changes []string
		want    string
	}{
		"that lasted":      {[]string{"ALTER TABLE acct ADD iban text", "ALTER TABLE acct RENAME note TO memo"}, `"memo":"x"`},
		"that were undone": {[]string{"DROP INDEX by_bal"}, `"note":"x"`},
	} {
		t.Run(name, func(t *testing.T) {
			m := migrate(t, setup{schema: acct})
			m.cutover()
			putBack := m.keepControlDisks()
			for _, change := range append([]string{"CREATE INDEX by_bal ON acct (bal)"}, c.changes...) {
				m.followed(func() { m.asAdmin(change) })
			}
			served := func() bool {
				return strings.Contains(m.ask(http.MethodPost, "/v1/txn", `{"ops": [{"op": "add", "table": "acct", "key": [1], "values": {"bal": 1}}]}`), c.want)
			}
			clitest.Eventually(t, "the gateway to have the last plan", served)
			putBack()
			m.awaitBlocker("older than the databases")
			clitest.Eventually(t, "the gateway to serve", served)
			m.cli.Refused("older than the databases", "recopy")
			m.finishOnceFollowed()
			clitest.Eventually(t, "the gateway to serve after the end", served)
		})
	}
}
