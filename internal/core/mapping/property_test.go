package mapping_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/record/recordtest"
)

func TestRowsAndKeysRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, codec := drawMapped(t)
		for range 10 {
			row := recordtest.Row(table).Draw(t, "row")
			doc := bson.Raw(must(codec.AppendDocument([]byte("ab"), row))[2:])
			var fields bson.D
			if err := bson.Unmarshal(doc, &fields); err != nil {
				t.Fatalf("the driver cannot read the document: %v", err)
			}
			shuffled := must(bson.Marshal(rapid.Permutation(fields).Draw(t, "order")))
			for _, doc := range []bson.Raw{doc, shuffled} {
				if back, err := codec.AppendRow([]byte("ab"), doc); err != nil || string(back) != "ab"+string(row) {
					t.Fatalf("%s reads as %q, %v; want %q", doc, back, err, row)
				}
			}
			key, id := table.AppendKeyOf(nil, row), doc.Index(0)
			if written := must(codec.AppendID(nil, key)); !bytes.Equal(written, id) || id.Value().Type == bson.TypeArray {
				t.Fatalf("the key gives %s and the document has %s", bson.RawElement(written), id)
			}
			if back := codec.AppendKey([]byte("ab"), id.Value()); string(back) != "ab"+string(key) {
				t.Fatalf("%s gives key %q, want %q", id, back, key)
			}
			for i := range table.Columns {
				if _, err := doc.LookupErr(strings.Split(codec.Path(i), ".")...); err != nil {
					t.Fatalf("%s has nothing at %s", doc, codec.Path(i))
				}
			}
		}
	})
}

// set does what $set does with one dotted path.
func set(doc bson.D, path string, value any) bson.D {
	name, inner, nested := strings.Cut(path, ".")
	i := slices.IndexFunc(doc, func(e bson.E) bool { return e.Key == name })
	if i < 0 {
		i, doc = len(doc), append(doc, bson.E{Key: name, Value: bson.D{}})
	}
	if nested {
		value = set(doc[i].Value.(bson.D), inner, value)
	}
	doc[i].Value = value
	return doc
}

// drawChange draws an update of a row, which may be partial.
func drawChange(t *rapid.T, table *record.Table, old record.Row) record.Row {
	values := old.Values(nil, len(table.Columns))
	for i, c := range table.Columns {
		if !slices.Contains(table.Key, i) {
			values[i] = rapid.OneOf(recordtest.Value(c), rapid.Just(record.Value{State: record.Unchanged})).Draw(t, "value")
		}
	}
	return record.NewRow(values...)
}

func TestPartialRowsAgreeWithMerge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, codec := drawMapped(t)
		old := recordtest.Row(table).Draw(t, "old")
		change := drawChange(t, table, old)
		if _, err := codec.AppendDocument(nil, change); change.Partial() != (err != nil) {
			t.Fatalf("partial: %v, but the whole document's error is %v", change.Partial(), err)
		}

		var doc bson.D
		must(0, bson.Unmarshal(must(codec.AppendDocument(nil, old)), &doc))
		marked := must(bson.Marshal(append(slices.Clone(doc), bson.E{Key: mapping.ReservedPrefix, Value: true})))
		if _, err := codec.AppendRow(nil, marked); err == nil {
			t.Fatal("a marked document was read as a row")
		}

		for _, e := range must(bson.Raw(must(codec.AppendSet(nil, change))).Elements()) {
			doc = set(doc, e.Key(), e.Value())
		}
		if back, err := codec.AppendRow(nil, must(bson.Marshal(doc))); err != nil || !bytes.Equal(back, record.Merge(old, change)) {
			t.Fatalf("after $set the row is %q, %v; want %q", back, err, record.Merge(old, change))
		}
	})
}

// FuzzDocument checks that whatever reads as a row is canonical and stable, and
// that every _id has a key that leads back to it.
func FuzzDocument(f *testing.F) {
	var tables []*record.Table
	for seed := range 64 {
		table, codec := mapped(f, recordtest.Table().Example(seed), mapping.TableRule{})
		tables = append(tables, table)
		f.Add(uint8(seed), must(codec.AppendDocument(nil, recordtest.Row(table).Example(seed))))
	}
	f.Fuzz(func(t *testing.T, pick uint8, doc []byte) {
		table := tables[int(pick)%len(tables)]
		codec := mapping.NewCodec(table)
		if len(doc) > 10 {
			for size := range min(len(doc)-9, 64) {
				checkID(t, codec, bson.RawValue{Type: bson.Type(doc[4]), Value: doc[9 : 9+size]})
			}
		}
		row, err := codec.AppendRow(nil, doc)
		if err != nil {
			return
		}
		if err := table.CheckRow(row); err != nil && len(row) < record.MaxKeyBytes/2 {
			t.Fatalf("row %q: %v", row, err)
		}
		if back, err := codec.AppendRow(nil, must(codec.AppendDocument(nil, row))); err != nil || !bytes.Equal(back, row) {
			t.Fatalf("row %q comes back as %q, %v", row, back, err)
		}
		if key := codec.AppendKey(nil, bson.Raw(doc).Lookup("_id")); !bytes.Equal(key, table.AppendKeyOf(nil, row)) {
			t.Fatalf("row %q has key %q", row, key)
		}
	})
}

func checkID(t *testing.T, codec *mapping.Codec, id bson.RawValue) {
	key := codec.AppendKey(nil, id)
	element, err := codec.AppendID(nil, key)
	if err != nil {
		return // the bytes are no BSON value
	}
	if back := codec.AppendKey(nil, bson.RawValue{Type: bson.Type(element[0]), Value: element[5:]}); !bytes.Equal(back, key) {
		t.Fatalf("key %q comes back as %q", key, back)
	}
}
