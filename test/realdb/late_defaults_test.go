package realdb

import (
	"context"
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestUniqueIndexAfterTheCutoverSeesOmittedDefaults(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE pay (id int PRIMARY KEY, idem text NOT NULL, deleted bool NOT NULL DEFAULT false)"})
	m.cutover()
	m.insert("pay", bson.M{"_id": 1, "idem": "a"})
	m.awaitTrue("count(*) = 1 FROM pay")
	m.asAdmin("CREATE UNIQUE INDEX pay_once ON pay (idem) WHERE NOT deleted")
	m.awaitSchema()
	m.awaitUniqueIndex("pay")
	m.wantDuplicate("pay", bson.M{"_id": 2, "idem": "a", "deleted": false})
	m.wantInvalid("deleted")(m.app.Collection("pay").InsertOne(t.Context(), bson.M{"_id": 3, "idem": "a"}))
	m.rollback()
	m.wantRows("SELECT * FROM pay", "(1,a,f)")
}

func TestRowsReplayedBesideANewColumnAndAWideningGetTheOldRowsValue(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id int PRIMARY KEY, n int); INSERT INTO acct SELECT g, 1 FROM generate_series(1, 9000) g"})
	m.cutover()
	stop := m.repeat(func(ctx context.Context, n int) error {
		_, err := m.app.Collection("acct").InsertOne(ctx, bson.M{"_id": 10_000 + n, "n": 1})
		return err
	})
	for _, ddl := range []string{"ADD a timestamptz DEFAULT now(); ALTER TABLE acct ALTER n TYPE bigint", "ADD b timestamptz DEFAULT now(); ALTER TABLE acct ALTER id TYPE bigint"} {
		m.followed(func() { m.asAdmin("ALTER TABLE acct " + ddl) })
	}
	m.awaitTrue(fmt.Sprintf("count(*) = %d FROM acct", 9000+stop()))
	m.wantRows("SELECT count(DISTINCT a), count(DISTINCT b) FROM acct", "(1,1)")
	m.cli.Must("verify", "--full")
}
