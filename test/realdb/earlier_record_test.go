package realdb

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestRecordOfAnEarlierMigrationNamesTheSideThatIsLive(t *testing.T) {
	finishWithAnEarlierRecord(t, "127.0.0.1").wantRows("SELECT count(*) FROM pg_replication_slots", "(0)")
}

func TestRecordEndsALaterMigrationThatHasAnotherLogin(t *testing.T) {
	var verdict error
	if finishWithAnEarlierRecord(t, "localhost").text("SELECT count(*) FROM pg_replication_slots") != "(0)" {
		verdict = errors.New("its slot is left")
	}
	knownbug.Expect(t, "a record cannot end a later migration whose URL it lacks", "slot is left", verdict)
}

// finishWithAnEarlierRecord has the later migration reach PostgreSQL under a host's name.
func finishWithAnEarlierRecord(t *testing.T, host string) *migration {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepControlDisks()
	m.cli.Must("abort")
	m.sourceURL = strings.Replace(m.sourceURL, "127.0.0.1", host, 1)
	m.start()
	m.cli.Ready()
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 7})
	putBack()
	m.awaitBlocker("by which the target is live")
	if live := m.cli.Status().Live; live != side.Target {
		t.Errorf("the status has the %s as live", live)
	}
	clitest.Eventually(t, "the route", func() bool { return m.route(-1).Live == "target" })
	m.cli.Refused("", "abort")
	m.cli.Must("finish")
	m.wantSourceClosed()
	m.wantDocuments(1, "acct", bson.M{"bal": 7})
	m.awaitReply(`"bal":7`, getAccount)
	return m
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
