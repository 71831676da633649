package realdb

import (
	"testing"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestGatewayComputesFromStringsAndRoundsAfterFinish(t *testing.T) {
	m := migrate(t, setup{file: "mapping: {line: {columns: {qty: {as: string}}}}", schema: `CREATE TABLE line (id int PRIMARY KEY, qty bigint, price numeric(6, 2),
		twice bigint GENERATED ALWAYS AS (qty * 2) STORED, total numeric(9, 1) GENERATED ALWAYS AS (qty * price) STORED, whole int GENERATED ALWAYS AS (price * 2) STORED)`})
	ask := func() {
		m.awaitReply(`"twice":2,"total":"0.3","whole":1`, gatewayOp("put", "line", 1, `"qty": 1, "price": "0.25"`))
		m.expectReply(`"twice":-6,"total":"-0.8"`, gatewayOp("add", "line", 1, `"qty": -4`))
		m.expectReply(`"total":"0.0","whole":0`, gatewayOp("update", "line", 1, `"price": "0.01"`))
	}
	ask()
	m.cutover()
	m.cli.Must("finish")
	ask()
}

func TestGatewayComputesSignsDatesFloatsAndShortTextsAfterFinish(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE loan (id int PRIMARY KEY, bal bigint, term int, day date, paid date, fx float8, share real, a text,
			owed bigint GENERATED ALWAYS AS (-bal) STORED, due date GENERATED ALWAYS AS (day + term) STORED, late int GENERATED ALWAYS AS (coalesce(paid, day) - day) STORED,
			worth float8 GENERATED ALWAYS AS (bal * fx - share) STORED, square real GENERATED ALWAYS AS (-share * share) STORED,
			label varchar(5) GENERATED ALWAYS AS (a || ' ' || term::text) STORED);
		CREATE TABLE tag (id int PRIMARY KEY, a text, low text GENERATED ALWAYS AS (lower(a)) STORED)`})
	ask := func() {
		m.awaitReply(`"owed":-3,"due":"2020-03-01","late":0,"worth":0.19999999850988393,"square":-0.010000001,"label":"A 30"`,
			gatewayOp("put", "loan", 1, `"bal": 3, "term": 30, "day": "2020-01-31", "fx": 0.1, "share": 0.1, "a": "A"`))
		m.expectReply(`"owed":1,"due":"2020-01-30"`, gatewayOp("add", "loan", 1, `"bal": -4, "term": -31`))
		m.expectReply(`"late":366`, gatewayOp("update", "loan", 1, `"paid": "2021-01-31"`))
		m.expectReply(`"invalid"`, gatewayOp("update", "loan", 1, `"a": "long"`))
	}
	ask()
	m.cutover()
	m.cli.Must("finish")
	m.awaitReply("give the value", gatewayOp("put", "tag", 0, `"a": "A"`)+","+gatewayOp("put", "tag", 0, `"a": "B"`))
	m.expectReply("give the value", gatewayOp("insert", "tag", 1, `"a": "A"`))
	m.expectReply(`"low":"a"`, gatewayOp("insert", "tag", 2, `"a": "A", "low": "a"`))
	m.expectReply(`"low":null`, gatewayOp("insert", "tag", 3, `"a": null`))
	ask()
}

func TestGatewayComputesOnTheBuiltInStore(t *testing.T) {
	m := prepare(t, setup{up: []string{"--target-shards", "1"}, schema: `CREATE TABLE line (id int PRIMARY KEY, qty bigint, name text,
		twice bigint GENERATED ALWAYS AS (qty * 2) STORED, low text GENERATED ALWAYS AS (lower(name)) STORED); INSERT INTO line VALUES (1, 1, 'A')`})
	m.startIntoBuiltIn("line")
	m.cutover()
	m.awaitReply(`"twice":2,"low":"b"`, gatewayOp("update", "line", 1, `"name": "B"`))
	m.expectReply(`"twice":4,"low":"b"`, gatewayOp("add", "line", 1, `"qty": 1`))
	m.cli.Must("finish")
	m.awaitReply("give the value", gatewayOp("put", "line", 2, `"name": "A"`)+","+gatewayOp("put", "line", 2, `"name": "B"`))
	m.expectReply(`"twice":6,"low":"b"`, gatewayOp("add", "line", 1, `"qty": 1`))
}

func TestGatewayComputesInAMigrationThatTheLastReleaseFinished(t *testing.T) {
	m := prepare(t, setup{schema: `CREATE TABLE line (id int PRIMARY KEY, qty bigint, owed bigint NOT NULL GENERATED ALWAYS AS (-qty) STORED,
		total numeric(9, 1) GENERATED ALWAYS AS (qty * 0.25) STORED); INSERT INTO line VALUES (1, 1)`})
	m.restartAs(clitest.Release(t, "v0.5.0"), (*local.Node).Wipe)
	m.start()
	m.cutover()
	m.cli.Must("finish")
	m.restartAs(clitest.Binary)
	m.awaitReply(`"owed":-3,"total":"0.8"`, gatewayOp("update", "line", 1, `"qty": 3`))
	m.awaitReply("takes no null", gatewayOp("update", "line", 1, `"qty": null`))
}

func TestGatewayComputesMixedTypesAndKeepsNotNullAfterFinish(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE bill (id int PRIMARY KEY, price numeric(6, 2), fx float8, country char(3), r real,
			ref text NOT NULL GENERATED ALWAYS AS (country || '-' || id) STORED, total numeric(9, 2) GENERATED ALWAYS AS (price * fx) STORED, more real GENERATED ALWAYS AS (r * 3) STORED);
		CREATE TABLE tag (id int PRIMARY KEY, a text, low text GENERATED ALWAYS AS (lower(a)) STORED)`})
	const want = `"ref":"DE-1","total":"1.01","more":0.3}`
	put := gatewayOp("put", "bill", 1, `"price": "1.00", "fx": 1.005, "country": "DE", "r": 0.1`) + `, {"op": "delete", "table": "bill", "key": [1]}`
	m.awaitReply(want, put)
	m.cutover()
	m.cli.Must("finish")
	m.awaitReply("give the value", gatewayOp("put", "tag", 0, `"a": "A"`)+","+gatewayOp("put", "tag", 0, `"a": "B"`))
	m.expectReply(want, put)
	m.expectReply("takes no null", gatewayOp("put", "bill", 2, ""))
	m.expectReply(`"ref":"DE-2"`, gatewayOp("put", "bill", 2, `"country": "DE"`))
	m.expectReply("takes no null", gatewayOp("update", "bill", 2, `"country": null`))
	m.awaitReply("takes no null", gatewayOp("update", "bill", 2, `"ref": null`)) // once the gateway has heard of the end, which the target shows first
}

