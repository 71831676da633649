package realdb

import "testing"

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
