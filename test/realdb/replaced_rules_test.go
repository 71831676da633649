package realdb

import (
	"errors"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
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
	m := migrate(t, setup{schema: "CREATE TABLE person (id bigint PRIMARY KEY, email text NOT NULL UNIQUE); INSERT INTO person VALUES (1, 'a@x')"})
	m.cutover()
	m.sql("CREATE UNIQUE INDEX person_lower ON person (lower(email)); ALTER TABLE person DROP CONSTRAINT person_email_key")
	var verdict error
	for deadline := time.Now().Add(time.Minute); verdict == nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if _, err := m.app.Collection("person").InsertOne(t.Context(), bson.M{"_id": 2, "email": "a@x"}); err == nil {
			verdict = errors.New("the live side took a duplicate")
		}
	}
	knownbug.Expect(t, "a rule that is replaced by a stricter one that MongoDB cannot keep", "took a duplicate", verdict)
}
