package mongo

import (
	"context"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestEveryUpdateMeetsTheWholeValidator(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"OfARowThatBreaksACheck": brokenCheckLiftsNoOther,
		"ButNoSoundRowIsFrozen":  lateRuleFreezesNoSoundRow,
		"OfARowThatAwaitsAFill":  unfilledRowTakesUpdates,
	})
}

// checkedAccounts takes no overdraft, and no empty note.
func checkedAccounts() *record.Table {
	t := accounts()
	for i := range t.Columns {
		t.Columns[i].Number = i + 1
	}
	compare := func(op record.ExprOp, column int, to record.Value) record.Expr {
		typ := t.Columns[column].Type
		return record.Expr{Op: op, Type: record.Bool, Operands: []record.Expr{{Op: record.OpColumn, Type: typ, Column: column + 1}, {Op: record.OpConstant, Type: typ, Value: to.Bytes}}}
	}
	t.Checks = []record.Check{{Name: "covered", Holds: compare(">=", 1, record.IntValue(0))}, {Name: "noted", Holds: compare("<>", 2, record.TextValue(""))}}
	return t
}

// liveWith cuts over with the validators in place.
func (f *fixture) liveWith(rows ...record.Row) {
	f.copying().copied()
	for _, row := range rows {
		f.ok(f.apply(f.put(row)))
	}
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
}

func (f *fixture) wantSet(app *mongo.Database, taken bool, id int, fields ...any) {
	f.Helper()
	_, err := app.Collection("accounts").UpdateByID(f.ctx, id, store.Doc("$set", store.Doc(fields...)), options.UpdateOne().SetUpsert(true))
	f.require(taken && err == nil || !taken && store.HasCode(err, 121), "setting %v in document %d gave %v", fields, id, err)
}

func brokenCheckLiftsNoOther(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c, checkedAccounts())
	f.liveWith(account(1, 5, ""), account(2, 5, "ok"))
	app := f.entrances()[0]
	wantChecks := func() {
		f.Helper()
		f.wantSet(app, false, 1, "balance", -95)
		f.wantSet(app, false, 2, "balance", -95, "_tidemark", nil)
		f.wantSet(app, true, 2, "balance", 6.0)
	}
	wantChecks()
	f.wantSet(app, false, 3, "_tidemark", true)

	earlier := store.Doc("$or", bson.A{store.Doc("$jsonSchema", store.Doc("title", store.ValidatorTitle+"0")), store.Doc("_tidemark", store.Doc("$exists", true))})
	f.okay(store.Durably(f.ctx, f.admin, store.Doc("collMod", "accounts", "validator", earlier, "validationLevel", "moderate")))
	f.ok(f.side.UndoLateWork(f.ctx))
	wantChecks()

	f.wantSet(app, true, 1, "note", "mended")
	f.okay(f.side.SetAside(f.ctx, f.table, []record.Key{f.key(1)}, func(context.Context) ([]side.Entry, error) {
		return []side.Entry{{Key: f.key(1), Row: account(1, 5, "")}}, nil
	}))
	f.ok(f.side.Retire(f.ctx, true))
	wantChecks()
}

