package realdb

import (
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestStandbyThatIsRestoredToBeforeARenameGetsItsIndexesAgain(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id int PRIMARY KEY, iban text UNIQUE, city text); CREATE INDEX ON acct (city); INSERT INTO acct VALUES (1, 'a', 'x')"})
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.sql("ALTER TABLE acct RENAME iban TO number; ALTER TABLE acct RENAME city TO town")
	m.awaitSchema()
	m.sql("INSERT INTO acct VALUES (2, 'b', 'y')")
	m.cli.Must("verify")
	putBack()
	clitest.Eventually(t, "a new copy", func() bool { return strings.Contains(m.cli.Must("history"), "copying it again") })
	m.cutover()
	m.wantDuplicate("acct", bson.M{"_id": 3, "number": "b"})
	if keys := m.indexKeys("acct"); !slices.Contains(keys, "town") || slices.Contains(keys, "city") {
		t.Errorf("the indexes are %q", keys)
	}
}
