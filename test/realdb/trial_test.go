package realdb

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const triedTables = `CREATE TYPE pair AS (a int, b varchar(2)); CREATE DOMAIN even AS pair CHECK ((VALUE).a % 2 = 0);
	CREATE TABLE pay (id int PRIMARY KEY, parts pair UNIQUE, many pair[], even even, words tsvector, at point, page xml, spans int4multirange, n int);
	CREATE TABLE paired (k pair PRIMARY KEY, n int);
	CREATE TABLE line (id int PRIMARY KEY, qty int, note text, share int GENERATED ALWAYS AS (600 / qty) STORED, shout text GENERATED ALWAYS AS (upper(note)) STORED);
	INSERT INTO line VALUES (1, 1, 'a')`

func TestGatewayHasPostgresTryWhatOnlyThatCanJudge(t *testing.T) {
	m := migrate(t, setup{schema: triedTables, file: "accept_lost: [paired_pkey, pay_parts_key]"})
	const invalid = `"code":"invalid"`
	ask := func(id int) {
		for _, c := range [][3]string{
			{"put", `"parts": "(ID,ab)"`, `"(ID,ab)"`}, {"update", `"parts": "( ID,\"ab\")"`, `"(ID,ab)"`}, {"update", `"parts": "(1,abc)"`, invalid}, {"update", `"parts": "1"`, invalid},
			{"update", `"many": ["(01,)", null]`, `["(1,)",null]`}, {"update", `"even": "(1,)"`, invalid}, {"update", `"even": "(02,)"`, `"(2,)"`},
			{"update", `"words": "b a a"`, `"'a' 'b'"`}, {"update", `"words": "'"`, invalid}, {"update", `"at": "1.50, 2"`, `"(1.5,2)"`},
			{"update", `"page": "<a>"`, invalid}, {"update", `"spans": "{[1,2], [3,4]}"`, `"{[1,5)}"`},
		} {
			named := strings.NewReplacer("ID", fmt.Sprint(id))
			m.expectReply(named.Replace(c[2]), gatewayOp(c[0], "pay", id, named.Replace(c[1])))
		}
		m.expectReply(invalid, gatewayOp("put", "pay", 99, fmt.Sprintf(`"parts": "(0%d,ab)"`, id))) // the other row has it
		keyed := func(op, values string) string {
			return fmt.Sprintf(`{"op": %q, "table": "paired", "key": ["( %d,)"], "values": {%s}}`, op, id, values)
		}
		m.expectReply(fmt.Sprintf(`{"k":"(%d,)","n":3}}]`, id), keyed("put", `"n": 1`), keyed("update", `"n": 2`), keyed("add", `"n": 1`))
		m.expectReply(`"n":3`, keyed("get", ""))

		m.expectReply(`"share":300,"shout":"B"`, gatewayOp("insert", "line", id, `"qty": 2, "note": "b", "share": 7`))
		m.expectReply(`"share":200,"shout":"C"}}]`, gatewayOp("add", "line", id, `"qty": 1`), gatewayOp("update", "line", id, `"note": "c"`), gatewayOp("get", "line", id, ""))
		m.expectReply(invalid, gatewayOp("update", "line", id, `"qty": 0`))
	}
	m.awaitReply(`"side":"source"`, gatewayOp("get", "pay", 1, ""))
	ask(10)
	m.cutover()
	ask(20)
	var adders sync.WaitGroup
	for range 59 {
		adders.Go(func() { m.expectReply(`"results"`, gatewayOp("add", "line", 1, `"qty": 1`)) })
	}
	adders.Wait()
	m.expectReply(`"qty":60,"note":"a","share":10`, gatewayOp("get", "line", 1, ""))

	m.pg.Stop()
	composite := gatewayOp("put", "pay", 30, `"parts": "(30, )"`)
	m.expectReply(`"code":"unavailable"`, composite)
	m.expectReply(`"n":1`, gatewayOp("update", "pay", 20, `"n": 1`))
	m.expectReply(`"code":"unavailable"`, gatewayOp("add", "line", 1, `"qty": 1`))
	m.expectReply(`"share":10,"shout":"A"`, gatewayOp("put", "line", 1, `"qty": 60, "note": "a"`))
	m.expectReply(invalid, gatewayOp("put", "pay", 30, `"n": "one"`))
	m.ok(m.pg.Start(t.Context()))
	m.awaitReply(`"(30,\" \")"`, composite)
	m.rollback()
	m.cli.Must("verify", "--full")
}

func TestDatabaseInAnotherEncodingGivesOneAnswer(t *testing.T) {
	m := prepare(t, setup{schema: "SELECT"})
	m.psql(pgtest.Admin, "postgres", fmt.Sprintf(`DROP DATABASE %s WITH (FORCE); CREATE DATABASE %[1]s TEMPLATE template0 ENCODING LATIN1 LOCALE 'C' OWNER %s;
		GRANT CREATE ON DATABASE %[1]s TO %[3]s`, pgtest.Database, pgtest.App, pgtest.Migrator))
	m.psql(pgtest.Admin, pgtest.Database, pgtest.AllowEventTriggers)
	const attrs = `{"gr\u00f6\u00dfe": 1, "preise": [{"\u00e4": 1, "zz": 2}]}`
	m.sql(`CREATE TABLE item (id int PRIMARY KEY, attrs jsonb, many jsonb[], note text); INSERT INTO item VALUES (1, '` + attrs + `', ARRAY['` + attrs + `'::jsonb])`)
	m.start()
	m.sql("INSERT INTO item SELECT 2, attrs, many FROM item")
	const normal = `{\"preise\": [{\"zz\": 2, \"ä\": 1}], \"größe\": 1}`
	ask := func() {
		m.awaitReply(`"attrs":"`+normal+`","many":["`+normal+`"]`, gatewayOp("get", "item", 1, ""))
		m.expectReply(`"note":"é"`, gatewayOp("put", "item", 3, `"note": "é"`))
		m.expectReply("22P05", gatewayOp("put", "item", 3, `"note": "€"`))
		m.expectReply("22P05", gatewayOp("update", "item", 3, `"attrs": "{\"€\": 1}"`))
	}
	ask()
	m.cutover()
	ask()
	m.insert("item", bson.M{"_id": 4, "attrs": bson.M{"größe": 3, "preise": 4}})
	m.rollback()
	m.cli.Must("verify", "--full")
}
