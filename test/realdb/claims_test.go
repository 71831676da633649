package realdb

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/client/mongotx"
	"github.com/tidemark/tidemark/examples/transfers/mongoclaim"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// claimedPay has a plain rule, a nullable one, a composite one with a time in it, and a partial one.
const claimedPay = `
	CREATE TABLE pay (id bigint PRIMARY KEY, ref text NOT NULL, ext bigint, tenant int, at timestamptz, card text, state text, n bigint);
	CREATE UNIQUE INDEX by_ref ON pay (ref);
	CREATE UNIQUE INDEX by_ext ON pay (ext);
	CREATE UNIQUE INDEX by_time ON pay (tenant, at);
	CREATE UNIQUE INDEX open_card ON pay (card) WHERE state IN ('open', 'held');`

const payWithClaims = "mapping: {pay: {claims: true}}\n"

func claimsOf(rule string) string { return "_tidemark_claims.pay." + rule }

// everyClaim leaves out the documents that vouch for a collection of claims.
var everyClaim = bson.M{"owner": bson.M{"$exists": true}}

// gateway is the application's client.
type gateway struct {
	*migration
	*client.Client
}

func (m *migration) dialGateway() gateway {
	app, err := client.Dial(m.Context(), client.Config{Gateways: m.cli.Gateways})
	m.ok(err)
	m.Cleanup(app.Close)
	return gateway{m, app}
}

// want fails unless a transaction gets an error's code, or with no code succeeds.
func (g gateway) want(code string, ops ...client.Op) client.Result {
	g.Helper()
	result, err := g.Do(g.Context(), ops...)
	if failure, _ := errors.AsType[*client.Error](err); (err != nil) != (code != "") || err != nil && failure.Code != code {
		g.Fatalf("%v got %v, want %q", ops, err, code)
	}
	return result
}

// wantBy fails unless a get by a rule finds a row, or with the id 0 none.
func (g gateway) wantBy(id int64, rule string, values ...any) {
	g.Helper()
	if row := g.want("", client.GetBy("pay", rule, values...)).Rows[0]; row.Exists() != (id != 0) || id != 0 && row.Int("id") != id {
		g.Fatalf("by %s, %v finds %v, want row %d", rule, values, row.Map(), id)
	}
}

// keepsRules is one story that must go the same way on either side. It leaves the table as it was.
func (g gateway) keepsRules() {
	g.Helper()
	type row = client.Values
	const table, a, b, c, taken = "pay", 9001, 9002, 9003, client.CodeInvalid
	at := time.Date(2030, 1, 1, 0, 0, 0, 5000, time.UTC)
	insert := func(id int, v row) client.Op { return client.Insert(table, v, id) }
	update := func(id int, v row) client.Op { return client.Update(table, v, id) }

	g.want(taken, insert(a, row{"ref": "r7"}))
	g.want("", insert(a, row{"ref": "a", "ext": -1, "tenant": 1, "at": at, "card": "x", "state": "open"}), insert(b, row{"ref": "b"}))
	g.want(client.CodeExists, insert(a, row{"ref": "b"}))
	g.want(taken, insert(c, row{"ref": "c"}), insert(c+1, row{"ref": "c"}))
	g.want(taken, update(b, row{"ref": "a"}), update(a, row{"ref": "b"}))
	g.want("", update(a, row{"ref": "c"}), update(b, row{"ref": "a"}), update(a, row{"ref": "b"}))
	g.wantBy(a, "by_ref", "b")
	g.wantBy(0, "by_ref", "c")
	g.wantBy(7, "by_ref", "r7")

	g.want("", insert(c, row{"ref": "c"}))
	g.want(taken, update(b, row{"ext": -1}))
	g.want(taken, client.Add(table, row{"ext": -1}, b))
	g.want("", update(a, row{"ext": nil}), update(b, row{"ext": -1}))
	g.wantBy(b, "by_ext", -1)

	g.want(taken, update(b, row{"tenant": 1, "at": at}))
	g.want("", update(b, row{"tenant": 1, "at": at.Add(time.Microsecond)}), update(c, row{"tenant": 2, "at": at}))
	g.wantBy(a, "by_time", 1, at)
	g.wantBy(0, "by_time", 1, at.Truncate(time.Second))

	g.want("", update(b, row{"card": "x", "state": "closed"}), update(a, row{"state": "held"}))
	g.want(taken, update(b, row{"state": "open"}))
	g.wantBy(a, "open_card", "x")
	g.want("", client.Put(table, row{"ref": "b"}, a))
	g.wantBy(0, "open_card", "x")
	g.want("", update(b, row{"state": "open"}))

	g.want(client.CodeInvalid, client.GetBy(table, "by_ext", nil))
	g.want(client.CodeInvalid, client.GetBy(table, "by_time", 1))
	g.want(client.CodeInvalid, client.GetBy(table, "no_such_rule", 1))
	g.want(client.CodeInvalid, client.GetBy(table, "by_ref", "a"), client.Delete(table, a))
	if reply := g.ask("POST", "/v1/txn", `{"ops": [{"op": "get", "table": "`+table+`", "by": "by_ref", "key": ["c"]}]}`); !strings.Contains(reply, `"id":9003`) {
		g.Fatalf("a get by a rule over HTTP gives %s", reply)
	}
	g.want("", client.Delete(table, a), client.Delete(table, b), client.Delete(table, c))
}