func TestGatewayKeepsTheColumnsLimitsAfterFinishAndInTheNextWave(t *testing.T) {
	m := migrate(t, setup{file: "tables: [card]", schema: `CREATE TYPE mood AS ENUM ('ok'); CREATE DOMAIN needed AS int NOT NULL; CREATE TABLE later (id int PRIMARY KEY);
		CREATE TABLE card (id int PRIMARY KEY, code varchar(3), state mood, moods mood[], fee numeric(3, 1), n needed, span interval, low text NOT NULL GENERATED ALWAYS AS (lower(code)) STORED)`})
	ask := func() {
		m.awaitReply(`"code":"ABC"`, gatewayOp("put", "card", 1, `"code": "ABC", "state": "ok", "n": 1, "low": "abc"`))
		for _, values := range []string{`"code": "too long", "low": "x"`, `"state": "nonsense"`, `"moods": ["nonsense"]`, `"fee": "100.0"`, `"n": null`, `"span": "soon"`, `"code": null`} {
			m.expectReply(`"invalid"`, gatewayOp("update", "card", 1, values))
		}
	}
	m.cutover()
	ask()
	m.cli.Must("finish")
	m.awaitReply(`"low":"mine"`, gatewayOp("update", "card", 1, `"low": "mine"`))
	ask()
	m.moveWave("later", appUsers)
	ask()
}
