package mongo

import (
	"errors"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestGatewayChangesOnlyWhatItNames(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"BeforeAndAfterFinish":     writesKeepOtherFields,
		"AndWhatIsComputedFromIt":  generatedColumnIsComputedWithoutTheSource,
		"AndCountsTheRowsItIsSent": readsCountRows,
	})
}

// operate runs one op on the row with the key 1. It leaves out the columns after the values.
func (f *fixture) operate(kind record.OpKind, values ...record.Value) {
	f.Helper()
	f.ok(f.tryOp(kind, values...).Err)
}

func (f *fixture) tryOp(kind record.OpKind, values ...record.Value) side.Outcome {
	op := record.Op{Kind: kind, Table: f.table, Key: f.key(1)}
	if rest := make([]record.Value, len(f.table.Columns)-1-len(values)); kind == record.Put || kind == record.Insert {
		op.Row = record.NewRow(slices.Concat([]record.Value{record.IntValue(1)}, values, rest)...)
	} else if unnamed := []record.Value{{State: record.Unchanged}}; kind != record.Get {
		op.Row = record.NewRow(slices.Concat(unnamed, values, slices.Repeat(unnamed, len(rest)))...)
	}
	return f.side.Execute(f.ctx, f.attempt, []side.Txn{{op}})[0]
}

func (f *fixture) wantMatch(when string, filter ...any) {
	f.Helper()
	stored, _ := f.admin.Collection("accounts").FindOne(f.ctx, store.Doc()).Raw()
	f.require(f.admin.Collection("accounts").FindOne(f.ctx, store.Doc(filter...)).Err() == nil, "after %s, the document is %v", when, stored)
}

func (f *fixture) finished() {
	f.ok(f.side.Retire(f.ctx, true))
	f.keepAfterEnd()
}

func writesKeepOtherFields(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Columns = append(table.Columns, record.Column{Name: "terms", Type: record.JSONB}, record.Column{Name: "code", Type: record.Text, Width: 3})
	f := newFixture(t, c, table).live()
	fee, err := bson.ParseDecimal128("19.99")
	f.ok(err)
	f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", 1.0, "terms", store.Doc("fee", fee), "code", "US")))
	f.operate(record.Add, record.IntValue(1))
	f.operate(record.Update)
	f.wantMatch("an add", "balance", 1, "terms.fee", fee, "code", "US", "note", store.Doc("$exists", false))

	f.finished()
	f.okay(f.admin.Collection("accounts").UpdateByID(f.ctx, 1, store.Doc("$set", store.Doc("tier", "gold"))))
	f.operate(record.Get)
	f.operate(record.Add, record.IntValue(1))
	f.wantMatch("an add beside a new field", "balance", 2, "terms.fee", fee, "tier", "gold")
	f.operate(record.Put, record.IntValue(7))
	f.wantMatch("a put", "balance", 7, "terms", store.Doc("$type", "null"), "note", store.Doc("$type", "null"), "tier", "gold")
}

func generatedColumnIsComputedWithoutTheSource(t *testing.T, c *mongotest.Cluster) {
	table := &record.Table{Name: "accounts", Key: []int{0}, Columns: []record.Column{
		{Name: "id", Number: 1, Type: record.Int64}, {Name: "balance", Number: 2, Type: record.Int64}, {Name: "held", Number: 3, Type: record.Int64},
		{Name: "free", Number: 4, Type: record.Int64, Generated: true, Inputs: []int{2, 3}},
	}}
	column := func(number int) record.Expr {
		return record.Expr{Op: record.OpColumn, Type: record.Int64, Column: number}
	}
	difference := record.Expr{Op: "-", Type: record.Int64, Operands: []record.Expr{column(2), column(3)}}
	table.Checks = []record.Check{{Name: "free", Holds: record.Expr{Op: record.OpComputedAs, Type: record.Bool, Operands: []record.Expr{column(4), difference}}}}
	f := newFixture(t, c, table).live()
	f.operate(record.Insert, record.IntValue(100), record.IntValue(30))
	f.wantMatch("an insert", "free", 70)
	f.finished()
	f.operate(record.Add, record.IntValue(1))
	f.wantMatch("an add", "free", 71)
	f.operate(record.Put, record.IntValue(50), record.IntValue(30), record.IntValue(71))
	f.wantMatch("a put of the value that was read", "free", 20)
	f.operate(record.Update, record.IntValue(60), record.IntValue(30), record.IntValue(5))
	f.wantMatch("an update that names it", "free", 5)
	f.operate(record.Update, record.Value{})
	f.wantMatch("a null input", "free", nil)
}

func readsCountRows(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Columns[2] = record.Column{Name: "note", Type: record.Array, Element: record.Bool}
	f := newFixture(t, c, table).live()
	f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", 1, "note", slices.Repeat(bson.A{true}, 10_000))))
	f.ctx = side.WithRoom(f.ctx, 30_000) // the row has 20 KB, and the document 70
	f.operate(record.Get)
}

func TestWriteAfterFinishErasesNoValueThatOnlyPostgresComputes(t *testing.T) {
	t.Parallel()
	table := checkedAccounts()
	table.Columns[2].Generated, table.Columns[2].Inputs, table.Checks = true, []int{2}, nil
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}), table)
	f.liveWith(account(1, 5, "V"))
	refuses := func(want error, kind record.OpKind, values ...record.Value) {
		f.Helper()
		err := f.tryOp(kind, values...).Err
		f.require(errors.Is(err, want), "op %d gave %v", kind, err)
	}
	five, six := record.IntValue(5), record.IntValue(6)
	refuses(side.ErrUnavailable, record.Add, six)
	refuses(side.ErrUnavailable, record.Put, six, record.TextValue("a guess"))
	f.finished()
	for _, kind := range []record.OpKind{record.Add, record.Update, record.Put} {
		refuses(side.ErrInvalid, kind, six)
	}
	f.operate(record.Put, five)
	f.wantMatch("a put of the same input", "note", "V")
	f.operate(record.Update, six, record.TextValue("VI"))
	f.wantMatch("an update that gives it", "note", "VI")
	f.operate(record.Update, six, record.Value{})
	f.operate(record.Add, six)
}
