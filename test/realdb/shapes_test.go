package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestTablesOfUnusualShapes(t *testing.T) {
	var columns []string
	for n := range 1599 {
		columns = append(columns, fmt.Sprintf("c%d int2 DEFAULT %[1]d", n))
	}
	m := migrate(t, setup{mongo: sharded, file: "accept_lost: [booked_during_excl]", schema: `
		CREATE TABLE widest (id serial PRIMARY KEY, ` + strings.Join(columns, ", ") + `);
		CREATE TABLE bare (a int, b text, PRIMARY KEY (b, a));
		CREATE TABLE empty (id int PRIMARY KEY);
		CREATE TABLE long (k text PRIMARY KEY, n int);
		CREATE TABLE real (k float8 PRIMARY KEY, n int);
		CREATE TABLE keyless (u int NOT NULL UNIQUE, n int); ALTER TABLE keyless REPLICA IDENTITY USING INDEX keyless_u_key;
		CREATE TABLE covered (id int, n int, PRIMARY KEY (id) INCLUDE (n));
		CREATE TABLE virtual (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (n * 2) VIRTUAL);
		CREATE TABLE booked (id int PRIMARY KEY, during int4range, EXCLUDE USING gist (during WITH &&));
		CREATE TABLE instant (at timestamptz, n int, m int, PRIMARY KEY (at, n), UNIQUE (at, m));
		CREATE TABLE tree (id int PRIMARY KEY, parent int NOT NULL REFERENCES tree)`})
	m.sql(`
		INSERT INTO widest DEFAULT VALUES;
		INSERT INTO bare VALUES (1, ''), (2, ''); UPDATE bare SET a = 3 WHERE a = 1;
		INSERT INTO long VALUES (repeat('a', 100000), 1), (repeat('a', 100001), 2); UPDATE long SET n = 3;
		INSERT INTO real VALUES ('NaN'), ('-Infinity'), (1e300), (0.1), (0.2), ('-0'); UPDATE real SET n = 1;
		INSERT INTO keyless VALUES (1, 1); UPDATE keyless SET u = 2;
		INSERT INTO covered VALUES (1, 1); UPDATE covered SET n = 2;
		INSERT INTO virtual VALUES (1, 1); UPDATE virtual SET n = 2;
		INSERT INTO booked VALUES (1, '[1,5)'), (2, '[5,9)');
		INSERT INTO instant VALUES ('2020-01-01 00:00:00.000001', 1, 1), ('2020-01-01 00:00:00.000002', 1, 1);
		INSERT INTO tree VALUES (1, 2), (2, 1)`)
	m.cli.Must("verify", "--full")
	m.cli.Must("recopy")
	m.prove()
}

func TestEveryKindOfDocumentWriteComesBack(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE t (id bigint PRIMARY KEY, a text, b text, list int[], j jsonb, at timestamptz);
		INSERT INTO t SELECT g, 'a', NULL, '{1,2,3}', '{"k": {"n": 1}}', '2020-01-01 00:00:00.000001Z' FROM generate_series(1, 9) g`})
	m.cutover()
	c := m.app.Collection("t")
	for i, update := range []any{
		bson.M{"$unset": bson.M{"a": 1, "list": 1, "j": 1, "at": 1}},
		bson.M{"$rename": bson.M{"a": "b"}},
		bson.M{"$push": bson.M{"list": 4}, "$inc": bson.M{"j.k.n": 1.5}},
		bson.M{"$pop": bson.M{"list": 1}, "$set": bson.M{"at": noon}},
		bson.A{bson.M{"$set": bson.M{"b": bson.M{"$concat": bson.A{"$a", "!"}}, "list": bson.M{"$slice": bson.A{"$list", 1}}}}},
	} {
		m.did(c.UpdateByID(t.Context(), i+1, update))
	}
	m.did(c.ReplaceOne(t.Context(), bson.M{"_id": 6}, bson.M{"b": "only"}))
	m.did(c.UpdateByID(t.Context(), 20.0, bson.M{"$set": bson.M{"a": "new"}}, options.UpdateOne().SetUpsert(true)))
	m.remove("t", 7)
	m.insert("t", bson.M{"_id": decimal(m, "7.00")})
	m.did(c.DeleteMany(t.Context(), bson.M{"_id": bson.M{"$in": bson.A{8, 9}}}))
	m.rollback()
	m.wantRows("SELECT id, a, b, array_to_string(list, '+'), j #> '{k,n}', to_char(at, 'YYYY.US') FROM t ORDER BY id",
		"(1,,,,,) (2,,a,1+2+3,1,2020.000001) (3,a,,1+2+3+4,2.5,2020.000001) (4,a,,1+2,1,2022.000000) (5,a,a!,1,1,2020.000001) "+
			"(6,,only,,,) (7,,,,,) (20,new,,,,)")
	m.sql("UPDATE t SET a = 'again'")
	m.cli.Must("verify", "--full")
	m.prove()
}

func TestSourceThatIsNotInUTF8(t *testing.T) {
	m := prepare(t, setup{})
	m.psql(pgtest.Admin, "postgres", fmt.Sprintf(`DROP DATABASE %s; CREATE DATABASE %[1]s TEMPLATE template0 ENCODING LATIN1 OWNER %s`, pgtest.Database, pgtest.App))
	m.psql(pgtest.Admin, pgtest.Database, pgtest.AllowEventTriggers)
	m.sql(acct + `UPDATE acct SET note = chr(233)`)
	m.start()
	m.cli.Ready()
	m.sql(`UPDATE acct SET note = chr(255) WHERE id = 1`)
	m.cutover()
	m.wantDocuments(1000, "acct", bson.M{"note": bson.M{"$in": bson.A{"é", "ÿ"}}})
	m.set("acct", 2, bson.M{"note": "😀"})
	m.awaitMismatches("acct [2]")
	m.set("acct", 2, bson.M{"note": "ß"})
	m.awaitTrue("note = chr(223) FROM acct WHERE id = 2")
	m.proveByTheWayBack()
}

func TestWritesPastTheFenceAreFoundAndRepaired(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	c := m.admin.Collection("acct")
	m.did(c.UpdateByID(t.Context(), 1, bson.M{"$set": bson.M{"bal": 1}}))
	m.did(c.DeleteOne(t.Context(), bson.M{"_id": 2}))
	m.did(c.InsertOne(t.Context(), bson.M{"_id": 2000}))
	m.cli.Refused("cannot switch", "cutover")
	m.awaitMismatches("acct [1] different", "acct [2] missing", "acct [2000] extra")
	m.cli.Must("repair")
	m.cli.Must("dismiss")
	m.cutover()
	want := m.rows()
	m.asAdmin("UPDATE acct SET bal = 1 WHERE id = 3; DELETE FROM acct WHERE id = 4; INSERT INTO acct VALUES (3000)")
	m.cli.Refused("cannot switch", "rollback")
	m.awaitMismatches("acct [3] different", "acct [4] missing", "acct [3000] extra")
	m.cli.Must("repair")
	if text := difference(m.rows(), want); text != "" {
		t.Fatal("after the repair the source has ", text)
	}
	m.proveByTheWayBack()
}

func TestEverythingRestartsAfterTheCutover(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.cli.Must("down", "--dir", m.cli.Dir)
	m.set("acct", 1, bson.M{"bal": 11})
	crashingPostgres(m)()
	killingMongoPrimary(m)()
	m.cli.Must("up", "--dir", m.cli.Dir, "--detach")
	m.wantSourceClosed()
	m.rollback()
	m.wantTargetClosed(m.app)
	m.wantRows("SELECT sum(bal) FROM acct", "(11)")
}
