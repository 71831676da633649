package realdb

import (
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const (
	goodsSchema = `
		CREATE TABLE carts (id int PRIMARY KEY, total int NOT NULL, pad text);
		CREATE TABLE goods (id int PRIMARY KEY, cart int NOT NULL REFERENCES carts ON DELETE CASCADE, qty int, pad text);
		CREATE UNIQUE INDEX by_cart ON goods (cart, id); ALTER TABLE goods REPLICA IDENTITY USING INDEX by_cart;
		CREATE TABLE fees (good int REFERENCES goods ON DELETE CASCADE, n int, cents int, PRIMARY KEY (good, n));
		INSERT INTO carts SELECT g, 0 FROM generate_series(0, 299) g;
		INSERT INTO goods SELECT g, CASE WHEN g < 900 THEN g % 300 ELSE 7 END, 1, repeat('x', 1000) FROM generate_series(0, 1199) g;
		INSERT INTO fees SELECT g, 0, 5 FROM generate_series(0, 1199, 2) g;`
	goodsFile = `
accept_lost: [goods_pkey]
mapping:
  goods: {embed: {in: carts}}
  fees: {embed: {in: goods}}
`
)

// wantCarts compares the documents, as a driver reads them, with the rows.
func (m *migration) wantCarts() {
	m.Helper()
	var got []string
	for _, document := range m.find("carts", bson.M{}) {
		text, err := bson.MarshalExtJSON(document, false, false)
		m.ok(err)
		got = append(got, string(text))
	}
	var differing []string
	m.ok(m.judge().QueryRow(m.Context(), `
		WITH rows AS (SELECT to_jsonb(c) - 'id' || jsonb_build_object('_id', id, 'goods', ARRAY(
			SELECT to_jsonb(g) - 'cart' || jsonb_build_object('fees', ARRAY(SELECT to_jsonb(f) - 'good' FROM fees f WHERE good = g.id ORDER BY n))
			FROM goods g WHERE cart = c.id ORDER BY id)) AS family FROM carts c)
		SELECT ARRAY(SELECT family ->> '_id' FROM rows FULL JOIN unnest($1::text[]::jsonb[]) AS documents (family) USING (family)
			WHERE rows.family IS NULL OR documents.family IS NULL)`, got).Scan(&differing))
	if len(differing) > 0 || len(got) == 0 {
		m.Fatalf("of %d carts, these differ: %v", len(got), differing)
	}
}

func (m *migration) awaitMismatch(words string) {
	m.Helper()
	clitest.Eventually(m, "a mismatch with "+words, func() bool {
		return slices.ContainsFunc(m.mismatches(), func(found string) bool { return strings.Contains(found, words) })
	})
}

func TestBusyFamiliesAreCopiedProvenAndRepaired(t *testing.T) {
	m := prepare(t, setup{schema: goodsSchema, file: goodsFile + slowRate, mongo: mongotest.Options{Shards: 2}})
	stop := m.keepWriting(
		"UPDATE goods SET qty = # WHERE id IN (# * 7 % 1200, 1000)",
		"UPDATE fees SET cents = # WHERE good = # * 2 % 900; UPDATE goods SET cart = # * 13 % 300 WHERE id = # * 2 % 900",
		"UPDATE carts SET total = # WHERE id = # * 11 % 300",
		"INSERT INTO carts VALUES (1000 + #, 0); INSERT INTO goods VALUES (2000 + #, 1000 + #); INSERT INTO fees VALUES (2000 + #, 1); DELETE FROM carts WHERE id = 995 + #",
	)
	m.start()
	m.awaitCopying()
	m.cli.Must("pause")
	m.cli.Must("resume")
	m.unthrottle()
	m.cli.Ready()
	m.cli.Must("verify", "--full")
	stop()
	m.settle()
	m.wantCarts()

	m.did(m.admin.Collection("carts").UpdateByID(t.Context(), 7, bson.M{"$set": bson.M{"goods.5.qty": -1}}))
	m.awaitMismatch("carts [7] different")
	m.cli.Must("repair")
	m.awaitDocuments(0, "carts", bson.M{"goods.qty": -1})
	if kept := m.cli.Must("kept", "--json"); !strings.Contains(strings.Join(strings.Fields(kept), ""), `"qty":-1`) {
		t.Errorf("the family that was overwritten is not kept: %.300s", kept)
	}

	m.sql("INSERT INTO goods SELECT -g, 9, 1, repeat('y', 1 << 20) FROM generate_series(1, 18) g; INSERT INTO goods SELECT -100 - g, 10, 1, repeat('y', 1 << 20) FROM generate_series(1, 30) g")
	m.awaitMismatch("carts [9] different: the document")
	m.awaitMismatch("carts [10] different: the row and those embedded in it are over")
	m.sql("UPDATE carts SET total = -1 WHERE id IN (9, 10, 11)")
	m.awaitDocuments(1, "carts", bson.M{"_id": 11, "total": -1})
	m.sql("DELETE FROM goods WHERE id < -1")
	clitest.Eventually(t, "the families to fit again", func() bool { return len(m.mismatches()) == 0 })
	m.wantCarts()
}

func TestChangesToAnEmbeddedTable(t *testing.T) {
	m := migrate(t, setup{schema: goodsSchema, file: goodsFile})
	for _, change := range []string{
		"TRUNCATE fees; INSERT INTO fees VALUES (1, 1, 1)",
		"ALTER TABLE goods DROP pad, ADD unit text DEFAULT 'kg'",
		"ALTER TABLE carts ADD note text DEFAULT 'none'; CREATE INDEX ON goods (qty); UPDATE goods SET qty = 2 WHERE id = 1",
		"ALTER TABLE goods ADD color text; UPDATE goods SET color = 'red'",
	} {
		m.sql(change)
		m.settle()
		m.wantCarts()
	}
	m.cli.Must("recopy", "fees")
	m.settle()
	m.sql("UPDATE goods SET qty = 77 WHERE id = 1000")
	m.awaitDocuments(1, "carts", bson.M{"goods.qty": 77})
	logged, err := m.admin.Client().Database("local").Collection("oplog.rs").FindOne(t.Context(), bson.M{"o.applyOps.o2._id": 7}, options.FindOne().SetSort(bson.M{"$natural": -1})).Raw()
	if m.ok(err); len(logged) > 2000 {
		t.Errorf("MongoDB logged %d bytes for one of 303 embedded rows", len(logged))
	}
	for _, loss := range [][2]string{
		{"ALTER TABLE goods REPLICA IDENTITY DEFAULT", "ALTER TABLE goods REPLICA IDENTITY USING INDEX by_cart"},
		{"ALTER TABLE fees DROP CONSTRAINT fees_good_fkey", "ALTER TABLE fees ADD FOREIGN KEY (good) REFERENCES goods"},
	} {
		m.sql(loss[0] + "; UPDATE goods SET cart = cart + 1 WHERE id = 1")
		m.awaitHalt("carts")
		m.sql(loss[1])
		m.cli.Must("recopy", "carts")
	}
	m.cutover()
	m.wantCarts()

	m.sql("ALTER TABLE goods ADD size int")
	m.settle()
	m.set("carts", 5, bson.M{"goods.0.size": 3})
	m.awaitTrue("(SELECT size = 3 FROM goods WHERE id = 5)")
	m.sql("ALTER TABLE goods DROP color")
	m.awaitSchema()
	m.sql("ALTER TABLE goods ADD color text")
	m.awaitHalt("carts")
	m.cli.Refused("could get old values back", "recopy", "carts")
	m.cli.Must("recopy", "carts", "--reuse-fields")
	m.rollback()
	m.wantRows("SELECT color, count(*), sum(size) FROM goods GROUP BY 1", "(red,1200,3)")
}

// A lane reads ahead of the log. It must not write what a promotion could undo.
func TestFamiliesSurviveAPromotion(t *testing.T) {
	m := prepare(t, setup{schema: goodsSchema, file: goodsFile})
	primary, standby := m.pg, m.pg.NewStandby(t, "standby", "hot_standby_feedback = on", "sync_replication_slots = on")
	m.asAdmin("ALTER SYSTEM SET synchronized_standby_slots = standby", "SELECT pg_reload_conf()")
	m.sourceURL = bothHosts(pgtest.Migrator, primary, standby) + "&tidemark_standbys=none" // or the log would be read there, and end with it
	m.start()
	m.cli.Ready()
	m.pg = standby
	m.awaitTrue("count(*) = 1 FROM pg_replication_slots WHERE synced AND NOT temporary")

	m.pg = primary
	locker := primary.Connect(t, pgtest.App)
	m.did(locker.Exec(t.Context(), "BEGIN; LOCK fees"))
	m.sql("UPDATE goods SET qty = 2 WHERE id = 2")
	m.awaitTrue("EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'relation' AND query LIKE 'SELECT f.*%unnest%')")
	standby.Stop()
	m.did(locker.Exec(t.Context(), "UPDATE fees SET cents = -1 WHERE good = 2; COMMIT"))
	m.awaitLooks(1)
	m.wantDocuments(0, "carts", bson.M{"goods.fees.cents": -1})

	primary.Kill()
	m.pg = standby
	m.ok(standby.Start(t.Context()))
	m.ok(standby.Promote(t.Context()))
	m.cutover()
	m.wantCarts()
}
