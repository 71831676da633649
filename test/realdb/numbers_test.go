package realdb

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const numberedOrders = `CREATE TABLE orders (id bigserial PRIMARY KEY); INSERT INTO orders SELECT FROM generate_series(1, 10);
	CREATE TABLE quiet (id serial PRIMARY KEY); INSERT INTO quiet DEFAULT VALUES`

func dial(t testing.TB, cluster *clitest.Cluster, gateway int) *client.Client {
	c, err := client.Dial(t.Context(), client.Config{Gateways: cluster.Gateways[gateway:][:1], Token: cluster.Token})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// drawNumbers asks again while the gateway says that it may.
func drawNumbers(t testing.TB, c *client.Client, table string, count int) (drawn []int64) {
	clitest.Eventually(t, "numbers", func() bool {
		var err error
		drawn, err = c.Numbers(t.Context(), table, table+"_id_seq", count)
		if failure, failed := errors.AsType[*client.Error](err); failed && !failure.Retryable && failure.Applied == client.AppliedNo {
			t.Fatal(err)
		}
		return err == nil
	})
	return drawn
}

func TestNoNumberIsGivenTwiceAndADeclaredCollectionBlocksNothing(t *testing.T) {
	m := prepare(t, setup{schema: numberedOrders + "; CREATE TABLE legacy (id serial PRIMARY KEY); CREATE TABLE archive (id bigint DEFAULT nextval('orders_id_seq'))"})
	m.did(m.admin.Collection("sessions").InsertOne(t.Context(), bson.M{}))
	m.cli.Must("start", "-f", m.cli.File(fmt.Sprintf("name: ledger\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s], collections: [sessions, carts]}\nexclude_tables: [archive]\n",
		m.sourceURL, pgtest.App, m.targetURL, mongotest.AppUser)))
	m.cli.Ready()
	gateway, given := dial(t, m.cli, 0), map[int64]string{10: "before the start"}
	note := func(number int64, when string) {
		if was := given[number]; was != "" {
			t.Fatalf("%v was given %s, and again %s", number, was, when)
		}
		given[number] = when
	}
	draw := func(when string) {
		for _, number := range drawNumbers(t, gateway, "orders", 1500) {
			note(number, when)
		}
	}
	draw("on the source")
	for body, want := range map[string]string{
		`{"table": "orders", "sequence": "none"}`:                      "no sequence",
		`{"table": "none", "sequence": "orders_id_seq"}`:               "unknown_table",
		`{"table": "orders", "sequence": "orders_id_seq", "count": 0}`: "1 to 10000",
	} {
		if reply := m.ask(http.MethodPost, "/v1/numbers", body); !strings.Contains(reply, want) {
			t.Errorf("%s got %s", body, reply)
		}
	}

	m.cutover()
	draw("after the cutover")
	m.insert("sessions", bson.M{})
	m.insert("carts", bson.M{})
	m.rollback()
	var next int64
	m.ok(m.judge().QueryRow(t.Context(), "SELECT nextval('orders_id_seq')").Scan(&next))
	note(next, "after the rollback")
	draw("after the rollback")
	if _, err := m.app.Collection("carts").InsertOne(t.Context(), bson.M{}); err == nil {
		t.Error("a declared collection is open on the closed side")
	}

	m.cutover()
	draw("after the second cutover")
	m.insert("carts", bson.M{})
	m.settle()
	if output, code := m.cli.Run("finish"); code == 0 || !strings.Contains(output, "orders_id_seq also numbers archive") {
		t.Fatalf("finish over a shared sequence: %s", output)
	}
	m.did(m.judge().Exec(t.Context(), "CREATE SEQUENCE falling INCREMENT -1; ALTER TABLE archive ALTER id SET DEFAULT nextval('falling')"))
	m.wantRows("SELECT nextval('legacy_id_seq')", "(1)")
	m.settle()
	m.cli.Must("finish")
	m.wantRows("SELECT nextval('legacy_id_seq')", "(2)")
	if first := drawNumbers(t, gateway, "quiet", 1)[0]; first != 2 {
		t.Errorf("a sequence that nobody had drawn from goes on from %d", first)
	}
	m.cli.Must("finish") // A table stays, so only now is that one handed over.
	if err := m.judge().QueryRow(t.Context(), "SELECT nextval('orders_id_seq')").Scan(&next); err == nil {
		t.Errorf("PostgreSQL gave %d after finish", next)
	}
	m.pg.Kill()
	counters, orders := m.app.Collection("_tidemark.numbers"), bson.M{"_id": "orders_id_seq"}
	backup, err := counters.FindOne(t.Context(), orders).Raw()
	m.ok(err)
	draw("after finish")
	drawNumbers(t, gateway, "quiet", 5000)
	var counter struct{ Last, Step int64 }
	m.ok(counters.FindOneAndUpdate(t.Context(), orders, bson.M{"$inc": bson.M{"last": 1}}).Decode(&counter))
	note(counter.Last+counter.Step, "to a plain driver")
	draw("after a plain driver")
	draw("after a plain driver")
	m.did(counters.ReplaceOne(t.Context(), orders, backup))
	for range 10 {
		draw("after a restore")
	}
	m.wantDocuments(2, "carts", bson.M{})
}

// BenchmarkHotSequence has 16 callers draw 100 numbers at a time from one sequence, through two gateways, while MongoDB is live.
func BenchmarkHotSequence(b *testing.B) {
	pg, target := pgtest.New(b, "fsync = on"), mongotest.New(b, mongotest.Options{Members: 3}).Database(b)
	pg.MustExec(b, pgtest.App, numberedOrders)
	cluster := clitest.Up(b, "--source-nodes", "0", "--target-shards", "0", "--gateways", "2")
	cluster.Must("start", "-f", cluster.File(fmt.Sprintf("name: ledger\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s]}\n",
		pg.URL(pgtest.Migrator), pgtest.App, target.MigratorURL, mongotest.AppUser)))
	cluster.Ready()
	cluster.Must("cutover")
	var callers []*client.Client
	for i := range 16 {
		callers = append(callers, dial(b, cluster, i%2))
	}
	drawn := make([][]int64, len(callers))
	for b.Loop() {
		var all sync.WaitGroup
		for i, c := range callers {
			all.Go(func() {
				numbers, err := c.Numbers(b.Context(), "orders", "orders_id_seq", 100)
				if drawn[i] = append(drawn[i], numbers...); err != nil {
					b.Error(err)
				}
			})
		}
		all.Wait()
	}
	all := slices.Concat(drawn...)
	b.ReportMetric(float64(len(all))/b.Elapsed().Seconds(), "numbers/s")
	if slices.Sort(all); len(slices.Compact(all)) != len(all) {
		b.Error("a number was given twice")
	}
}
