package realdb

import (
	"net/url"
	"os"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestAnOrphansKeyStaysOutOfTheLogsAndTheHistory(t *testing.T) {
	const key = "alice@example.com"
	m := migrate(t, setup{schema: acct + "CREATE TABLE owner (email text PRIMARY KEY, acct bigint REFERENCES acct)"})
	m.cutover()
	m.cli.Ready()
	m.insert("owner", bson.M{"_id": key, "acct": 5000})
	m.cli.Refused(key, "rollback")
	m.awaitBlocker(key)
	written := ""
	clitest.Eventually(t, "a log to tell of the orphan", func() bool {
		written = ""
		for _, n := range m.cli.Nodes {
			log, err := os.ReadFile(n.LogFile())
			m.ok(err)
			written += string(log)
		}
		return strings.Contains(written, "breaks the foreign key")
	})
	for line := range strings.Lines(written + m.cli.Must("history")) {
		if strings.Contains(line, key) {
			t.Errorf("the key is in: %s", line)
		}
	}
}

func (m *migration) withPassword(address, password string) string {
	parsed, err := url.Parse(address)
	m.ok(err)
	parsed.User = url.UserPassword(parsed.User.Username(), password)
	return parsed.String()
}

// rotatePasswords changes those of Tidemark's users, in the databases and the file, and ends the logins made with the old ones.
func (m *migration) rotatePasswords(password string) {
	m.Helper()
	m.asAdmin("ALTER ROLE " + pgtest.Migrator + " PASSWORD '" + password + "'")
	m.ok(m.admin.RunCommand(m.Context(), bson.D{{Key: "updateUser", Value: mongotest.Migrator}, {Key: "pwd", Value: password}}).Err())
	m.sourceURL, m.targetURL = m.withPassword(m.sourceURL, password), m.withPassword(m.targetURL, password)
	for _, n := range m.cli.Nodes {
		m.ok(n.Kill())
		m.ok(n.Start())
	}
	clitest.Eventually(m, "a leader", func() bool { _, code := m.cli.Run("status"); return code == 0 })
}

// awaitReply sends an op through the gateway until the reply has these words.
func (m *migration) awaitReply(words, op string) {
	m.Helper()
	clitest.Eventually(m, words+" from the gateway", func() bool { return strings.Contains(m.transact(op), words) })
}

const getAccount = `{"op": "get", "table": "acct", "key": [1]}`

func TestAMigrationGoesOnWithNewPasswords(t *testing.T) {
	m := migrate(t, setup{schema: acct, up: []string{"--control-nodes", "1"}})
	m.cutover()
	m.rotatePasswords("second-secret")
	m.set("acct", 1, bson.M{"bal": 7})

	right := m.targetURL
	m.targetURL = m.withPassword(right, "mistyped")
	m.cli.Refused("open the target with its new password", "passwords", "-f", m.file())
	m.targetURL = strings.Replace(right, "/"+m.target.Name, "/other", 1)
	m.cli.Refused("only the password", "passwords", "-f", m.file())
	m.targetURL, m.sourceURL = right, m.sourceURL+"&tidemark_standbys=none"
	m.cli.Must("passwords", "-f", m.file())
	m.rollback()
	m.wantRows("SELECT bal FROM acct WHERE id = 1", "(7)")

	m.cutover()
	m.cli.Must("finish")
	m.rotatePasswords("third-secret")
	m.cli.Must("passwords", "-f", m.file())
	m.awaitReply(`"bal":7`, getAccount)
	log, err := os.ReadFile(m.cli.Role(node.Control)[0].LogFile())
	if m.ok(err); strings.Contains(string(log)+m.cli.Must("history"), "-secret") {
		t.Error("a password is in the log or the history")
	}
}
