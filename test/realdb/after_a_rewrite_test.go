package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestCopyAfterARewriteKeepsNoRowThatTheApplicationDeleted(t *testing.T) {
	m := migrate(t, setup{schema: acct + "ALTER TABLE acct ADD tier int DEFAULT 1"})
	for i, rewrite := range []string{"VACUUM FULL acct", "ALTER TABLE acct ADD luck float8 DEFAULT random()", "ALTER TABLE acct ALTER note TYPE varchar(9) USING upper(note)"} {
		m.killWorkers()
		m.sql("DELETE FROM acct WHERE id IN (SELECT id FROM acct LIMIT 100)")
		m.sql(rewrite)
		clitest.Eventually(t, "a new copy", func() bool { return m.cli.Status().Phase == api.Copying })
		m.startWorkers()
		m.awaitSchema()
		m.wantDocuments(int64(900-100*i), "acct", bson.M{})
		if kept := m.kept(); len(kept) > 0 {
			t.Fatalf("after %s, %d deleted rows are kept", rewrite, len(kept))
		}
	}
}

func TestKeysThatAreConvertedBesideAWideningLeaveNoOldDocument(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE users (email text PRIMARY KEY, a int, b int); INSERT INTO users VALUES ('Ann', 1, 1)"})
	for _, c := range []struct{ change, key string }{
		{"TYPE varchar(200) USING lower(email), ALTER a TYPE bigint", "ann"},
		{"TYPE varchar(200) USING upper(email), ALTER b TYPE bigint", "ANN"},
	} {
		m.sql("ALTER TABLE users ALTER email " + c.change)
		m.awaitDocuments(1, "users", bson.M{"_id": c.key})
		m.cli.Must("verify")
		m.wantDocuments(1, "users", bson.M{})
	}
}

func TestTableThatIsMadeAgainGetsAShardKeyOfItsOwn(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE users (id bigint PRIMARY KEY)", mongo: mongotest.Options{Shards: 1}})
	m.sql("DROP TABLE users")
	m.awaitHalt("users")
	m.cli.Must("recopy", "users")
	m.sql("CREATE TABLE users (id bigint PRIMARY KEY, email text UNIQUE); INSERT INTO users VALUES (1, 'a')")
	m.awaitSchema()
	m.wantDocuments(1, "users", bson.M{})
}
