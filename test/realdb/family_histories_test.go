package realdb

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

var (
	familySeed  = flag.Uint64("family-seed", 1, "the seed of the random histories of embedded rows")
	familySteps = flag.Int("family-steps", 400, "how many steps each of those histories has")
)

const (
	bills      = 24
	billSchema = `
		CREATE TABLE bills (id bigint PRIMARY KEY, note int NOT NULL);
		CREATE TABLE items (id bigserial PRIMARY KEY, bill bigint NOT NULL REFERENCES bills ON DELETE CASCADE ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED,
			place int NOT NULL, qty int NOT NULL CHECK (qty >= 0), CONSTRAINT by_bill UNIQUE (bill, id));
		ALTER TABLE items REPLICA IDENTITY USING INDEX by_bill;
		CREATE TABLE levies (item bigint REFERENCES items ON DELETE CASCADE ON UPDATE CASCADE, code text, rate int NOT NULL, PRIMARY KEY (item, code));
		CREATE TABLE payers (bill bigint PRIMARY KEY REFERENCES bills ON DELETE CASCADE ON UPDATE CASCADE, zip int NOT NULL);
		INSERT INTO bills SELECT g, 0 FROM generate_series(0, 23) g;
		INSERT INTO items (bill, place, qty) SELECT g % 24, g % 5, 1 FROM generate_series(1, 96) g;
		INSERT INTO levies SELECT g, 'vat', 20 FROM generate_series(1, 96, 2) g;
		INSERT INTO payers SELECT g, 1 FROM generate_series(0, 23, 2) g`
	billFile = `
accept_lost: [items_pkey, items_id_seq]
mapping:
  items: {embed: {in: bills, order_by: [place]}}
  levies: {embed: {in: items}}
  payers: {embed: {in: bills, field: payer, one: true}}`
)

// These are the documents as an application would declare them.
type (
	bill struct {
		ID    int64 `bson:"_id"`
		Note  int
		Items []billItem
		Payer *struct{ Zip int }
	}
	billItem struct {
		ID         int64
		Place, Qty int
		Levies     []levy
	}
	levy struct {
		Code string
		Rate int
	}
)

// billRows returns the documents in the form of rows, by way of the driver alone.
func (m *migration) billRows() (rows []string) {
	for _, document := range m.find("bills", bson.M{}) {
		var b bill
		m.ok(bson.Unmarshal(document, &b))
		if rows = append(rows, fmt.Sprintf("bills (%d,%d)", b.ID, b.Note)); b.Payer != nil {
			rows = append(rows, fmt.Sprintf("payers (%d,%d)", b.ID, b.Payer.Zip))
		}
		for _, item := range b.Items {
			rows = append(rows, fmt.Sprintf("items (%d,%d,%d,%d)", item.ID, b.ID, item.Place, item.Qty))
			for _, l := range item.Levies {
				rows = append(rows, fmt.Sprintf("levies (%d,%s,%d)", item.ID, l.Code, l.Rate))
			}
		}
	}
	slices.Sort(rows)
	return rows
}

func (m *migration) wantSame(what string, got, want []string) {
	m.Helper()
	if text := difference(got, want); text != "" || len(want) == 0 {
		m.Fatalf("%s has %s", what, text)
	}
}

// rowSteps have the bills $a and $b, an item $i of bill $a, a small number $n, and a number $new that has not been used.
var rowSteps = []string{
	"INSERT INTO bills VALUES ($a, $n) ON CONFLICT (id) DO UPDATE SET note = $new",
	"INSERT INTO items VALUES ($new, $a, $n, 1); INSERT INTO levies VALUES ($new, 'vat', $n); INSERT INTO bills VALUES ($a, 0) ON CONFLICT DO NOTHING",
	"WITH l AS (INSERT INTO levies SELECT $new, 'first', 1 FROM bills WHERE id = $a RETURNING item) INSERT INTO items SELECT item, $a, $n, 1 FROM l",
	"INSERT INTO items SELECT $new, id, $n, 2 FROM bills WHERE id = $a",
	"UPDATE items SET qty = qty + 1, place = $n WHERE id = $i",
	"UPDATE items SET bill = b.id FROM bills b WHERE items.id = $i AND b.id = $b",
	"UPDATE items SET bill = $a + $b - bill WHERE bill IN ($a, $b) AND (SELECT count(*) FROM bills WHERE id IN ($a, $b)) = 2",
	"UPDATE items SET id = $new WHERE id = $i",
	"DELETE FROM items WHERE id = $i",
	"INSERT INTO levies SELECT id, 'c$new', $n FROM items WHERE id = $i",
	"UPDATE levies SET rate = rate + 1 WHERE item = $i",
	"UPDATE levies SET item = other.id, code = code || $new FROM (SELECT id FROM items WHERE bill = $b LIMIT 1) other WHERE item = $i",
	"UPDATE levies SET rate = $new WHERE item = $i; UPDATE items SET bill = b.id FROM bills b WHERE items.id = $i AND b.id = $b",
	"DELETE FROM levies WHERE item = $i",
	"INSERT INTO payers SELECT id, $n FROM bills WHERE id = $a ON CONFLICT (bill) DO UPDATE SET zip = $new",
	"DELETE FROM payers WHERE bill = $b; UPDATE payers SET bill = b.id FROM bills b WHERE bill = $a AND b.id = $b",
	"DELETE FROM bills WHERE id = $a AND $n < 3",
	"UPDATE bills SET id = $b WHERE id = $a AND NOT EXISTS (SELECT FROM bills WHERE id = $b)",
}

