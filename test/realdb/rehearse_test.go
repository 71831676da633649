package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/core/rehearse"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// Each order's customer is far from the start of their table.
const rehearsedShop = `
	CREATE TABLE customers (id bigint PRIMARY KEY, email text NOT NULL UNIQUE, note text);
	CREATE TABLE orders (id bigint PRIMARY KEY, customer bigint NOT NULL REFERENCES customers, cents int NOT NULL CHECK (cents >= 0), note text);
	CREATE TABLE items (id bigint PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders ON DELETE CASCADE);
	CREATE INDEX ON orders (customer);
	CREATE UNIQUE INDEX by_order ON items (order_id, id);
	ALTER TABLE items REPLICA IDENTITY USING INDEX by_order;
	INSERT INTO customers SELECT g, g || '@example.com', repeat('c', 200) FROM generate_series(1, 10000) g;
	INSERT INTO orders SELECT g, 10000 - g % 500, g, repeat('o', 200) FROM generate_series(1, 10000) g;
	INSERT INTO items SELECT g, 1 + g % 10000 FROM generate_series(1, 30000) g;
	ANALYZE;`

const scratchName = "trial"

// sourceWrites changes with every transaction that writes, even one that is rolled back.
const sourceWrites = "SELECT pg_snapshot_xmax(pg_current_snapshot()), (SELECT count(*) FROM pg_replication_slots)"

func (m *migration) rehearsal(flags ...string) []string {
	return append([]string{"rehearse", "-f", m.file(), "--into", scratchName}, flags...)
}

// ownScratch gives Tidemark's user the scratch database.
func (m *migration) ownScratch() {
	m.ok(m.admin.RunCommand(m.Context(), bson.D{{Key: "grantRolesToUser", Value: mongotest.Migrator}, {Key: "roles", Value: bson.A{
		bson.M{"role": "dbOwner", "db": scratchName}, bson.M{"role": "enableSharding", "db": "admin"},
	}}}).Err())
	for _, router := range m.mongo.Routers {
		m.did(router.Run(m.Context(), bson.D{{Key: "invalidateUserCache", Value: 1}}))
	}
}

func TestRehearsalTakesTheApplicationsTestsAndLeavesNothing(t *testing.T) {
	t.Parallel()
	for name, shards := range map[string]int{"replica set": 0, "sharded": 2} {
		t.Run(name, func(t *testing.T) {
			m := prepare(t, setup{
				schema: rehearsedShop, postgres: pgtest.Options{Settings: []string{"autovacuum=off"}}, mongo: mongotest.Options{Shards: shards},
				file: "mapping: {customers: {claims: true}, items: {embed: {in: orders}}}",
			})
			app, admin := m.app.Client().Database(scratchName), m.admin.Client().Database(scratchName)
			m.refuseWrongScratch(admin)
			untouched := m.text(sourceWrites)
			var report rehearse.Report
			if code := m.cli.JSON(&report, m.rehearsal("--sample-mib", "1")...); code != 0 || report.WholeTables != 0 || report.ParentRows != 500 || report.Rows < 19_990 || report.Rows > 20_000 {
				t.Fatalf("exit code %d, and %+v\n%s", code, report, m.cli.Must(m.rehearsal()...))
			}
			m.cli.Refused("has a rehearsal already", m.rehearsal()...)
			if text := m.cli.Must(m.rehearsal("--review")...); !strings.Contains(text, "All would come back") || !strings.Contains(text, "No query has scanned") || strings.Contains(text, "not checked") {
				t.Fatalf("before any test, the review is\n%s", text)
			}
			m.actOutTests(app, admin)
			var review rehearse.Review
			code := m.cli.JSON(&review, m.rehearsal("--review")...)
			var stuck []string
			for _, f := range review.Stuck.First {
				stuck = append(stuck, f.Table+string(f.Key))
			}
			if code != 1 || fmt.Sprint(stuck) != "[counters orders[3] orders[2]]" {
				t.Errorf("exit code %d, and %+v", code, review.Stuck)
			}
			want := rehearse.Scan{Collection: "orders", Query: "find {cents: {$in: [?]}}", Times: 2}
			if shards > 0 {
				want.Query, want.Times = "", 4
			}
			if len(review.Scans) != 1 || review.Scans[0] != want {
				t.Errorf("the scans are %+v", review.Scans)
			}
			m.refuseScratchAsTarget()
			m.removeScratch(admin)
			m.wantRows(sourceWrites, untouched)
			m.acceptLost()
			m.start()
			m.cli.Refused("the target is in a migration", m.rehearsal()...)
		})
	}
}

