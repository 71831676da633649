package realdb

import (
	"testing"

	"github.com/tidemark/tidemark/client"
)

// Each op needs an answer that only those before it lead to: a generated value, a claim, or a parent.
func TestGatewayFindsEveryAnswerThatATransactionNeeds(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE payment (id bigint PRIMARY KEY, ref text UNIQUE, memo text, digest text GENERATED ALWAYS AS (md5(memo)) STORED);
		CREATE TABLE invoice (id bigint PRIMARY KEY);
		CREATE TABLE line (id bigint PRIMARY KEY, invoice bigint NOT NULL REFERENCES invoice);
		CREATE UNIQUE INDEX by_invoice ON line (invoice, id);
		ALTER TABLE line REPLICA IDENTITY USING INDEX by_invoice;
		INSERT INTO invoice SELECT generate_series(1, 9);
		INSERT INTO line VALUES (1, 1);`, file: `
accept_lost: [line_pkey]
mapping: {payment: {claims: true}, line: {embed: {in: invoice}}}`})
	m.cutover()
	g := m.dialGateway()
	pay := func(id int, ref string) client.Op {
		return client.Insert("payment", client.Values{"ref": ref, "memo": "a"}, id)
	}
	move := client.Add("line", client.Values{"invoice": 1}, 1)
	if got := g.want("", pay(1, "first")).Rows[0].Text("digest"); got != "0cc175b9c0f1b6a831c399e269772661" {
		t.Errorf("the generated column has %q", got)
	}
	g.want(client.CodeInvalid, pay(2, "first"))
	if got := g.want("", pay(2, "second"), move, pay(3, "third"), move, pay(4, "fourth"), move, move, move).Rows[7].Int("invoice"); got != 6 {
		t.Errorf("the line is in invoice %d", got)
	}
	m.rollback()
}