// claimRef gives a payment a reference as an application with a plain driver does.
func (m *migration) claimRef(id int64, ref string) error {
	pay := m.app.Collection("pay")
	return mongotx.Run(m.Context(), pay, func(ctx context.Context) error {
		fields := bson.M{"ref": ref}
		if err := mongoclaim.Take(ctx, pay, "by_ref", id, ref, fields); err != nil {
			return err
		}
		_, err := pay.UpdateByID(ctx, id, mongoclaim.Set(fields), options.UpdateOne().SetUpsert(true))
		return err
	}, mongoclaim.Snapshot)
}

// wantWrongClaims fails unless `verify` lists just these, each as "key rule kind".
func (m *migration) wantWrongClaims(want ...string) {
	m.Helper()
	var report api.ProofReport
	code := m.cli.JSON(&report, "verify", "--full")
	var got []string
	for _, wrong := range report.Claims[0].Wrong {
		got = append(got, fmt.Sprint(strings.Join(strings.Fields(string(wrong.Key)), ""), " ", wrong.Rule, " ", wrong.Kind))
	}
	if slices.Sort(got); !slices.Equal(got, want) || (code == 0) != (want == nil) {
		m.Fatalf("verify exits with %d and lists the claims %q, want %q", code, got, want)
	}
}

const somePayments = `
	INSERT INTO pay SELECT g, 'r' || g, nullif(g % 3, 0) * 10000 + g, g % 5, '2020-01-01'::timestamptz + g * interval '250 microseconds',
		'c' || g / 2, (ARRAY['open', 'closed'])[1 + g % 2], 0 FROM generate_series(1, 2000) g;`