func (m *migration) refuseWrongScratch(admin *mongo.Database) {
	m.cli.Refused("is the migration's target", "rehearse", "-f", m.file(), "--into", strings.ToUpper(m.target.Name), "--remove")
	m.cli.Refused("lacks the privileges", m.rehearsal()...)
	m.ownScratch()
	m.did(admin.Collection("orders").InsertOne(m.Context(), bson.M{"_id": 1}))
	m.cli.Refused("holds other data", m.rehearsal()...)
	m.cli.Refused("is no rehearsal's", m.rehearsal("--remove")...)
	m.cli.Refused("has no rehearsal", m.rehearsal("--review")...)
	if names, err := admin.ListCollectionNames(m.Context(), bson.M{}); err != nil || fmt.Sprint(names) != "[orders]" {
		m.Fatalf("after the refusals the database has %v (%v)", names, err)
	}
	m.ok(admin.Collection("orders").Drop(m.Context()))
}

// actOutTests leaves an orphan, a document that is no row, a stray collection and two scans.
func (m *migration) actOutTests(app, admin *mongo.Database) {
	ctx, orders := m.Context(), app.Collection("orders")
	var order struct{ Items []bson.M }
	if m.ok(orders.FindOne(ctx, bson.M{"_id": 1}).Decode(&order)); len(order.Items) != 3 {
		m.Errorf("the first order has the items %v", order.Items)
	}
	if _, err := orders.UpdateByID(ctx, 1, bson.M{"$set": bson.M{"cents": -1}}); err == nil || !strings.Contains(err.Error(), "validation") {
		m.Errorf("a write that breaks a check gets %v", err)
	}
	m.did(orders.UpdateByID(ctx, 1, bson.M{"$inc": bson.M{"cents": 1}}))
	m.did(orders.UpdateByID(ctx, 2, bson.M{"$set": bson.M{"customer": int64(77777)}}))
	m.did(admin.Collection("orders").UpdateByID(ctx, 3, bson.M{"$set": bson.M{"cents": "many"}}, options.UpdateOne().SetBypassDocumentValidation(true)))
	m.did(app.Collection("counters").InsertOne(ctx, bson.M{"n": 1}))
	for _, filter := range []bson.M{{"customer": 9999}, {"cents": bson.M{"$in": bson.A{5, 6}}}, {"cents": bson.M{"$in": bson.A{7, 8, 9}}}} {
		found, err := orders.Find(ctx, filter)
		m.ok(err)
		m.ok(found.All(ctx, new([]bson.M)))
	}
}

func (m *migration) refuseScratchAsTarget() {
	own := m.targetURL
	defer func() { m.targetURL = own }()
	address, query, _ := strings.Cut(own, "?")
	m.targetURL = strings.TrimSuffix(address, m.target.Name) + scratchName + "?" + strings.TrimSuffix("authSource="+m.target.Name+"&"+query, "&")
	m.cli.Refused(`database "trial" is a rehearsal's`, "start", "-f", m.file())
}

func (m *migration) removeScratch(admin *mongo.Database) {
	m.cli.Refused(`also holds the collections ["counters"]`, m.rehearsal("--remove")...)
	m.ok(admin.Collection("counters").Drop(m.Context()))
	m.cli.Must(m.rehearsal("--remove")...)
	names, err := admin.Client().ListDatabaseNames(m.Context(), bson.M{"name": bson.M{"$in": bson.A{scratchName, m.target.Name}}})
	m.ok(err)
	user, err := m.admin.RunCommand(m.Context(), bson.M{"usersInfo": mongotest.AppUser}).Raw()
	if m.ok(err); len(names) > 0 || strings.Contains(user.String(), scratchName) {
		m.Errorf("the databases %v are left, and the user is %s", names, user)
	}
}
