package realdb

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

const (
	cartSchema = `
		CREATE TABLE carts (shop int, id int, n int, PRIMARY KEY (shop, id));
		CREATE TABLE picks (id int PRIMARY KEY, shop int NOT NULL, cart int NOT NULL, n int CHECK (n < 4), UNIQUE (shop, cart, n),
			FOREIGN KEY (shop, cart) REFERENCES carts ON DELETE CASCADE);
		CREATE TABLE wraps (id int PRIMARY KEY, pick int NOT NULL REFERENCES picks DEFERRABLE INITIALLY DEFERRED, n int);
		CREATE INDEX ON wraps (pick);
		CREATE UNIQUE INDEX one_large_wrap ON wraps (pick) WHERE n > 2;
		CREATE TABLE tags (pick int REFERENCES picks ON DELETE CASCADE, id int, n int, day date, weight real, PRIMARY KEY (pick, id));
		CREATE TABLE coupons (shop int, cart int, n int, PRIMARY KEY (shop, cart), FOREIGN KEY (shop, cart) REFERENCES carts ON DELETE RESTRICT DEFERRABLE INITIALLY DEFERRED);
		ALTER TABLE picks REPLICA IDENTITY FULL;
		ALTER TABLE wraps REPLICA IDENTITY FULL`
	cartFile = `
accept_lost: [picks_pkey, wraps_pkey]
mapping:
  picks: {embed: {in: carts}}
  wraps: {embed: {in: picks}}
  tags: {embed: {in: picks}}
  coupons: {embed: {in: carts, field: coupon, one: true}}`
)

// randomCartOp draws from so few keys that most ops meet another's rows.
func randomCartOp(r *rand.Rand) string {
	tables := []struct {
		name, key string
		columns   []string
	}{
		{"carts", fmt.Sprint(r.IntN(2), ",", r.IntN(2)), nil},
		{"picks", fmt.Sprint(r.IntN(4)), []string{fmt.Sprint(`"shop":`, r.IntN(2)), fmt.Sprint(`"cart":`, r.IntN(2))}},
		{"wraps", fmt.Sprint(r.IntN(3)), []string{fmt.Sprint(`"pick":`, r.IntN(3))}},
		{"tags", fmt.Sprint(r.IntN(4), ",", r.IntN(2)), nil},
		{"coupons", fmt.Sprint(r.IntN(2), ",", r.IntN(2)), nil},
	}
	table, kind := tables[r.IntN(7)%len(tables)], []string{"get", "delete", "put", "put", "insert", "update", "add"}[r.IntN(7)]
	values := []string{fmt.Sprint(`"n":`, r.IntN(5))}
	for _, column := range table.columns {
		if kind != "update" && kind != "add" || r.IntN(3) == 0 {
			values = append(values, column)
		}
	}
	if kind == "get" || kind == "delete" {
		values = nil
	}
	return fmt.Sprintf(`{"op": %q, "table": %q, "key": [%s], "values": {%s}}`, kind, table.name, table.key, strings.Join(values, ","))
}

func TestGatewayGivesOneAnswerAboutEmbeddedRows(t *testing.T) {
	m := migrate(t, setup{schema: cartSchema, file: cartFile, up: []string{"--gateways", "2"}, mongo: mongotest.Options{Shards: 2}})
	r, code := rand.New(rand.NewPCG(*familySeed, 0)), regexp.MustCompile(`"code":"\w+"`)
	answer := func(txn []string) string {
		reply := m.transact(txn...)
		if refusal := code.FindString(reply); refusal != "" {
			return refusal
		}
		results, _, _ := strings.Cut(reply, `,"side":`)
		return results
	}
	txns := make([][]string, *familySteps)
	for i := range txns {
		for range 1 + r.IntN(3) {
			txns[i] = append(txns[i], randomCartOp(r))
		}
	}
	cart, pick := `{"op": "put", "table": "carts", "key": [7, 7], "values": {}}`, func(id, n int) string {
		return gatewayOp("put", "picks", id, fmt.Sprint(`"shop": 7, "cart": 7, "n": `, n))
	}
	txns = append(txns,
		[]string{gatewayOp("put", "wraps", 7, `"pick": 7`), cart, pick(7, 1), pick(8, 2)},
		[]string{pick(7, 2), pick(8, 1)}, []string{pick(9, 4), pick(9, 3)}, []string{pick(9, 1), gatewayOp("update", "picks", 10, `"n": 1`)},
		[]string{gatewayOp("delete", "picks", 7, ""), pick(7, 3), gatewayOp("get", "wraps", 7, "")})
	var answers []string
	for _, txn := range txns {
		answers = append(answers, answer(txn))
	}
	for _, kind := range []string{`"row":{`, `"invalid"`, `"exists"`, `"not_found"`} {
		if !strings.Contains(strings.Join(answers, ""), kind) {
			t.Fatalf("no answer has %s", kind)
		}
	}
	want := m.rows()
	m.sql("DELETE FROM coupons; DELETE FROM wraps; DELETE FROM carts")
	m.cutover()
	for i, txn := range txns {
		if got := answer(txn); got != answers[i] {
			t.Fatalf("transaction %d, %s, gets %s from MongoDB, and got %s from PostgreSQL; once more: %s", i, txn, got, answers[i], m.transact(txn...))
		}
	}
	m.rollback()
	m.wantSame("after the same transactions on the target, the source", m.rows(), want)

	m.cutover()
	m.raceForChildKeys()
	m.cli.Must("finish")
	m.expectReply(`"n":0`, pick(8, 0))
	m.insert("carts", bson.M{"_id": bson.D{{Key: "shop", Value: 8}, {Key: "id", Value: 8}}, "picks": bson.A{bson.M{"id": 8}}})
	m.expectReply("has the key of another", gatewayOp("update", "picks", 8, `"n": 1`))
	m.wantDocuments(2, "carts", bson.M{"picks.id": 8})
}

