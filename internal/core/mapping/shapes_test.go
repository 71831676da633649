package mapping_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"
	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/record/recordtest"
)

// unset does what $unset does with one dotted path.
func unset(doc bson.D, path string) bson.D {
	name, inner, nested := strings.Cut(path, ".")
	switch i := slices.IndexFunc(doc, func(e bson.E) bool { return e.Key == name }); {
	case i >= 0 && nested:
		doc[i].Value = unset(doc[i].Value.(bson.D), inner)
	case i >= 0:
		return slices.Delete(doc, i, i+1)
	}
	return doc
}

func TestShapedDocumentsHaveNoNullAndLoseNothingElse(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shape := recordtest.Table().Draw(t, "table")
		for i, v := range recordtest.Row(shape).Draw(t, "defaults").Values(nil, len(shape.Columns)) {
			if v.State == record.Present {
				shape.Columns[i].Default = record.NewRow(v)
			}
		}
		table, codec := mapped(t, shape, drawColumnRules(t, shape, mapping.TableRule{OmitNulls: true, KeyFields: true}, ""))
		judge := func(doc bson.Raw, want record.Row) {
			if back, err := codec.AppendRow(nil, doc); err != nil || !table.Matches(want, back) {
				t.Fatalf("%s reads as %q, %v; want %q", doc, back, err, want)
			}
			for i, v := range want.Values(nil, len(table.Columns)) {
				if _, err := doc.LookupErr(table.Columns[i].Field...); (err != nil) != (v.State == record.Null) {
					t.Fatalf("column %d is %v in %s", i, v, doc)
				}
			}
		}
		old := recordtest.Row(table).Draw(t, "old")
		whole := must(codec.AppendDocument(nil, old))
		judge(whole, old)

		var doc bson.D
		must(0, bson.Unmarshal(whole, &doc))
		change := drawChange(t, table, old)
		for _, modifier := range must(bson.Raw(bsoncore.BuildDocument(nil, must(codec.AppendModifiers(nil, change)))).Elements()) {
			for _, e := range must(modifier.Value().Document().Elements()) {
				if modifier.Key() == "$set" {
					doc = set(doc, e.Key(), e.Value())
				} else {
					doc = unset(doc, e.Key())
				}
			}
		}
		judge(must(bson.Marshal(doc)), record.Merge(old, change))
	})
}

func TestJSONAsDocumentLosesOnlyItsSpelling(t *testing.T) {
	table, codec := withColumn(t, record.Column{Type: record.JSON, As: record.AsDocument})
	row := func(text string) record.Row { return record.NewRow(record.IntValue(1), record.TextValue(text)) }
	texts := map[string]string{
		`{"b":1.10, "a":0,"a":[1e2]}`: `{"a": [100], "b": 1.10}`, `{"b":1.1,"a":[100]}`: `{"a": [100], "b": 1.1}`,
		` null`: `null`, `[ "\u0000"]`: `[ "\u0000"]`, `[1e999999 ]`: `[1e999999 ]`,
	}
	for text, want := range texts {
		back := must(codec.AppendRow(nil, must(codec.AppendDocument(nil, row(text)))))
		if !slices.Equal(back, row(want)) {
			t.Errorf("%s comes back as %q", text, back)
		}
		for other := range texts {
			if table.Matches(row(other), back) != (other == text) {
				t.Errorf("the proof is wrong about %s and the document of %s", other, text)
			}
		}
	}
	if !table.Loses("t.v") {
		t.Errorf("the loss has no name among %v", table.OtherRules)
	}
}

func TestKeyFieldsAndIgnoredFields(t *testing.T) {
	table, codec := mapped(t, entries("t"), mapping.TableRule{KeyFields: true, IgnoreFields: []string{"__v"}, Columns: columns{"seq": {Field: "n"}}})
	for fields, fault := range map[string]string{
		`"account": 1.0, "n": 2, "__v": {"any": 1}`: "<nil>", `"account": 1`: `"n": it is missing`, `"account": 1, "n": 3`: `"n"`,
		`"account": 1.5, "n": 2`: `"account"`, `"account": "1", "n": 2`: `"account"`, `"account": 1, "n": 2, "__w": 1`: "no column",
	} {
		if _, err := codec.AppendRow(nil, parse(`{"_id": {"account": 1, "seq": 2}, `+fields+`}`)); !strings.Contains(fmt.Sprint(err), fault) {
			t.Errorf("%s gives %v, want %s", fields, err, fault)
		}
	}
	for fields, partial := range map[string]bool{`"__v.x": 1, "memo": "a"`: true, `"__w": 1`: false, `"n": 3, "memo": "a"`: false} {
		if _, ok := codec.AppendUpdate(nil, parse(`{"updatedFields": {`+fields+`}}`)); ok != partial {
			t.Errorf("an update of %s gives a partial row: %v", fields, ok)
		}
	}
	for field, fault := range map[string]string{"memo": "that of column", "seq": "that of column", "_id": "primary key", "a.b": "has a dot", "_tidemark": "reserved"} {
		_, problems := mapping.Apply([]*record.Table{table}, mapping.Rules{"t": {KeyFields: true, IgnoreFields: []string{field}}})
		if !strings.Contains(fmt.Sprint(problems), fault) {
			t.Errorf("ignoring %s gives %v", field, problems)
		}
	}
}

func TestRulesOfAllTablesKeepTheirMeaningThroughChanges(t *testing.T) {
	shape := func(name string, columns ...string) *record.Table {
		table := &record.Table{Name: name, Identity: name, Key: []int{0}}
		for i, column := range columns {
			table.Columns = append(table.Columns, record.Column{Name: column, Number: i + 1, Type: record.Int64, Native: "bigint", NotNull: true})
		}
		return table
	}
	rules := mapping.Rules{
		mapping.AllTables: {ShardKey: []string{"tenant"}, Columns: columns{"cents": {As: mapping.AsDecimal}, "pin": {Exclude: true}}},
		"c":               {Columns: columns{"cents": {}}},
	}
	var planned []*record.Table
	for _, step := range []struct {
		tables []*record.Table
		want   string
	}{
		{
			[]*record.Table{shape("a", "tenant", "cents", "pin"), shape("b", "id", "n"), shape("c", "id", "cents")},
			"a[0] tenant centsdecimal -pin; b[] id n; c[] id cents; ",
		},
		{
			[]*record.Table{shape("a", "tenant", "total", "code", "cents"), shape("b", "id", "cents", "tenant", "pin"), shape("c", "id"), shape("d", "tenant", "cents")},
			"a[0] tenant totaldecimal -code centsdecimal; b[] id cents tenant -pin; c[] id; d[0] tenant centsdecimal; ",
		},
	} {
		for range 3 {
			tables, problems := rules.Map(planned, step.tables)
			var got strings.Builder
			for _, table := range tables {
				fmt.Fprint(&got, table.Name, table.ShardKey)
				for _, c := range table.Columns {
					got.WriteString(" " + map[bool]string{true: "-"}[c.Excluded] + c.Name + c.As)
				}
				got.WriteString("; ")
			}
			if planned = tables; got.String() != step.want || len(problems) > 0 {
				t.Fatalf("mapped to %s with problems %v, want %s", &got, problems, step.want)
			}
		}
	}
	if _, problems := rules.Map(nil, []*record.Table{shape("c", "id", "cents")}); len(problems) != 2 {
		t.Errorf("two settings that match no table give %v", problems)
	}
}
