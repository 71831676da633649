package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestTablesLeaveARunningMigration(t *testing.T) {
	m := migrate(t, setup{schema: acct + `
		CREATE TABLE early (id int PRIMARY KEY); CREATE TABLE versions (id int PRIMARY KEY); CREATE TABLE notes (id int PRIMARY KEY, acct bigint REFERENCES acct);
		INSERT INTO early VALUES (1); INSERT INTO versions VALUES (1)`})
	m.cli.Refused("foreign key", "leave", "notes")
	m.cli.Must("leave", "early")
	m.wantDocuments(0, "early", bson.M{})
	m.cutover()
	m.sql("INSERT INTO early VALUES (2)")

	m.insert("versions", bson.M{"_id": 2})
	m.cli.Must("leave", "versions")
	m.awaitOpenOnSource("INSERT INTO versions VALUES (3)")
	m.wantRows("SELECT sum(id) FROM versions", "(6)")

	// Of two tables that come and go, the one with no documents leaves as it came.
	m.sql("CREATE TABLE scratch (id int PRIMARY KEY); CREATE TABLE used (id int PRIMARY KEY)")
	clitest.Eventually(t, "the tables to join", func() bool { return len(m.cli.Status().Tables) == 4 })
	m.cli.Ready()
	m.insert("used", bson.M{"_id": 1})
	m.sql("DROP TABLE scratch, used")
	m.awaitHalt("used")
	m.cli.Refused("tidemark leave used", "recopy", "used")
	m.cli.Must("leave", "used")
	m.rollback()
	m.cli.Must("verify", "--full")

	m.cli.Must("abort")
	m.insert("used", bson.M{"_id": 2})
	m.wantDocuments(2, "used", bson.M{})
	m.wantDocuments(2, "versions", bson.M{})
}
