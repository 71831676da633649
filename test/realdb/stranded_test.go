package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestStrandedWritesAreAppliedUnderTheSourcesRules(t *testing.T) {
	m := migrate(t, setup{file: "mapping: {item: {embed: {in: bill}, columns: {meta: {as: document}}}, tax: {embed: {in: item}}, bill: {columns: {secret: {exclude: true}}}}\naccept_lost: [item.meta, item_pkey]", schema: `
		CREATE TABLE bill (id bigint PRIMARY KEY, secret text DEFAULT 'kept');
		CREATE TABLE item (id bigint PRIMARY KEY, bill bigint NOT NULL REFERENCES bill, cents bigint, meta json); CREATE INDEX ON item (bill); ALTER TABLE item REPLICA IDENTITY FULL;
		CREATE TABLE tax (item bigint REFERENCES item, n bigint, PRIMARY KEY (item, n));
		INSERT INTO bill SELECT generate_series(1, 4);
		INSERT INTO item SELECT id, id, 0, '{"b": 1, "a": 2}' FROM bill; INSERT INTO tax SELECT id, 1 FROM item;
		CREATE TABLE payer (id bigserial PRIMARY KEY, email text UNIQUE, bal bigint);
		CREATE TABLE payment (id bigint PRIMARY KEY, payer bigint REFERENCES payer);
		CREATE TABLE card (id bigint PRIMARY KEY, slot text UNIQUE); INSERT INTO card VALUES (1, 'first'), (2, 'second');
		CREATE TABLE watched (id bigint PRIMARY KEY, n bigint);
		CREATE TRIGGER watch BEFORE UPDATE ON watched FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
		INSERT INTO payer (bal) SELECT 0 FROM generate_series(1, 4)`})
	m.cutover()
	app, err := client.Dial(t.Context(), client.Config{Gateways: m.cli.Gateways})
	m.ok(err)
	defer app.Close()
	for _, worker := range m.cli.Role(node.Worker) {
		m.ok(worker.Kill())
	}
	pay := func(payer int) client.Op { return client.Add("payer", client.Values{"bal": 5}, payer) }
	stranded := []struct {
		ops        []client.Op
		notApplied string
	}{
		{[]client.Op{client.Insert("payment", client.Values{"payer": 5}, 1), client.Insert("payer", client.Values{"bal": 1}, 5), pay(1), client.Delete("payer", 4)}, ""},
		{[]client.Op{pay(1)}, ""},
		{[]client.Op{pay(1), pay(2)}, `key [2] of table "payer" is changed`},
		{[]client.Op{client.Insert("payer", client.Values{"email": "ann"}, 6)}, "payer_email_key"},
		{[]client.Op{client.Insert("payment", client.Values{"payer": 3}, 2)}, "payment_payer_fkey"},
		{[]client.Op{client.Insert("watched", nil, 1)}, ""},
		{[]client.Op{client.Update("watched", client.Values{"n": 1}, 1)}, "has a trigger"},
		{[]client.Op{client.Update("item", client.Values{"bill": 2}, 1), client.Insert("item", client.Values{"bill": 1}, 5), client.Insert("tax", nil, 5, 1)}, ""},
		{[]client.Op{client.Add("item", client.Values{"cents": 7}, 1), client.Delete("tax", 3, 1), client.Delete("item", 3), client.Delete("bill", 3)}, ""},
		{[]client.Op{client.Add("item", client.Values{"cents": 7}, 4)}, `key [4] of table "bill" is changed`},
		{[]client.Op{client.Delete("card", 1), client.Update("card", client.Values{"slot": "first"}, 2), client.Insert("card", client.Values{"slot": "second"}, 3)}, ""},
	}
	for _, txn := range stranded {
		m.did(app.Do(t.Context(), txn.ops...))
	}
	frozen := m.mongo.Sets[0].Members[0]
	m.ok(frozen.Pause())
	for flags, why := range map[string]string{"--skip-numbers=5": "needs --without-target", "--without-target --skip-numbers=-1": "negative", "--without-target --slow-writes": "catch up"} {
		if output, code := m.cli.Run(strings.Fields("rollback " + flags)...); code != 2 || !strings.Contains(output, why) {
			t.Errorf("%s gave exit %d: %s", flags, code, output)
		}
	}
	m.rollBackWith("--without-target", "--accept-loss", "target", "--skip-numbers", "100")
	m.sql("INSERT INTO payer (email) VALUES ('ann'); UPDATE payer SET bal = bal WHERE id = 2; DELETE FROM payer WHERE id = 3; INSERT INTO tax VALUES (4, 2)")

	m.ok(frozen.Resume())
	clitest.Eventually(t, "the list", func() bool { return m.cli.Status().Stranded == int64(len(stranded)) })
	if _, err := m.app.Collection("watched").InsertOne(t.Context(), bson.M{"_id": int64(2)}); err == nil {
		t.Error("the target is not closed")
	}
	for range 2 {
		var list struct{ Transactions []api.StrandedTxn }
		if code := m.cli.JSON(&list, "stranded", "--apply"); code != 1 || len(list.Transactions) != len(stranded) {
			t.Fatalf("exit %d, with %+v", code, list)
		}
		for i, txn := range list.Transactions {
			if want := stranded[i].notApplied; txn.Applied != (want == "") || !strings.Contains(txn.NotApplied, want) {
				t.Errorf("transaction %d is applied: %t (%s), want %q", i+1, txn.Applied, txn.NotApplied, want)
			}
		}
		m.wantRows("SELECT * FROM payer ORDER BY id", "(1,,10) (2,,0) (5,,1) (105,ann,)")
		m.wantRows("TABLE payment", "(1,5)")
		m.wantRows("TABLE card ORDER BY id", "(2,first) (3,second)")
		m.wantRows("TABLE watched", "(1,)")
		m.wantRows("SELECT item, n, cents, bill, secret FROM tax JOIN item i ON i.id = item FULL JOIN bill b ON b.id = bill ORDER BY 1, 2",
			"(1,1,7,2,kept) (2,1,0,2,kept) (4,1,0,4,kept) (4,2,0,4,kept) (5,1,,1,kept)")
		if state := list.Transactions[3].Writes[0].State; state != api.Taken {
			t.Errorf("the key whose email another row has is %s", state)
		}
	}
	if output := m.cli.Must("dismiss"); !strings.Contains(output, `changed    payer  [2]  put  {"id":2,"email":null,"bal":5}`) || len(m.cli.Stranded()) > 0 {
		t.Errorf("the dismissal printed:\n%s", output)
	}
	for _, worker := range m.cli.Role(node.Worker) {
		m.ok(worker.Start())
	}
	m.cutover()
	m.cli.Must("verify")
}

