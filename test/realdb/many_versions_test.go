package realdb

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

const manyVersions = acct + `
	CREATE TABLE kept (id bigint PRIMARY KEY, bal bigint);
	CREATE TABLE checked (id bigint PRIMARY KEY, bal bigint CHECK (bal >= 0));
	CREATE TABLE users (id bigint PRIMARY KEY, name text UNIQUE);
	CREATE TABLE invoice (id bigint PRIMARY KEY, total bigint CHECK (total >= 0));
	CREATE TABLE line (id bigint PRIMARY KEY, invoice bigint NOT NULL REFERENCES invoice, place int, n bigint CHECK (n >= 0), UNIQUE (invoice, place));
	CREATE UNIQUE INDEX by_invoice ON line (invoice, id);
	ALTER TABLE line REPLICA IDENTITY USING INDEX by_invoice;
	INSERT INTO kept SELECT g, 0 FROM generate_series(1, 10) g;
	INSERT INTO checked VALUES (1, 0);
	INSERT INTO invoice VALUES (1, 0);
	INSERT INTO line SELECT g, 1, g, 0 FROM generate_series(1, 900) g;`

// mostVersionsLogged returns the most updates of one of a collection's documents that an entry of a shard's oplog has.
func (m *migration) mostVersionsLogged(collection string) (most int) {
	for _, set := range m.mongo.Sets {
		shard, err := mongo.Connect(options.Client().ApplyURI(m.target.AdminURL).SetHosts([]string{set.Members[0].Addr}).SetDirect(true))
		m.ok(err)
		cursor, err := shard.Database("local").Collection("oplog.rs").Aggregate(m.Context(), bson.A{
			bson.M{"$unwind": "$o.applyOps"},
			bson.M{"$match": bson.M{"o.applyOps.ns": m.target.Name + "." + collection, "o.applyOps.op": "u"}},
			bson.M{"$group": bson.M{"_id": bson.M{"entry": "$ts", "document": "$o.applyOps.o2"}, "n": bson.M{"$sum": 1}}},
		})
		m.ok(err)
		var counts []struct{ N int }
		m.ok(errors.Join(cursor.All(m.Context(), &counts), shard.Disconnect(m.Context())))
		for _, count := range counts {
			most = max(most, count.N)
		}
	}
	return most
}

func TestNoCommitHasTheVersionsThatCrashAShard(t *testing.T) {
	m := migrate(t, setup{schema: manyVersions, mongo: mongotest.Options{Shards: 2}, file: `
accept_lost: [line_pkey]
mapping: {kept: {every_version: true}, line: {embed: {in: invoice}}}`})
	wantAtMost := func(what, collection string, most int) {
		t.Helper()
		if got := m.mostVersionsLogged(collection); got == 0 || got > most {
			t.Fatalf("%s: a commit has %d versions of a document of %s, want 1 to %d", what, got, collection, most)
		}
	}
	each := func(n int, ops func(i int) []string) (all []string) {
		for i := range n {
			all = append(all, ops(1+i)...)
		}
		return all
	}
	add := func(table string, amount int) string {
		return gatewayOp("add", table, 1, fmt.Sprint(`"bal": `, amount))
	}
	adds := func(table string, n int) []string { return slices.Repeat([]string{add(table, 1)}, n) }
	others := each(10, func(i int) []string { return []string{gatewayOp("add", "acct", 1+i, `"bal": 1`)} })

	m.sql("DO $$ BEGIN FOR i IN 1..600 LOOP UPDATE kept SET bal = bal + 1 WHERE id = 1; END LOOP; END $$")
	m.cutover()
	wantAtMost("replay", "kept", 200)

	for _, table := range []string{"acct", "checked"} {
		m.expectReply(`"bal":990`, append(adds(table, 990), others...)...)
		wantAtMost("one request", table, 1)
	}
	m.expectReply(`"code":"invalid"`, slices.Concat(adds("checked", 400), []string{add("checked", -2000), add("checked", 2000)}, adds("checked", 400))...)

	var paying sync.WaitGroup
	for range 14 {
		paying.Go(func() { m.expectReply(`"results"`, append(adds("kept", 120), others...)...) })
	}
	paying.Wait()
	wantAtMost("many requests", "kept", 200)

	m.expectReply(`"code":"too_large"`, append(adds("kept", 201), others...)...)
	m.expectReply(`"bal":2480}`, append(adds("kept", 200), others...)...)
	passOn := func(i int) []string {
		return []string{gatewayOp("insert", "users", i, `"name": "x"`), gatewayOp("delete", "users", i, "")}
	}
	m.expectReply(`"code":"too_large"`, append(each(490, passOn), others...)...)
	m.expectReply(`"results"`, append(each(100, passOn), others...)...)

	line := func(id int, values string) string { return gatewayOp("update", "line", id, values) }
	m.expectReply(`"results"`, each(900, func(i int) []string { return []string{line(i, fmt.Sprint(`"n": 1, "place": `, i-1))} })...)
	m.expectReply(`"total":450}`, each(450, func(i int) []string {
		return []string{gatewayOp("delete", "line", i, ""), gatewayOp("add", "invoice", 1, `"total": 1`)}
	})...)
	wantAtMost("embedded rows", "invoice", 1)
	for _, hidden := range [][]string{
		{line(500, `"n": -1`), line(501, `"n": 2`), line(500, `"n": 1`)},
		{line(500, `"place": 600`), line(601, `"place": 1000`)},
		{line(500, `"place": 600`), gatewayOp("delete", "line", 601, "")},
		{gatewayOp("add", "invoice", 1, `"total": -500`), line(500, `"n": 2`), gatewayOp("add", "invoice", 1, `"total": 500`)},
	} {
		m.expectReply(`"code":"invalid"`, hidden...)
	}
	m.rollback()
	m.expectReply(`"bal":2481}`, add("kept", 1))
	m.expectReply(`"bal":991}`, add("checked", 1))
}
