package realdb

import (
	"slices"
	"testing"
)

func TestIndexThatCanFailForARowIsACheckToTakeOver(t *testing.T) {
	m := prepare(t, setup{schema: `
		CREATE FUNCTION bank(iban text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN ASSERT length(iban) > 8; RETURN left(iban, 8); END';
		CREATE TABLE pay (id int PRIMARY KEY, ref text, n int, meta jsonb) PARTITION BY RANGE (id);
		CREATE TABLE pay_1 PARTITION OF pay FOR VALUES FROM (0) TO (100);
		CREATE INDEX parsed ON pay (((meta ->> 'n')::int)); CREATE INDEX unwrapped ON pay (((meta -> 'n')::numeric));
		CREATE INDEX divided ON pay_1 ((100 / n)); CREATE INDEX called ON pay (n) WHERE bank(ref) <> '';
		CREATE INDEX ON pay (lower(ref), (n::text), (n::bigint), (meta ->> 'n')) WHERE n > 0; CREATE INDEX ON pay USING gin (to_tsvector('simple', ref))`})
	want := []string{"check: called", "check: divided", "check: parsed", "check: unwrapped", "partition bound: pay.partitions", "unchecked column: pay.meta.values"}
	if got := m.takeovers(); !slices.Equal(got, want) {
		t.Errorf("check lists %q, want %q", got, want)
	}
	m.cli.Refused("parsed", "start", "-f", m.file())
	m.startFromInit()
	m.cutover()
}

func TestOverflowInACheckIsNotBlamedOnAnotherOpsAdd(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE plot (id int PRIMARY KEY, side smallint CHECK (side * side < 100), n smallint); INSERT INTO plot VALUES (1, 1, 1)"})
	add := ", " + gatewayOp("add", "plot", 1, `"n": 32767`)
	ask := func() {
		m.expectReply(`"code":"invalid"`, gatewayOp("put", "plot", 2, `"side": 200`)+add)
		m.expectReply(`"code":"exists"`, gatewayOp("insert", "plot", 1, `"side": 200`)+add)
		m.expectReply(`"code":"overflow"`, gatewayOp("put", "plot", 2, `"side": 2`)+add)
	}
	m.awaitReply(`"side":"source"`, gatewayOp("get", "plot", 1, ""))
	ask()
	m.cutover()
	ask()
}

func TestOverflowInAnExpressionGetsOneAnswerOnBothSides(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE plot (id int PRIMARY KEY, side smallint CHECK (side * side < 100), n smallint);
		CREATE INDEX ON plot ((n * n)); INSERT INTO plot VALUES (1, 1, 1)`})
	inCheck, inIndex := gatewayOp("add", "plot", 1, `"side": 200`), gatewayOp("put", "plot", 2, `"n": 200`)
	inSum := gatewayOp("add", "plot", 1, `"side": 32767`)
	m.awaitReply(`"code":"overflow"`, inSum)
	m.expectReply(`"code":"invalid"`, inCheck)
	m.expectReply(`"code":"invalid"`, inIndex)
	m.cutover()
	m.expectReply(`"code":"overflow"`, inSum)
	m.expectReply(`"code":"invalid"`, inCheck)
	m.expectReply(`"code":"invalid"`, inIndex)
	m.expectReply(`"results"`, gatewayOp("put", "plot", 2, `"n": 100`), gatewayOp("put", "plot", 3, ""))
}
