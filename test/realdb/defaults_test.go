package realdb

import (
	"context"
	"fmt"
	"maps"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestOmittedFieldTakesItsConstantDefault(t *testing.T) {
	const values = "SELECT to_jsonb(acct) - 'id' - 'at' - 'live' AS row FROM acct WHERE id = "
	m := migrate(t, setup{schema: `
		CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE DOMAIN price AS numeric(5, 2) DEFAULT 0;
		CREATE TABLE acct (id int PRIMARY KEY, n bigint NOT NULL DEFAULT 0, fee numeric(5, 2) NOT NULL DEFAULT 0, p price, f float4 DEFAULT 0,
			s varchar(9) NOT NULL DEFAULT 'it''s', blank text DEFAULT '', c char(3) DEFAULT 'a', b bool DEFAULT true, m mood DEFAULT 'ok',
			j jsonb NOT NULL DEFAULT '{ }', tags text[] DEFAULT '{}', day date DEFAULT '2020-01-01', span interval DEFAULT '1 hour',
			at timestamptz NOT NULL DEFAULT now(), live bool NOT NULL DEFAULT false);
		CREATE UNIQUE INDEX ON acct (at) WHERE live;
		INSERT INTO acct (id) VALUES (1)`})
	// Old documents lack this field, and stand for null.
	m.sql("ALTER TABLE acct ADD later int; ALTER TABLE acct ALTER later SET DEFAULT 5")
	m.wantSettled()
	m.cutover()
	for _, lacking := range []bson.M{{"_id": 2, "at": noon}, {"_id": 2, "live": false}} {
		if _, err := m.app.Collection("acct").InsertOne(t.Context(), lacking); err == nil {
			t.Fatalf("the target took %v", lacking)
		}
	}
	m.insert("acct", bson.M{"_id": 2, "at": noon, "live": false}, bson.M{"_id": 3, "at": noon, "live": false, "b": nil, "n": 7})
	m.did(m.app.Collection("acct").UpdateByID(t.Context(), 3, bson.M{"$unset": bson.M{"n": true}}))
	m.wantReply(`{"op": "get", "table": "acct", "key": [2]}`, `"fee":"0.00"`)
	m.rollback()
	m.wantRows(values+"2", m.text(values+"1"))
	m.wantRows("SELECT n, b FROM acct WHERE id = 3", "(0,)")

	m.sql("ALTER TABLE acct ALTER s SET DEFAULT 'new', ALTER n SET DEFAULT 9")
	m.wantSettled()
	m.cutover()
	m.wantDocuments(3, "acct", bson.M{"s": "it's", "n": 0})
	m.insert("acct", bson.M{"_id": 4, "at": noon, "live": false, "n": 9})
	m.awaitTrue("s = 'new' FROM acct WHERE id = 4")
}

// $inc and $push take a missing field as zero or empty, whatever the column's default.
func TestFieldCannotBeOmittedWhereAnUpdateWouldLoseItsDefault(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE DOMAIN price AS numeric(5, 2) DEFAULT 1.5;
		CREATE TABLE acct (id int PRIMARY KEY, credit bigint NOT NULL DEFAULT 100, fee numeric(5, 2) DEFAULT 1.5, rate float8 DEFAULT -0.5,
			n bigint NOT NULL DEFAULT -1, p price, f float4 DEFAULT 1.1,
			tags text[] DEFAULT '{new}', limits jsonb DEFAULT '{"day": 5}', hits int DEFAULT 0);
		INSERT INTO acct (id) VALUES (1)`})
	m.cutover()
	whole := bson.M{"_id": 2, "credit": 100, "fee": nil, "rate": 1, "tags": bson.A{}, "limits": 1, "n": 1, "p": nil, "f": nil}
	for field := range whole {
		if field == "_id" {
			continue
		}
		lacking := maps.Clone(whole)
		delete(lacking, field)
		m.wantInvalid(field)(m.app.Collection("acct").InsertOne(t.Context(), lacking))
		m.wantInvalid(field)(m.app.Collection("acct").UpdateByID(t.Context(), 1, bson.M{"$unset": bson.M{field: true}}))
	}
	m.insert("acct", whole)
	m.did(m.app.Collection("acct").UpdateMany(t.Context(), bson.M{}, bson.M{"$inc": bson.M{"credit": 1, "hits": 1}}))
	m.rollback()
	m.wantRows("SELECT credit, hits FROM acct", "(101,1) (101,1)")
}

func TestDefaultOfAColumnAddedAfterTheCutoverIsWrittenOutBeforeFinish(t *testing.T) {
	m := migrate(t, setup{schema: acct, mongo: mongotest.Options{Shards: 2}})
	m.cutover()
	stop := m.repeat(func(ctx context.Context, _ int) error {
		_, err := m.app.Collection("acct").UpdateByID(ctx, 7, bson.M{"$inc": bson.M{"bal": 1}})
		return err
	})
	m.sql("ALTER TABLE acct ADD credit int NOT NULL DEFAULT 100, ADD since timestamptz DEFAULT now()")
	m.awaitDocuments(1000, "acct", bson.M{"credit": 100, "since": bson.M{"$type": "date"}})
	increments := stop()
	m.did(m.app.Collection("acct").UpdateByID(t.Context(), 7, bson.M{"$inc": bson.M{"credit": 1}}))
	m.cli.Must("verify", "--full")
	m.wantRows("SELECT bal, credit FROM acct WHERE id = 7", fmt.Sprintf("(%d,101)", increments))

	m.sql("ALTER TABLE acct ADD tier text DEFAULT 'basic'")
	clitest.Eventually(t, "finish to go ahead", func() bool { _, code := m.cli.Run("finish"); return code == 0 })
	m.wantDocuments(1000, "acct", bson.M{"tier": "basic"})
}
