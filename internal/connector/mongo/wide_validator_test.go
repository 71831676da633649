package mongo

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// wideTable has columns of five kinds, of which every other is required, and a check on each integer. The document is a row of it.
func wideTable(width int, name func(column int) string) (*record.Table, bson.M) {
	table, document := &record.Table{Name: "wide", Key: []int{0}, Columns: []record.Column{{Name: "id", Number: 1, Type: record.Int32, NotNull: true}}}, bson.M{}
	for i := range width {
		c := []record.Column{
			{Type: record.Int32}, {Type: record.Text, Native: fmt.Sprintf("character varying(%d)", 10+i%50)},
			{Type: record.Decimal, Native: "numeric(10,2)", Scale: new(2)}, {Type: record.Timestamp}, {Type: record.Bool},
		}[i%5]
		c.Name, c.Field, c.Number, c.NotNull = name(i), []string{name(i)}, i+2, i%2 == 0
		table.Columns, document[c.Name] = append(table.Columns, c), []any{7, "some text", 12.5, time.Unix(1e9, 0), true}[i%5]
		if c.Type == record.Int32 {
			operands := []record.Expr{{Op: record.OpColumn, Type: c.Type, Column: c.Number}, {Op: record.OpConstant, Type: c.Type, Value: record.IntValue(0).Bytes}}
			table.Checks = append(table.Checks, record.Check{Name: fmt.Sprint("covered", i), Holds: record.Expr{Op: ">=", Type: record.Bool, Operands: operands}})
		}
	}
	return table, document
}

func validatedBy(t testing.TB, db *mongo.Database, table *record.Table) (*mongo.Collection, bson.Raw) {
	codec := mapping.NewCodec(table)
	validator, _ := shape.Demands{Codec: codec, WithSchema: true, Breaches: shape.Breaches(codec, table.Checks, store.RefusesUnfit, shape.LateRules{})}.Validator()
	name := fmt.Sprint("wide", len(table.Columns))
	raw, err := bson.Marshal(validator)
	if err == nil {
		err = db.RunCommand(t.Context(), store.Doc("create", name, "validator", validator)).Err()
	}
	if err != nil {
		t.Fatal(err)
	}
	return db.Collection(name), raw
}

func TestWideValidatorSearchesForFewFieldsAndRefusesAsMuch(t *testing.T) {
	t.Parallel()
	db := mongotest.New(t, mongotest.Options{CacheGiB: 0.25}).Admin.Database("wide")
	name := func(i int) string { return fmt.Sprintf("é(%d|*%s", i, strings.Repeat("n", 50)) }
	table, document := wideTable(1595, name)
	wide, validator := validatedBy(t, db, table)
	quick, some := validator.Lookup("$or", "0", "$or", "0").DocumentOK()
	if named, _ := validator.Lookup("$or", "0", "$jsonSchema", "properties").Document().Elements(); !some || len(named) > 0 {
		t.Fatalf("the validator searches for %d fields", len(named))
	}
	document["_id"] = 1
	if _, err := wide.InsertOne(t.Context(), document); err != nil {
		t.Fatalf("%.1000v", err)
	}
	if err := wide.FindOne(t.Context(), quick).Err(); err != nil {
		t.Errorf("a sound document needs the slow way: %v", err)
	}
	twice := store.Doc("_id", 2)
	for field, value := range document {
		if field != "_id" {
			twice = append(twice, bson.E{Key: field, Value: value})
		}
	}
	if _, err := wide.InsertOne(t.Context(), append(twice, twice[1])); !store.HasCode(err, 121) || !strings.Contains(err.Error(), "each field once") {
		t.Errorf("a field twice gave %.300v", err)
	}
	set := func(column int, to any) bson.D { return store.Doc("$set", store.Doc(name(column), to)) }
	for _, c := range []struct {
		update bson.D
		words  string
	}{
		{set(1585, nil), ""}, {store.Doc("$unset", store.Doc(name(1), 1)), ""}, {set(1591, strings.Repeat("x", 51)), ""},
		{set(1591, strings.Repeat("x", 52)), "maxLength"}, {set(1, "\x00"), "pattern"}, {set(4, "true"), "bsonType"}, {set(1594, nil), "bsonType"},
		{set(5, int64(1<<31)), "maximum"}, {set(2, 0.125), "Decimal128"}, {set(1590, -1), "covered1590"}, {set(1595, 1), "additionalProperties"},
		{store.Doc("$set", store.Doc(name(0)+"\n", 1)), "additionalProperties"}, {store.Doc("$set", store.Doc(name(3)+"__us", "x")), "bsonType"}, {store.Doc("$unset", store.Doc(name(1594), 1)), "required"},
	} {
		_, err := wide.UpdateByID(t.Context(), 1, c.update)
		refusedRightly := store.HasCode(err, 121) && strings.Contains(err.Error(), c.words) && !strings.Contains(err.Error(), "covered1585")
		if c.words == "" && err != nil || c.words != "" && !refusedRightly {
			t.Errorf("%v gave %.300v, want %q", c.update, err, c.words)
		}
	}
}

