package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestRecopyDropsTheUniqueIndexOfADroppedColumn(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE pay (id bigint PRIMARY KEY, amount int, ref text NOT NULL UNIQUE); INSERT INTO pay VALUES (1, 1, 'a')"})
	m.cutover()
	m.sql("ALTER TABLE pay DROP ref, ALTER amount TYPE numeric")
	m.awaitHalt("pay")
	m.cli.Must("recopy", "pay")
	clitest.Eventually(t, "the index to go", func() bool { return !strings.Contains(strings.Join(m.indexKeys("pay"), " "), "unique") })
	m.insert("pay", bson.M{"_id": 2}, bson.M{"_id": 3})
	m.rollback()
	m.wantRows("SELECT count(*) FROM pay", "(3)")
}

func TestRuleThatIsReplacedByOneThatMongoDBCannotKeepStillHolds(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE person (id bigint PRIMARY KEY, email text NOT NULL UNIQUE, badge int NOT NULL UNIQUE);
		INSERT INTO person VALUES (1, 'a@x', 1)`})
	m.cutover()
	m.sql("CREATE UNIQUE INDEX person_lower ON person (lower(email)); ALTER TABLE person DROP CONSTRAINT person_email_key, DROP CONSTRAINT person_badge_key")
	takes := func(document bson.M) func() bool {
		return func() bool { _, err := m.app.Collection("person").InsertOne(t.Context(), document); return err == nil }
	}
	clitest.Eventually(t, "the rule that nothing replaces to go", takes(bson.M{"_id": 2, "email": "b@x", "badge": 1}))
	m.cli.Refused("person_lower", "finish")
	m.wantDuplicate("person", bson.M{"_id": 3, "email": "a@x", "badge": 3})

	m.sql("ALTER TABLE person ALTER badge TYPE numeric")
	m.awaitHalt("person")
	m.cli.Must("recopy", "person", "--as-stored")
	m.awaitSchema()
	m.wantDuplicate("person", bson.M{"_id": 3, "email": "a@x", "badge": 3})

	m.cli.Must("waive", "person_lower")
	clitest.Eventually(t, "the waiver to end the old rule", takes(bson.M{"_id": 3, "email": "a@x", "badge": 3}))
}
