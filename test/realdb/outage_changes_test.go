package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

type strandedList struct {
	Transactions []api.StrandedTxn
	Incomplete   string
}

// commitUnreplayed has the gateway commit some transactions while no worker runs.
func (m *migration) commitUnreplayed(txns ...[]client.Op) {
	m.Helper()
	app, err := client.Dial(m.Context(), client.Config{Gateways: m.cli.Gateways})
	m.ok(err)
	defer app.Close()
	for _, worker := range m.cli.Role(node.Worker) {
		m.ok(worker.Kill())
	}
	for _, ops := range txns {
		m.did(app.Do(m.Context(), ops...))
	}
}

func (m *migration) awaitStranded() (list strandedList) {
	m.Helper()
	clitest.Eventually(m.T, "the list", func() bool { return m.cli.JSON(&list, "stranded") == 0 })
	return list
}

func TestStrandedWritesAreListedAndHeldBackWhereTheSourceHasMovedOn(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE cart (id bigint PRIMARY KEY, code text UNIQUE); INSERT INTO cart SELECT g, g FROM generate_series(1, 5) g;
		CREATE TABLE item (id bigint PRIMARY KEY, cart bigint REFERENCES cart ON DELETE CASCADE); INSERT INTO item VALUES (1, 1), (2, 2);
		CREATE TABLE coupon (id bigint PRIMARY KEY, code text REFERENCES cart (code) ON UPDATE CASCADE ON DELETE SET NULL);
		CREATE TABLE early (id bigint PRIMARY KEY, bal bigint); INSERT INTO early VALUES (1, 700);
		CREATE TABLE late (id bigint PRIMARY KEY, bal bigint); INSERT INTO late VALUES (1, 0);
		CREATE TABLE slim (id bigint PRIMARY KEY, bal bigint, note text); INSERT INTO slim VALUES (1, 700), (2, 12345);
		CREATE TABLE swap (id bigint PRIMARY KEY, bal bigint, fee bigint);
		CREATE TABLE gone (id bigint PRIMARY KEY, bal bigint); INSERT INTO gone VALUES (1, 700)`})
	m.cutover()
	pay := func(table string) []client.Op { return []client.Op{client.Add(table, client.Values{"bal": 5}, 1)} }
	const cascades = "a foreign key's action"
	var txns [][]client.Op
	var notApplied []string
	for _, c := range []struct {
		ops []client.Op
		why string
	}{
		{[]client.Op{client.Delete("item", 1), client.Delete("cart", 1)}, cascades},
		{[]client.Op{client.Delete("item", 2), client.Delete("cart", 2)}, ""},
		{[]client.Op{client.Delete("cart", 3)}, cascades},
		{[]client.Op{client.Update("cart", client.Values{"code": "new"}, 4)}, cascades},
		{[]client.Op{client.Update("cart", client.Values{"code": "free"}, 5)}, ""},
		{pay("early"), `"early"`},
		{pay("late"), `"late"`},
		{[]client.Op{client.Insert("late", client.Values{"bal": 5}, 2)}, `"late"`},
		{pay("slim"), `"slim"`},
		{pay("gone"), `"gone"`},
		{[]client.Op{client.Insert("swap", client.Values{"bal": 5}, 1)}, `"swap"`},
	} {
		txns, notApplied = append(txns, c.ops), append(notApplied, c.why)
	}
	m.asAdmin("UPDATE slim SET bal = 0 WHERE id = 2")
	m.awaitBlocker("drift")
	m.commitUnreplayed(txns...)
	frozen := m.mongo.Sets[0].Members[0]
	m.ok(frozen.Pause())
	m.cli.Must("rollback", "--without-target", "--accept-loss", "target", "--accept-drift")
	m.sql("INSERT INTO item VALUES (11, 1); INSERT INTO coupon VALUES (3, '3'), (4, '4')")
	m.asAdmin("ALTER TABLE early ALTER bal TYPE bigint USING bal * 100", "ALTER TABLE slim DROP note", "DROP TABLE gone")

	m.ok(frozen.Resume())
	if list := m.awaitStranded(); len(list.Transactions) != len(txns) || list.Transactions[5].Writes[0].State != api.Unknown {
		t.Fatalf("the list is %+v", list)
	}
	if kept := m.cli.Must("kept"); !strings.Contains(kept, "12345") {
		t.Errorf("the target's row that differed is not kept:\n%s", kept)
	}
	m.asAdmin("ALTER TABLE late ALTER bal TYPE bigint USING bal * 100", "ALTER TABLE swap RENAME bal TO was; ALTER TABLE swap RENAME fee TO bal; ALTER TABLE swap RENAME was TO fee")
	for range 2 { // The leader has followed that by the second time.
		var list strandedList
		if code := m.cli.JSON(&list, "stranded", "--apply"); code != 1 || len(list.Transactions) != len(txns) {
			t.Fatalf("exit %d, with %+v", code, list)
		}
		for i, txn := range list.Transactions {
			if want := notApplied[i]; txn.Applied != (want == "") || !strings.Contains(txn.NotApplied, want) {
				t.Errorf("transaction %d is applied: %t (%s), want %q", i+1, txn.Applied, txn.NotApplied, want)
			}
		}
		m.wantRows("TABLE cart ORDER BY id", "(1,1) (3,3) (4,4) (5,free)")
		m.wantRows("TABLE item ORDER BY id", "(1,1) (11,1)")
		m.wantRows("TABLE coupon ORDER BY id", "(3,3) (4,4)")
		m.wantRows("TABLE early UNION ALL TABLE late", "(1,70000) (1,0)")
		clitest.Eventually(t, "the target to rejoin", func() bool { return !strings.Contains(m.cli.Must("status"), "opened without the target") })
		m.cli.Barrier()
	}
}

func TestRollbackWithoutTheTargetNamesEachTableWhoseWritesTheSourceLacks(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	insert := func(collection string) {
		m.did(m.app.Collection(collection).InsertOne(t.Context(), bson.M{"_id": int64(1)}))
	}
	insert("tableless")
	m.awaitBlocker(`collection "tableless"`)
	m.cli.Must("pause")
	m.sql("CREATE TABLE unswept (id bigint PRIMARY KEY)")
	m.cli.AwaitStatus(`bringing table "unswept" over`)
	m.onControlNodes((*local.Node).Kill)
	m.sql("CREATE TABLE unseen (id bigint PRIMARY KEY)")
	insert("unswept")
	insert("unseen")
	insert("unheard")
	m.commitUnreplayed([]client.Op{client.Add("acct", client.Values{"bal": 5}, 1)})
	m.killTarget()
	m.onControlNodes((*local.Node).Start)
	m.cli.AwaitStatus("open the target")
	m.cli.Must("resume")

	rollback := []string{"rollback", "--without-target", "--accept-loss", "target"}
	for _, name := range []string{"unswept", "tableless", "unseen"} {
		m.cli.Refused("`--accept-loss "+name+"`", rollback...)
		rollback = append(rollback, "--accept-loss", name)
	}
	m.cli.Must(rollback...)
	m.sql("UPDATE acct SET bal = 1 WHERE id = 2")

	m.restartMongo(m.mongo.Sets[0])
	list := m.awaitStranded()
	for _, name := range []string{"tableless", "unswept", "unseen", "unheard"} {
		if !strings.Contains(list.Incomplete, `"`+name+`"`) {
			t.Errorf("the list does not name %s: %+v", name, list)
		}
		m.wantDocuments(1, name, bson.M{})
	}
	m.cli.Refused("may not be whole", "stranded", "--apply")
	m.wantRows("SELECT sum(bal) FROM acct", "(1)")
}