// familyHistory makes random changes on either side.
type familyHistory struct {
	*migration
	*rand.Rand
	last int64
}

func (h *familyHistory) next() int64 { h.last++; return h.last }

// pick favours a few bills.
func (h *familyHistory) pick() int64 { return h.Int64N(1 + h.Int64N(bills)) }

func (h *familyHistory) changeRows() {
	conn := h.pg.Connect(h, pgtest.App)
	for range *familySteps {
		a := h.pick()
		h.did(conn.Exec(h.Context(), strings.NewReplacer("$a", fmt.Sprint(a), "$b", fmt.Sprint(h.pick()), "$new", fmt.Sprint(h.next()), "$n", fmt.Sprint(h.IntN(9)),
			"$i", fmt.Sprintf("(SELECT id FROM items WHERE bill = %d ORDER BY hashint8(id + %d) LIMIT 1)", a, h.last),
		).Replace(rowSteps[h.IntN(len(rowSteps))])))
	}
}

func (h *familyHistory) item() billItem {
	return billItem{ID: h.next(), Place: h.IntN(9), Qty: h.IntN(9), Levies: []levy{{"vat", h.IntN(9)}}[:h.IntN(2)]}
}

// stocked returns a bill, which it first makes or gives items if need be, and one of those.
func (h *familyHistory) stocked(id int64) (b bill, _ billItem) {
	found := h.app.Collection("bills").FindOne(h.Context(), bson.M{"_id": id, "items.0": bson.M{"$exists": true}})
	if found.Decode(&b) != nil {
		b = bill{ID: id, Items: []billItem{h.item(), h.item(), h.item()}}
		h.did(h.app.Collection("bills").ReplaceOne(h.Context(), bson.M{"_id": id}, b, options.Replace().SetUpsert(true)))
	}
	return b, b.Items[h.IntN(len(b.Items))]
}

func (h *familyHistory) changeDocuments() {
	type M = bson.M
	c := h.app.Collection("bills")
	for range *familySteps {
		a, item := h.stocked(h.pick())
		updates := []any{
			M{"$push": M{"items": h.item()}},
			M{"$push": M{"items": M{"$each": bson.A{h.item(), h.item()}, "$position": 0}}},
			M{"$push": M{"items": M{"$each": bson.A{h.item()}, "$sort": M{"qty": -1}, "$slice": 6}}},
			M{"$addToSet": M{"items": h.item()}, "$inc": M{"note": 1}},
			M{"$pop": M{"items": 2*h.IntN(2) - 1}},
			M{"$pull": M{"items": M{"id": item.ID}}},
			M{"$pullAll": M{"items": bson.A{item}}},
			M{"$inc": M{"items.$.qty": 1}}, M{"$max": M{"items.$[].qty": 3}}, M{"$min": M{"items.0.place": h.IntN(9)}},
			M{"$push": M{"items.$.levies": levy{fmt.Sprint("c", h.next()), 1}}},
			M{"$pull": M{"items.$[].levies": M{"code": "vat"}}},
			M{"$set": M{"items.$": h.item()}}, M{"$set": M{"items.$.id": h.next()}},
			M{"$set": M{"items": bson.A{h.item(), item}}}, M{"$unset": M{"items": 1}},
			M{"$set": M{"payer": M{"zip": h.IntN(9)}}}, M{"$set": M{"payer": nil}}, M{"$unset": M{"payer": 1}}, M{"$inc": M{"note": 1}},
			bson.A{M{"$set": M{"items": M{"$reverseArray": "$items"}}}},
			bson.A{M{"$set": M{"items": M{"$filter": M{"input": "$items", "cond": M{"$ne": bson.A{"$$this.id", item.ID}}}}}}},
		}
		switch step := h.IntN(len(updates)+12) - len(updates); {
		case step < 0:
			h.did(c.UpdateOne(h.Context(), M{"_id": a.ID, "items.id": item.ID}, updates[len(updates)+step]))
		case step == 0:
			h.did(c.DeleteOne(h.Context(), M{"_id": a.ID}))
		case step == 1:
			h.did(c.UpdateByID(h.Context(), a.ID, M{"$inc": M{"items.$[].levies.$[low].rate": 1}}, options.UpdateOne().SetArrayFilters([]any{M{"low.rate": M{"$lt": 9}}})))
		case step == 2:
			h.did(c.UpdateMany(h.Context(), M{"payer.zip": M{"$gte": 0}}, M{"$inc": M{"payer.zip": 1}}))
		default:
			h.moveItem(c, a.ID, item)
		}
	}
}

