package realdb

import (
	"slices"
	"strings"
	"testing"
)

func TestLongValueOrKeyGetsOneAnswerOnBothSides(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE memo (id int PRIMARY KEY, whole text, packed text); ALTER TABLE memo ALTER whole SET STORAGE EXTERNAL;
		CREATE INDEX ON memo (whole); CREATE INDEX ON memo (packed); INSERT INTO memo VALUES (1), (2);
		CREATE TABLE code (id varchar(4) PRIMARY KEY, n bigint)`})
	long := `"` + strings.Repeat("payment ", 600) + `"`
	ask := func(id int) {
		t.Helper()
		m.awaitReply(`"results"`, gatewayOp("update", "memo", id, `"packed": `+long))
		m.expectReply(`"code":"invalid"`, gatewayOp("update", "memo", id, `"whole": `+long))
		for _, kind := range []string{"add", "update"} {
			m.expectReply(`"code":"not_found"`, `{"op": "`+kind+`", "table": "code", "key": ["abcde"], "values": {"n": 1}}`)
		}
	}
	ask(1)
	m.cutover()
	ask(2)
}

func TestPartitionsOwnNotNullIsNamed(t *testing.T) {
	m := prepare(t, setup{schema: `CREATE TABLE pay (id int PRIMARY KEY, payee text, sum int NOT NULL) PARTITION BY RANGE (id);
		CREATE TABLE pay_old PARTITION OF pay DEFAULT;
		CREATE TABLE pay_new PARTITION OF pay (payee NOT NULL) FOR VALUES FROM (100) TO (MAXVALUE) PARTITION BY RANGE (id);
		CREATE TABLE pay_newest PARTITION OF pay_new DEFAULT`})
	if listed := m.takeovers(); !slices.Equal(listed, []string{"check: pay_new.payee.not_null", "partition bound: pay.partitions"}) {
		t.Errorf("check lists %q", listed)
	}
}
