package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func (m *migration) wantHistory(entries ...string) {
	m.Helper()
	history := m.cli.Must("history")
	for _, entry := range entries {
		if !strings.Contains(history, entry) {
			m.Fatalf("the history lacks %s:\n%s", entry, history)
		}
	}
}

func TestWaiverStaysWithItsTable(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE users (id int PRIMARY KEY, email text, nick text CONSTRAINT one_nick UNIQUE, tag text CONSTRAINT a_tag UNIQUE);
		CREATE SCHEMA eu; CREATE TABLE eu.users (id int PRIMARY KEY, email text CONSTRAINT one_email UNIQUE, nick text);
		INSERT INTO users VALUES (1, 'a', 'n', 't'); INSERT INTO eu.users VALUES (1, 'a', 'n')`})
	m.cutover()
	m.asAdmin("CREATE UNIQUE INDEX one_email ON users (lower(email))")
	m.cli.Must("waive", "one_email", "one_nick")
	m.cli.Must("waive", "a_tag")
	m.wantHistory(`the waiver of the rule "one_email" of table "users"`, `the waiver of the rule "one_nick" of table "users"`)
	m.asAdmin("DROP INDEX one_email; CREATE UNIQUE INDEX one_nick ON eu.users (nick)")
	m.awaitSchema()
	clitest.Eventually(t, "the new index, for which a live target's readiness does not wait", func() bool {
		listed, err := m.admin.RunCommand(t.Context(), bson.D{{Key: "listIndexes", Value: "eu.users"}, {Key: "includeBuildUUIDs", Value: true}}).Raw()
		return err == nil && strings.Contains(listed.String(), "one_nick") && !strings.Contains(listed.String(), "buildUUID")
	})
	m.wantDuplicate("eu.users", bson.M{"_id": 2, "email": "a"})
	m.wantDuplicate("eu.users", bson.M{"_id": 2, "nick": "n"})
	m.insert("users", bson.M{"_id": 2, "nick": "n", "tag": "t"})
}