func TestOnePassTakesJustWhatItsSchemaDoes(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25}).Admin.Database("wide").Collection("values")
	decimal := func(text string) bson.Decimal128 { d, _ := bson.ParseDecimal128(text); return d }
	now := time.Unix(1e9, 0)
	values := []any{
		nil, true, 0, -1, 32768, int64(1 << 31), int64(math.MinInt64), 2.0, 0.5, 0.125, 1e300, math.NaN(), math.Inf(1), math.Inf(-1), 1e8, -1e8,
		decimal("1.50"), decimal("1.505"), decimal("99999999.99"), decimal("1E8"), decimal("NaN"), decimal("-Infinity"), decimal("300"), decimal("1E-6000"),
		"", "ok", "éé", "long", "a\x00", "1.5", "10.0.0.1", bson.Symbol("ok"), []byte("ab"), now, bson.A{}, bson.A{1}, bson.A{"ok"}, bson.A{store.Doc("v", 1)}, bson.Undefined{},
		store.Doc(), store.Doc("v", 1), store.Doc("v", "ok"), store.Doc("v", nil), store.Doc("v", 1, "w", 1), store.Doc("date", now, "micros", 5), store.Doc("date", now, "micros", 1000), store.Doc("date", now), store.Doc("date", now, "micros", 5, "x", 1),
	}
	documents := []bson.D{store.Doc("_id", -1), store.Doc("_id", -2, "other", 1), store.Doc("_id", -3, mapping.BlankField, 1), store.Doc("_id", -4, "other.ts", 1), store.Doc("_id", -5, mapping.BlankField, 1, "other", 1)}
	for i, value := range values {
		documents = append(documents, store.Doc("_id", 2*i, "v", value), store.Doc("_id", 2*i+1, "v", store.Doc("v", value)))
	}
	if _, err := c.InsertMany(t.Context(), documents); err != nil {
		t.Fatal(err)
	}
	matching := func(filter bson.D) string {
		found, err := c.Distinct(t.Context(), "_id", filter).Raw()
		if err != nil {
			t.Fatal(err)
		}
		return found.String()
	}
	for _, column := range []record.Column{
		{Type: record.Int16}, {Type: record.Int32}, {Type: record.Int64}, {Type: record.Float64}, {Type: record.Bool}, {Type: record.Bytes}, {Type: record.Date}, {Type: record.JSONB},
		{Type: record.Text, Native: "character varying(2)"}, {Type: record.Literal, Native: "mood", Labels: []string{"ok"}}, {Type: record.Literal, Native: "inet"},
		{Type: record.Decimal, Native: "numeric"}, {Type: record.Decimal, Native: "numeric(10,2)", Scale: new(2)}, {Type: record.Decimal, Native: "numeric(5,-2)", Scale: new(0)},
		{Type: record.Timestamp}, {Type: record.Timestamp, As: mapping.AsMicros}, {Type: record.Int64, As: mapping.AsString}, {Type: record.Array, Element: record.Int32},
	} {
		for i := range 4 {
			column.Name, column.NotNull, column.Field = "v", i%2 == 0, []string{"v", "v"}[:1+i/2]
			codec := mapping.NewCodec(&record.Table{Name: "t", Key: []int{0}, Columns: []record.Column{{Name: "id", Type: record.Int32}, column}, Retired: []string{mapping.BlankField}})
			schema := codec.Schema()
			quick, left := codec.InOnePass(schema, slices.Repeat([]any{false}, 100))
			if got, want := matching(append(quick, store.Doc("$jsonSchema", store.Doc("properties", append(store.Doc(), left...)))...)), matching(store.Doc("$jsonSchema", schema)); got != want {
				t.Errorf("for %+v one pass takes\n%s, and the schema\n%s", column, got, want)
			}
		}
	}
}

func TestManyChecksAloneAreKeptInOnePass(t *testing.T) {
	t.Parallel()
	db := mongotest.New(t, mongotest.Options{CacheGiB: 0.25}).Admin.Database("wide")
	table, _ := wideTable(600, func(i int) string { return fmt.Sprint("c", i) })
	codec := mapping.NewCodec(table)
	validator, _ := shape.Demands{Codec: codec, Breaches: shape.Breaches(codec, table.Checks, store.RefusesSpellings, shape.LateRules{})}.Validator()
	if err := db.RunCommand(t.Context(), store.Doc("create", "finished", "validator", validator)).Err(); err != nil {
		t.Fatal(err)
	}
	for i, document := range []bson.D{store.Doc("c5", 1, "new", "field"), store.Doc("c5", -1), store.Doc("c5", -1, "c5", 1)} {
		if _, err := db.Collection("finished").InsertOne(t.Context(), document); i == 0 && err != nil || i > 0 && !strings.Contains(fmt.Sprint(err), "covered5") {
			t.Errorf("%v gave %.300v", document, err)
		}
	}
}

func BenchmarkValidatorOfAWideTable(b *testing.B) {
	const rows = 200
	db := mongotest.New(b, mongotest.Options{CacheGiB: 0.25}).Admin.Database("wide")
	for _, width := range []int{25, 100, 400, 1595} {
		table, document := wideTable(width, func(i int) string { return fmt.Sprint("c", i) })
		wide, _ := validatedBy(b, db, table)
		for id := range rows {
			document["_id"] = id
			if _, err := wide.InsertOne(b.Context(), document); err != nil {
				b.Fatal(err)
			}
		}
		b.Run(fmt.Sprint(width), func(b *testing.B) {
			for b.Loop() {
				if _, err := wide.UpdateMany(b.Context(), store.Doc(), store.Doc("$inc", store.Doc("c0", 1))); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*rows), "µs/document")
		})
	}
}
