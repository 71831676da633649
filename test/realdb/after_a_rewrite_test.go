package realdb

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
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

// The comparison before the copy takes about ten seconds, and the plan is revised at each look.
func TestRecopyGetsPastItsComparisonWhilePartitionsKeepComing(t *testing.T) {
	m := migrate(t, setup{schema: onePartition + mixedCaseKeys, file: "max_slowdown: off\n"})
	m.cli.Must("throttle", "--max-rate", "4MB")
	m.cli.Must("recopy", "acct")
	stop := m.repeat(func(ctx context.Context, n int) error {
		err := m.pg.Exec(ctx, pgtest.App, fmt.Sprintf("CREATE TABLE pay_%[1]d PARTITION OF pay FOR VALUES FROM (%[1]d00) TO (%[1]d99)", n+1))
		return errors.Join(err, retry.Sleep(ctx, time.Second))
	})
	clitest.Eventually(t, "the copy to begin", func() bool { return m.cli.Status().Phase != api.Copying || m.count("acct", bson.M{}) < 1000 })
	stop()
	m.unthrottle()
	m.awaitSchema()
	m.wantDocuments(1000, "acct", bson.M{})
}

func TestVolatileDefaultBesideAWideningIsNotGuessed(t *testing.T) {
	m := migrate(t, setup{schema: acct + "ALTER TABLE acct ADD a int, ADD b int"})
	m.cutover()
	m.sql("ALTER TABLE acct ADD token uuid; ALTER TABLE acct ALTER token SET DEFAULT gen_random_uuid(), ALTER a TYPE bigint")
	m.wantSettled()
	m.sql("ALTER TABLE acct ADD beta bool NOT NULL DEFAULT random() < .1, ALTER b TYPE bigint")
	m.awaitHalt("acct")
	m.wantDocuments(0, "acct", bson.M{"beta": false})
}