func TestClaimsKeepEveryRuleOfAShardedTable(t *testing.T) {
	m := prepare(t, setup{schema: claimedPay + somePayments + acct, mongo: mongotest.Options{Shards: 2}})
	if said := m.cli.Must("check", "-f", m.file()); !strings.Contains(said, `["by_ext" "by_ref" "by_time" "open_card"]`) || !strings.Contains(said, "pay: {claims: true}") {
		t.Fatalf("check does not say how to shard the table:\n%s", said)
	}
	m.fileLines = payWithClaims + "tables: [pay]"
	m.start()
	m.cli.Ready()
	var stats struct {
		Shards map[string]struct{ Count int }
	}
	m.ok(m.admin.RunCommand(t.Context(), bson.M{"collStats": "pay"}).Decode(&stats))
	for _, shard := range m.mongo.Sets {
		if count := stats.Shards[shard.Name].Count; count < 900 {
			t.Fatalf("a shard has %d of 2000 rows", count)
		}
	}
	if _, err := m.app.Collection(claimsOf("by_ref")).DeleteMany(t.Context(), bson.M{}); err == nil {
		t.Fatal("the application can delete the claims of a standby")
	}
	g := m.dialGateway()
	g.keepsRules()
	// Row 4's card is stored apart, so that the log leaves it out of the update that brings the row under the partial rule.
	m.sql(`ALTER TABLE pay ALTER card SET STORAGE EXTERNAL; UPDATE pay SET card = repeat('long', 600), state = 'closed' WHERE id = 4`)
	m.awaitDocuments(1, "pay", bson.M{"_id": 4, "state": "closed"})
	m.settle()
	m.sql(`UPDATE pay SET state = 'open' WHERE id = 4; UPDATE pay SET ref = 'last' WHERE id = 1; UPDATE pay SET ref = 'r1' WHERE id = 2`)
	m.cli.Must("cutover")
	m.wantDocuments(1, claimsOf("by_ref"), bson.M{"_id": "r1", "owner": 2})
	g.want(client.CodeInvalid, client.Update("pay", client.Values{"card": strings.Repeat("long", 600)}, 6))
	g.keepsRules()

	pay := m.app.Collection("pay")
	refused := func(_ any, err error) {
		t.Helper()
		if failure, ok := errors.AsType[mongo.ServerError](err); !ok || !failure.HasErrorCode(121) {
			t.Fatalf("a write with no claim got %v", err)
		}
	}
	m.wantInvalid("gateway, or as")(pay.InsertOne(t.Context(), bson.M{"_id": int64(9000), "ref": "r9"}))
	refusesUnawareWriters := func(id int64) {
		t.Helper()
		old := m.find("pay", bson.M{"_id": id})[0]
		refused(pay.InsertOne(t.Context(), bson.M{"_id": int64(9000), "ref": "r9"}))
		refused(pay.UpdateByID(t.Context(), id, bson.M{"$set": bson.M{"ref": "r9"}}))
		refused(pay.UpdateByID(t.Context(), id, bson.M{"$set": bson.M{"state": "closed"}}))
		refused(pay.UpdateByID(t.Context(), id+1, bson.M{"$set": bson.M{"state": "open"}}))
		m.did(pay.UpdateByID(t.Context(), id, bson.M{"$inc": bson.M{"n": 1}, "$set": bson.M{"state": "held"}}))
		ref := old.Lookup("ref").StringValue()
		if err := m.claimRef(id+5000, ref); !errors.Is(err, mongoclaim.ErrTaken) {
			t.Fatalf("a driver's claim of a value in use got %v", err)
		}
		m.ok(m.claimRef(id, "new"+ref))
		refused(pay.ReplaceOne(t.Context(), bson.M{"_id": id}, old))
		refused(pay.UpdateByID(t.Context(), id, bson.M{"$set": old}))
		m.remove("pay", id)
		clitest.Eventually(t, "the refused claim to be let go", func() bool { return m.claimRef(id+5000, ref) == nil })
		refused(pay.InsertOne(t.Context(), old))
		for _, whole := range []any{bson.M{"$set": old}, bson.M{"$setOnInsert": old}, bson.A{bson.M{"$set": old}}} {
			refused(pay.UpdateByID(t.Context(), id, whole, options.UpdateOne().SetUpsert(true)))
		}
	}
	refusesUnawareWriters(10)
	m.wantWrongClaims()

	m.did(m.app.Collection(claimsOf("by_ref")).DeleteOne(t.Context(), bson.M{"_id": "r20"}))
	m.set(claimsOf("open_card"), "c11", bson.M{"owner": 23})
	m.did(m.admin.Collection("pay").UpdateByID(t.Context(), 24, bson.M{"$unset": bson.M{"_tidemark_claimed.by_time": 1}}, options.UpdateOne().SetBypassDocumentValidation(true)))
	m.wantWrongClaims("[20] by_ref missing", "[22] open_card another's", "[24] by_time receipt")
	m.cli.Refused("wrong claims", "finish")
	m.cli.Must("repair")
	m.wantWrongClaims()
	m.did(m.app.Collection(claimsOf("by_ref")).DeleteMany(t.Context(), everyClaim))
	m.cli.Refused("wrong claims", "verify", "--full")
	m.cli.Must("repair")
	m.wantDocuments(2000, claimsOf("by_ref"), everyClaim)

	if said := m.cli.Must("finish"); !strings.Contains(said, "go on claiming") {
		t.Fatalf("finish does not say what stays:\n%s", said)
	}
	m.fileLines = "tables: [acct]"
	clitest.Eventually(t, "the next wave to start", func() bool { return m.cli.Status().Phase == api.Finished })
	m.start()
	refusesUnawareWriters(30)
	g.keepsRules()
}

func TestLostClaimsLetNoValueBeTaken(t *testing.T) {
	m := migrate(t, setup{schema: claimedPay + somePayments, file: payWithClaims, mongo: mongotest.Options{Shards: 2}})
	m.cutover()
	g, claims := m.dialGateway(), m.admin.Collection(claimsOf("by_ref"))
	for i, lose := range []func(){
		func() { m.ok(claims.Drop(t.Context())) },
		func() { m.did(claims.DeleteMany(t.Context(), bson.M{})) },
	} {
		m.cli.Must("pause") // which holds the fill back
		lose()
		g.wantBy(7, "by_ref", "r7")
		g.wantBy(0, "by_ref", "free")
		if err := m.claimRef(9001, "r7"); !errors.Is(err, mongoclaim.ErrIncomplete) {
			t.Fatalf("with no claims, a driver's duplicate got %v", err)
		}
		reply := g.ask("POST", "/v1/txn", `{"ops": [{"op": "insert", "table": "pay", "key": [9001], "values": {"ref": "r7"}}]}`)
		if !strings.Contains(reply, "filled in again") {
			t.Fatalf("with no claims, the gateway's duplicate got %s", reply)
		}
		g.want("", client.Update("pay", client.Values{"n": 1, "ext": -1 - i}, 7), client.Delete("pay", 8+i))

		m.cli.Must("resume")
		m.awaitDocuments(256, claims.Name(), bson.M{"owner": nil})
		g.want(client.CodeInvalid, client.Insert("pay", client.Values{"ref": "r7"}, 9001))
		m.ok(m.claimRef(int64(9002+i), fmt.Sprint("r", 8+i)))
		m.wantWrongClaims()
	}
	m.rollback()
}