func unfilledRowTakesUpdates(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c, checkedAccounts())
	f.liveWith(account(1, 1, ""), account(2, 2, "ok"))
	revised := *f.table
	revised.Columns = append(revised.Columns, record.Column{Name: "once", Number: 4, Type: record.Bytes, Unfilled: true, Fill: record.NewRow(record.TextValue("a"))})
	revised.Indexes = []record.Index{{Name: "once", Unique: true, Columns: []int{0, 3}}}
	f.config.Tables, f.config.PlanRevision = []*record.Table{&revised}, 1
	f.side = f.open()
	f.ok(f.side.Reshape(f.ctx))
	f.ok(f.side.UndoLateWork(f.ctx))
	client, err := mongo.Connect(options.Client().ApplyURI(f.database.AppURL).SetServerAPIOptions(options.ServerAPI("1").SetStrict(true)))
	f.ok(err)
	defer func() { f.ok(client.Disconnect(f.ctx)) }()
	app := client.Database(f.database.Name)
	f.wantSet(app, true, 2, "balance", 3)
	f.wantSet(app, false, 2, "balance", -95)

	f.ok(f.side.BuildIndexes(f.ctx, &revised))
	filled, err := app.Collection("accounts").CountDocuments(f.ctx, store.Doc("once", []byte("a")))
	f.require(err == nil && filled == 2, "%d documents were filled (%v)", filled, err)
	f.wantSet(app, false, 3, "balance", 3)
	f.ok(f.side.Reshape(f.ctx))
	f.wantSet(app, false, 3, "balance", 3)
	f.ok(f.side.Retire(f.ctx, true))
	f.wantSet(app, true, 3, "once", []byte("0123456789abcdef"))
	f.wantSet(app, false, 3, "once", bson.Binary{Subtype: bson.TypeBinaryUUID, Data: []byte("0123456789abcdef")})
}

func lateRuleFreezesNoSoundRow(t *testing.T, c *mongotest.Cluster) {
	table := checkedAccounts()
	table.Columns[2].Width = 3
	table.Columns = append(table.Columns, record.Column{Name: "tier", Number: 4, Type: record.Int64}, record.Column{Name: "fee", Number: 5, Type: record.Int64, Generated: true, Inputs: []int{4}})
	f := newFixture(t, c, table)
	f.liveWith(record.NewRow(record.IntValue(3), record.IntValue(5), record.Value{}, record.Value{}, record.Value{}))
	app := f.entrances()[0]
	f.wantSet(app, true, 1, "note", "US")
	f.wantSet(app, true, 2, "tier", 2, "fee", 20)

	revised := *f.table
	tier, fee := record.Expr{Op: record.OpColumn, Type: record.Int64, Column: 4}, record.Expr{Op: record.OpColumn, Type: record.Int64, Column: 5}
	square := record.Expr{Op: "*", Type: record.Int64, Operands: []record.Expr{tier, tier}}
	revised.Checks = append(revised.Checks, record.Check{Name: "fee", Holds: record.Expr{Op: record.OpComputedAs, Type: record.Bool, Operands: []record.Expr{fee, square}}})
	revised.Indexes = []record.Index{{Name: "once", Unique: true, Columns: []int{0, 2}}}
	balance := 0
	wantPayments := func() {
		f.Helper()
		f.ok(f.side.UndoLateWork(f.ctx))
		balance++
		for id := 1; id <= 2; id++ {
			f.wantSet(app, true, id, "balance", balance)
			f.wantSet(app, false, id, "balance", -95)
		}
	}
	for range 2 { // the second revision only drops a rule
		f.config.Tables, f.config.PlanRevision = []*record.Table{new(revised)}, f.config.PlanRevision+1
		f.side = f.open()
		f.ok(f.side.Reshape(f.ctx))
		wantPayments()
		revised.Checks = slices.DeleteFunc(slices.Clone(revised.Checks), func(check record.Check) bool { return check.Name == "noted" })
	}

	catalog, err := f.side.Catalog(f.ctx)
	f.ok(err)
	f.shut(store.Doc("$or", catalog["accounts"].Options.Validator.Lookup("$or"))...) // as when v0.6.0 is stopped in a rollback
	f.wantSet(app, false, 3, "balance", 6)
	wantPayments()

	err = f.side.BuildIndexes(f.ctx, f.config.Tables[0])
	f.require(err != nil && strings.Contains(err.Error(), "blanks"), "the build gave %v", err)
	wantPayments()
	f.wantMatch("the build", "_id", 2, "fee", store.Doc("$eq", 4, "$type", "long"))
	f.wantSet(app, false, 2, "fee", 20)
	f.wantSet(app, true, 1, "note", "US ")
	f.ok(f.side.BuildIndexes(f.ctx, f.config.Tables[0]))
	wantPayments()
	f.wantSet(app, false, 1, "note", "US")
}
