package mongo

import (
	"math"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/record/recordtest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// oddValues are what an application might write into any field.
func oddValues() []any {
	values := []any{
		nil, true, int32(-7), int64(math.MaxInt64), int64(math.MinInt64), 0.25, -0.125, 19.99, 3.0, 1e18, 1234567890123.125, 123456789012345.25, math.NaN(), math.Inf(-1),
		"text", "7", "2020-01-01", bson.DateTime(0), bson.NewObjectID(), bson.Binary{Data: []byte("b")}, bson.A{}, store.Doc("a", 1), store.Doc("date", bson.DateTime(5), "micros", 7),
	}
	for _, text := range []string{"1.500", "1.505", "-0", "0E+900", "12E+3", "NaN", "Infinity", "99999999999999.99", "1234567890123456789012345678901.25"} {
		d, _ := bson.ParseDecimal128(text)
		values = append(values, d)
	}
	return values
}

// hasPaddedString reports whether a document has a string for a Decimal128, which reads only because an earlier release wrote such.
func hasPaddedString(codec *mapping.Codec, document bson.Raw, row record.Row) bool {
	written, _ := codec.AppendDocument(nil, row)
	fields, _ := document.Elements()
	return slices.ContainsFunc(fields, func(f bson.RawElement) bool {
		return f.Value().Type == bson.TypeString && bson.Raw(written).Lookup(f.Key()).Type == bson.TypeDecimal128
	})
}

func TestValidatorRefusesNoDocumentThatARowCanHold(t *testing.T) {
	t.Parallel()
	db := mongotest.New(t, mongotest.Options{CacheGiB: 0.25}).Admin.Database("unused")
	refused := 0
	try := func(r *rapid.T, shaped bool) {
		table := recordtest.Table().Draw(r, "table")
		tables, problems := mapping.Apply([]*record.Table{table}, mapping.Rules{table.Name: {OmitNulls: shaped, KeyFields: shaped}})
		if len(problems) > 0 {
			r.Skip(problems)
		}
		codec := mapping.NewCodec(tables[0])
		sound, err := codec.AppendDocument(nil, recordtest.Row(tables[0]).Draw(r, "row"))
		var fields bson.D
		if err != nil || bson.Unmarshal(sound, &fields) != nil {
			r.Fatal(err)
		}
		documents := []bson.D{fields}
		for i := range fields {
			documents = append(documents, slices.Delete(slices.Clone(fields), i, i+1))
			for _, value := range oddValues() {
				documents = append(documents, slices.Replace(slices.Clone(fields), i, i+1, bson.E{Key: fields[i].Key, Value: value}))
			}
		}
		validator, _ := shape.Demands{Codec: codec, WithSchema: true, Spellings: slices.DeleteFunc(codec.Spellings(), func(s mapping.Spelling) bool { return !s.Unfit })}.Validator()
		found, err := db.Aggregate(t.Context(), bson.A{store.Doc("$documents", store.Doc("$literal", documents)), store.Doc("$match", store.Doc("$nor", bson.A{validator}))})
		failing, err := store.All[bson.Raw](t.Context(), found, err)
		if err != nil {
			r.Fatal(err)
		}
		for _, document := range failing {
			if row, err := codec.AppendRow(nil, document); err == nil && !hasPaddedString(codec, document, row) {
				r.Fatalf("%v refuses %v", validator, document)
			}
		}
		refused += len(failing)
	}
	for _, shaped := range []bool{false, true} {
		rapid.Check(t, func(r *rapid.T) { try(r, shaped) })
	}
	if refused == 0 {
		t.Error("the validators refused nothing")
	}
}