// raceForChildKeys has two gateways insert the same children under different parents.
func (m *migration) raceForChildKeys() {
	const first, keys = 100, 30
	inserts := make([]func(int), len(m.cli.Gateways))
	for i, gateway := range m.cli.Gateways {
		c, err := client.Dial(m.Context(), client.Config{Gateways: []string{gateway}, Token: m.cli.Token})
		m.ok(err)
		defer c.Close()
		m.did(c.Do(m.Context(), client.Put("carts", nil, 9, i)))
		inserts[i] = func(id int) {
			_, _ = c.Do(m.Context(), client.Insert("picks", client.Values{"shop": 9, "cart": i}, id)) // One of the two is refused.
		}
	}
	for id := first; id < first+keys; id++ {
		var racing sync.WaitGroup
		for _, insert := range inserts {
			racing.Go(func() { insert(id) })
		}
		racing.Wait()
		m.wantDocuments(1, "carts", bson.M{"picks.id": id})
	}
}

func TestValidatorTakesJustTheFamiliesThatComeBack(t *testing.T) {
	type (
		M = bson.M
		A = bson.A
	)
	m := migrate(t, setup{schema: cartSchema, file: cartFile})
	m.cutover()
	id := 0
	insert := func(cart M) (any, error) {
		id++
		cart["_id"] = bson.D{{Key: "shop", Value: 1}, {Key: "id", Value: id}}
		return m.app.Collection("carts").InsertOne(t.Context(), cart)
	}
	tagged := func(tags ...any) M { return M{"picks": A{M{"id": 1, "tags": tags}}} }
	midnight := time.Date(2027, 1, 7, 0, 0, 0, 0, time.UTC)
	for words, carts := range map[string][]M{
		"bsonType":              {{"picks": nil}, {"picks": A{nil}}, {"picks": M{"id": 1}}, {"coupon": A{}}, {"picks": A{A{}}}, tagged(M{"id": "x"})},
		"additionalProperties":  {{"picks": A{M{"id": 1, "cart": 1}}}, {"coupon": M{"_id": 1}}},
		"required":              {{"picks": A{M{"n": 1}}}},
		"picks_pkey":            {{"picks": A{M{"id": 1}, M{"id": 1.0}}}},
		"picks_n_check":         {{"picks": A{M{"id": 1}, M{"id": 2, "n": 4}}}},
		"picks_shop_cart_n_key": {{"picks": A{M{"id": 1, "n": 1}, M{"id": 2, "n": 1}}}},
		"wraps_pkey":            {{"picks": A{M{"id": 1, "wraps": A{M{"id": 1}}}, M{"id": 2, "wraps": A{M{"id": 1}}}}}},
		"one_large_wrap":        {{"picks": A{M{"id": 1, "wraps": A{M{"id": 1, "n": 3}, M{"id": 2, "n": 4}}}}}},
		"tags_pkey":             {tagged(M{"id": 1}, M{"id": 1})},
		"midnight":              {tagged(M{"id": 1, "day": midnight.Add(time.Hour)})},
		"float32 holds exactly": {tagged(M{"id": 1, "weight": 0.1})},
	} {
		for _, cart := range carts {
			m.wantInvalid(words)(insert(cart))
		}
	}
	m.did(insert(M{}))
	m.did(insert(M{"coupon": M{}, "picks": A{
		M{"id": 2, "tags": A{M{"id": 1, "day": midnight, "weight": 0.5}}, "wraps": A{M{"id": 1, "n": 3}, M{"id": 2, "n": 2}, M{"id": 3}}},
		M{"id": 1, "tags": A{M{"id": 1}}, "wraps": A{M{"id": 4, "n": 3}}},
	}}))
	if m.rollback(); len(m.rows()) != 11 {
		t.Errorf("the source has %q", m.rows())
	}
}