func TestGetByARuleThatAnIndexKeeps(t *testing.T) {
	m := migrate(t, setup{schema: claimedPay + somePayments})
	m.cutover()
	m.dialGateway().keepsRules()
}

func TestClaimsFollowTheRules(t *testing.T) {
	m := migrate(t, setup{schema: claimedPay + somePayments + "UPDATE pay SET n = id", file: payWithClaims})
	g := m.dialGateway()
	m.ok(m.admin.Collection(claimsOf("by_ref")).Drop(t.Context()))
	m.awaitDocuments(2000, claimsOf("by_ref"), everyClaim)
	m.sql("CREATE UNIQUE INDEX by_n ON pay (n); DROP INDEX by_ext")
	m.cutover()
	g.want(client.CodeInvalid, client.Update("pay", client.Values{"n": 2}, 1))
	g.want("", client.Update("pay", client.Values{"ext": 20002}, 1))
	m.wantDocuments(0, claimsOf("by_ext"), bson.M{})

	m.asAdmin("ALTER INDEX by_ref RENAME TO by_reference", "ALTER TABLE pay RENAME card TO pan")
	m.settle()
	clitest.Eventually(t, "the gateway to hear of the new name", func() bool {
		_, err := g.Do(t.Context(), client.GetBy("pay", "by_reference", "r3"))
		return err == nil
	})
	g.wantBy(3, "by_reference", "r3")
	g.want(client.CodeInvalid, client.Update("pay", client.Values{"ref": "r2"}, 1))
	m.ok(m.claimRef(1, "under the old name"))

	// A row that is put back as the source has it takes its claims again.
	m.wantWrongClaims()
	m.asAdmin("ALTER TABLE pay ADD CONSTRAINT no_x CHECK (md5(ref) NOT IN (md5('x5'), md5('x7')))")
	m.cli.Must("waive", "no_x")
	g.want("", client.Update("pay", client.Values{"ref": "x5"}, 5), client.Update("pay", client.Values{"ref": "x7"}, 7))
	g.want("", client.Update("pay", client.Values{"ref": "r7"}, 9))
	clitest.Eventually(t, "the source to refuse the rows", func() bool { return len(m.mismatches()) == 3 })
	m.cli.Refused("another document has", "set-aside", "pay", "[7]")
	m.cli.Must("set-aside", "pay", "[5]", "[7]", "[9]")
	g.wantBy(5, "by_reference", "r5")
	m.wantWrongClaims()

	m.asAdmin("CREATE UNIQUE INDEX late ON pay (pan, state)")
	m.cli.Refused(`"late"`, "finish")
	m.rollback()
	m.cutover()
	g.want(client.CodeInvalid, client.Update("pay", client.Values{"pan": "c2"}, 3))
	m.wantWrongClaims()
	m.rollback()
	m.cli.Must("abort")
	left, err := m.admin.ListCollectionNames(t.Context(), bson.M{"name": bson.M{"$regex": `claims|\.due$`}})
	if m.ok(err); len(left) > 0 {
		t.Fatalf("abort leaves %q", left)
	}
}

func TestClaimsWaitForEachValueToHaveItsOneSpelling(t *testing.T) {
	const long = "1234567890123456789012345678901234567890"
	m := prepare(t, setup{file: payWithClaims, schema: `
		CREATE TABLE pay (id bigint PRIMARY KEY, num numeric CONSTRAINT by_num UNIQUE); INSERT INTO pay VALUES (1, 1.10), (2, ` + long + `.0)`})
	m.start()
	m.awaitBlocker("it would miss duplicates")
	m.sql("UPDATE pay SET num = " + long + " WHERE id = 2")
	m.awaitDocuments(1, "pay", bson.M{"num": long})
	clitest.Eventually(t, "the migration to go on", func() bool {
		m.cli.Run("resume")
		return m.cli.Status().Ready
	})
	m.cutover()
	g := m.dialGateway()
	g.want(client.CodeInvalid, client.Insert("pay", client.Values{"num": long}, 3))
	g.wantBy(2, "by_num", long+".00")
	g.wantBy(1, "by_num", "1.1"+strings.Repeat("0", 40))
}