func TestStrandedWritesThatOutlastMongoDBsSnapshots(t *testing.T) {
	const many = 3000
	m := migrate(t, setup{mongo: sharded, schema: fmt.Sprintf(`
		CREATE TABLE accounts (id bigint PRIMARY KEY, bal bigint, tags bigint[]);
		INSERT INTO accounts SELECT generate_series(1, %d), 0, array_fill(0, '{99}')`, many)})
	strand := func(filter, update bson.M) (list struct {
		Transactions []api.StrandedTxn
		Incomplete   string
	}) {
		m.cutover()
		heal := killing(workers)(m)
		for range 2 {
			m.did(m.app.Collection("accounts").UpdateMany(t.Context(), filter, update))
		}
		m.loseSnapshots()
		m.cli.Must("rollback", "--without-target", "--accept-loss", "target")
		heal()
		clitest.Eventually(t, "the list", func() bool { return m.cli.JSON(&list, "stranded") == 0 })
		return list
	}

	// These need no snapshot, and fill several pages.
	if list := strand(bson.M{}, bson.M{"$inc": bson.M{"bal": int64(1)}}); len(list.Transactions) != 2*many || list.Incomplete != "" {
		t.Fatalf("%d transactions are listed: %s", len(list.Transactions), list.Incomplete)
	}
	m.cli.Must("dismiss")

	if list := strand(bson.M{"_id": bson.M{"$lte": 50}}, bson.M{"$inc": bson.M{"tags.0": int64(1)}}); !strings.Contains(list.Incomplete, "every version") {
		t.Errorf("%d transactions are listed as complete", len(list.Transactions))
	}
	m.cli.Refused("may not be whole", "stranded", "--apply")
	m.wantRows("SELECT sum(bal), sum(tags[1]) FROM accounts", "(0,0)")
}