// moveItem gives an item to another bill, or trades it for one of that bill's. The writes are in any order, and in a transaction or not.
func (h *familyHistory) moveItem(c *mongo.Collection, from int64, item billItem) {
	to, other := h.stocked((from + 1 + h.Int64N(bills-1)) % bills)
	type write struct {
		id     int64
		update bson.M
	}
	writes := []write{
		{from, bson.M{"$pull": bson.M{"items": bson.M{"id": item.ID}}}}, {to.ID, bson.M{"$push": bson.M{"items": item}}},
		{to.ID, bson.M{"$pull": bson.M{"items": bson.M{"id": other.ID}}}}, {from, bson.M{"$push": bson.M{"items": other}}},
	}[:2+2*h.IntN(2)]
	order := h.Perm(len(writes))
	move := func(ctx context.Context) (_ any, err error) {
		for i := 0; i < len(order) && err == nil; i++ {
			_, err = c.UpdateByID(ctx, writes[order[i]].id, writes[order[i]].update)
		}
		return nil, err
	}
	if h.IntN(3) == 0 {
		h.did(move(h.Context()))
		return
	}
	session, err := h.app.Client().StartSession()
	h.ok(err)
	defer session.EndSession(h.Context())
	h.did(session.WithTransaction(h.Context(), move))
}

func TestRandomHistoriesOfFamiliesSurviveCutoversAndRollbacks(t *testing.T) {
	m := prepare(t, setup{schema: billSchema, file: billFile, mongo: mongotest.Options{Shards: 2}})
	h := familyHistory{migration: m, Rand: rand.New(rand.NewPCG(*familySeed, 0)), last: 1000}
	m.start()
	for range 2 {
		h.changeRows()
		want := m.rows()
		m.cutover()
		m.wantSame("after a cutover, the target", m.billRows(), want)
		h.changeDocuments()
		want = m.billRows()
		m.rollback()
		m.wantSame("after a rollback, the source", m.rows(), want)
	}
	m.cli.Must("verify", "--full")
}

func TestAChildIsNeverTakenFromAParentThatStillHasIt(t *testing.T) {
	m := migrate(t, setup{schema: billSchema, file: billFile})
	m.cutover()
	change := func(id int, operator string, fields bson.M) {
		m.did(m.app.Collection("bills").UpdateByID(t.Context(), id, bson.M{operator: fields}))
	}
	change(2, "$push", bson.M{"items": billItem{ID: 1, Qty: 7, Levies: []levy{}}})
	clitest.Eventually(t, "the second parent to be on record", func() bool {
		return strings.Contains(strings.Join(m.mismatches(), "\n"), `bills [2] `)
	})
	m.wantRows("SELECT bill, qty, code FROM items JOIN levies ON item = id WHERE id = 1", "(1,1,vat)")
	m.cli.Refused("", "rollback")

	change(1, "$pull", bson.M{"items": bson.M{"id": 1}})
	change(3, "$push", bson.M{"items": billItem{ID: 500, Levies: []levy{}}})
	m.rollback()
	m.wantSame("the source", m.rows(), m.billRows())
	m.wantRows("SELECT bill, qty, nextval('items_id_seq') > 500 FROM items WHERE id = 1", "(2,7,t)")
}

func TestAChildsOtherForeignKeyAndItsNewColumnHoldOnTheWayBack(t *testing.T) {
	m := migrate(t, setup{file: strings.Replace(billFile, "[", "[payers_zip_fkey, ", 1), schema: billSchema + `;
		CREATE TABLE zips (zip int PRIMARY KEY); INSERT INTO zips VALUES (1); ALTER TABLE payers ADD FOREIGN KEY (zip) REFERENCES zips`})
	m.cutover()
	m.set("bills", 1, bson.M{"payer": bson.M{"zip": 2}})
	m.awaitBlocker(`breaks the foreign key "payers_zip_fkey" at [1]`)
	m.cli.Refused("payers_zip_fkey", "rollback")
	m.insert("zips", bson.M{"_id": 2})

	m.asAdmin("ALTER TABLE items ADD memo text", "ALTER TABLE bills ADD memo text")
	m.expectReplyOnceFollowed(`"memo":"new"`, gatewayOp("update", "items", 1, `"memo": "new"`), gatewayOp("update", "bills", 1, `"memo": "too"`))
	m.rollback()
	m.wantRows("SELECT b.memo, i.memo, code FROM bills b JOIN items i ON bill = b.id JOIN levies ON item = i.id WHERE i.id = 1", "(too,new,vat)")
}
