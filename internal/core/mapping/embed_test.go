package mapping

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

func invoiceTables() ([]*record.Table, Rules) {
	integer := func(name string) record.Column { return record.Column{Name: name, Type: record.Int32, NotNull: true} }
	to := func(parent string, column int) []record.Reference {
		return []record.Reference{{Name: "to_" + parent, Parent: parent, Columns: []int{column}, ParentColumns: []string{"id"}}}
	}
	return []*record.Table{
			{Name: "addresses", Key: []int{0}, Columns: []record.Column{integer("invoice"), {Name: "city", Type: record.Text}}, References: to("invoices", 0)},
			{Name: "invoices", Key: []int{0}, Columns: []record.Column{integer("id"), {Name: "note", Type: record.Text}}},
			{Name: "lines", Key: []int{0}, Columns: []record.Column{integer("id"), integer("invoice"), {Name: "price", Type: record.Decimal}}, References: to("invoices", 1)},
			{Name: "taxes", Key: []int{0, 1}, Columns: []record.Column{integer("line"), integer("code")}, References: to("lines", 0)},
		}, Rules{
			"addresses": {Embed: &EmbedRule{In: "invoices", Field: "to.address", One: true}},
			"lines":     {Embed: &EmbedRule{In: "invoices", OrderBy: []string{"price"}}},
			"taxes":     {Embed: &EmbedRule{In: "lines"}},
		}
}

func invoiceFamily(t *testing.T) *record.Table {
	t.Helper()
	roots, problems := Apply(invoiceTables())
	if len(problems) > 0 || len(roots) != 1 {
		t.Fatalf("%d roots, and the problems %v", len(roots), problems)
	}
	return roots[0]
}

func familyOf(t *testing.T, codec *Codec, text string) (record.Row, error) {
	t.Helper()
	var document bson.Raw
	if err := bson.UnmarshalExtJSON([]byte(text), false, &document); err != nil {
		t.Fatal(err)
	}
	return codec.AppendRow(nil, document)
}

func TestFamilyIsReadAsASetAndWrittenInOrder(t *testing.T) {
	root := invoiceFamily(t)
	codec := NewCodec(root)
	for written, want := range map[string]string{
		`{"_id":1}`: `{"_id":1,"note":null,"to":{"address":null},"lines":[]}`,
		`{"_id":1,"lines":[{"id":5},{"id":4,"price":10},{"id":2,"price":-3},{"id":7,"price":9,"taxes":[{"code":2},{"code":-1}]},{"id":3,"price":10}],"to":{"address":{"city":"Oslo"}}}`: `{"_id":1,"note":null,"to":{"address":{"city":"Oslo"}},"lines":[` +
			`{"id":2,"price":{"$numberDecimal":"-3"},"taxes":[]},{"id":7,"price":{"$numberDecimal":"9"},"taxes":[{"code":-1},{"code":2}]},` +
			`{"id":3,"price":{"$numberDecimal":"10"},"taxes":[]},{"id":4,"price":{"$numberDecimal":"10"},"taxes":[]},{"id":5,"price":null,"taxes":[]}]}`,
	} {
		row, err := familyOf(t, codec, written)
		if err != nil {
			t.Fatal(err)
		}
		document, err := codec.AppendDocument(nil, row)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := bson.MarshalExtJSON(bson.Raw(document), false, false); string(got) != want {
			t.Errorf("%s\nis written as %s\nand not as    %s", written, got, want)
		}
		if again, err := codec.AppendRow(nil, document); err != nil || !bytes.Equal(again, row) {
			t.Errorf("%s reads as another row: %v", want, err)
		}
	}
}

func TestChildrenGetTheirLinksFromTheirParents(t *testing.T) {
	root := invoiceFamily(t)
	row, _ := familyOf(t, NewCodec(root), `{"_id":1,"lines":[{"id":7,"taxes":[{"code":2}]}]}`)
	column := root.ColumnIndex("lines")
	lines := slices.Collect(root.Children(row.Values(nil, len(root.Columns)), column))
	taxes := slices.Collect(root.Columns[column].Embeds.Table.Children(lines[0], 3))
	if lines[0][1].Int() != 1 || taxes[0][0].Int() != 7 {
		t.Errorf("the line is %v, and its tax %v", lines, taxes)
	}
	if got, want := string(root.AppendRowJSON(nil, row)), `{"id":1,"note":null,"addresses":[],"lines":[{"id":7,"price":null,"taxes":[{"code":2}]}]}`; got != want {
		t.Errorf("the family's JSON is %s", got)
	}
}

func TestDocumentsThatAreNoFamily(t *testing.T) {
	codec := NewCodec(invoiceFamily(t))
	for document, want := range map[string]string{
		`{"_id":1,"lines":[{"id":1,"price":1},{"id":2,"price":2},{"id":1,"price":3}]}`: "same key",
		`{"_id":1,"lines":[null]}`:                     "element 0",
		`{"_id":1,"lines":null}`:                       "array of documents",
		`{"_id":1,"lines":[{"price":1}]}`:              "null or missing",
		`{"_id":1,"lines":[{"id":1,"invoice":2}]}`:     "no column is mapped",
		`{"_id":1,"lines":[{"id":1,"_id":2}]}`:         "no column is mapped",
		`{"_id":1,"to":{"address":[{"city":"Rome"}]}}`: "takes a document",
	} {
		if _, err := familyOf(t, codec, document); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v, and not %q", document, err, want)
		}
	}
	if _, err := codec.AppendSet(nil, record.NewRow(record.IntValue(1))); !errors.Is(err, errUnread) {
		t.Errorf("a mark was written: %v", err)
	}
}

func TestOnlyAKeyThatLacksTheLinkIsLost(t *testing.T) {
	for _, table := range invoiceFamily(t).Family() {
		if table.Loses(table.NameOfKey()) != (table.Name == "lines") {
			t.Errorf("table %s loses %v", table.Name, table.OtherRules)
		}
	}
}

func TestEmbeddingsThatAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(lines *record.Table, rules Rules){
		"no foreign key to":      func(lines *record.Table, _ Rules) { lines.References[0].ParentColumns = []string{"note"} },
		"2 foreign keys":         func(lines *record.Table, _ Rules) { lines.References = slices.Repeat(lines.References, 2) },
		`no foreign key "other"`: func(_ *record.Table, rules Rules) { rules["lines"].Embed.Via = "other" },
		"not both integers":      func(lines *record.Table, _ Rules) { lines.Columns[1].Type = record.Decimal },
		"is generated":           func(lines *record.Table, _ Rules) { lines.Columns[2].Generated = true },
		"the source's own reason": func(lines *record.Table, _ Rules) {
			lines.References[0].Faults = []record.Fault{{Text: "the source's own reason", Fix: "its fix"}}
		},
		"same parent":           func(_ *record.Table, rules Rules) { *rules["lines"].Embed = EmbedRule{In: "invoices", One: true} },
		"which the table lacks": func(_ *record.Table, rules Rules) { rules["lines"].Embed.OrderBy = []string{"place"} },
		"only the source knows": func(lines *record.Table, _ Rules) { lines.Columns[2].Type = record.Literal },
		"both need field":       func(_ *record.Table, rules Rules) { rules["lines"].Embed.Field = "note" },
		"embedded in itself":    func(_ *record.Table, rules Rules) { rules["invoices"] = TableRule{Embed: &EmbedRule{In: "taxes"}} },
		`in table "bills"`:      func(_ *record.Table, rules Rules) { rules["lines"].Embed.In = "bills" },
		`embeds table "lines"`:  func(lines *record.Table, _ Rules) { lines.Name = "renamed" },
		"every_version":         func(_ *record.Table, rules Rules) { rules["invoices"] = TableRule{EveryVersion: true} },
		"no collection": func(_ *record.Table, rules Rules) {
			rules["lines"] = TableRule{Embed: rules["lines"].Embed, Collection: "l"}
		},
		"one query can read": func(lines *record.Table, _ Rules) {
			for i := range record.MaxColumns - 6 {
				lines.Columns = append(lines.Columns, record.Column{Name: fmt.Sprint(i), Type: record.Bool})
			}
		},
		"is excluded": func(_ *record.Table, rules Rules) {
			rules["lines"] = TableRule{Embed: rules["lines"].Embed, Columns: map[string]ColumnRule{"price": {Exclude: true}}}
		},
	} {
		tables, rules := invoiceTables()
		spoil(tables[2], rules)
		if _, problems := Apply(tables, rules); len(problems) == 0 || !strings.Contains(problems[0].Text, want) || problems[0].Fix == "" {
			t.Errorf("the problems are %v, and not %q", problems, want)
		}
	}
}

func TestAChildsIndexesReachIntoItsArray(t *testing.T) {
	tables, rules := invoiceTables()
	tables[2].Indexes = []record.Index{{Name: "by_invoice", Columns: []int{1, 0}}, {Name: "by_price", Columns: []int{2, 1}}}
	tables[3].Indexes = []record.Index{{Name: "by_code", Columns: []int{1}}}
	roots, _ := Apply(tables, rules)
	var got []string
	for _, index := range NewCodec(roots[0]).PlanIndexes().Indexes {
		keys, _ := bson.MarshalExtJSON(index.Options[0].Value, false, false)
		got = append(got, string(keys))
	}
	if want := `{"lines.id":1} {"lines.price":1,"_id":1} {"lines.taxes.code":1}`; strings.Join(got, " ") != want {
		t.Errorf("the indexes are %s, and not %s", got, want)
	}
}

func TestEmbeddedTablesIndexIsBuiltOnItsRootOrNamed(t *testing.T) {
	tables, rules := invoiceTables()
	lines := tables[2]
	lines.Columns = append(lines.Columns, record.Column{Name: "tags", Type: record.Array, Element: record.Text}, record.Column{Name: "meta", Type: record.JSONB})
	lines.Indexes = []record.Index{{Name: "two_arrays", Columns: []int{3, 4}}}
	rules["lines"] = TableRule{Embed: rules["lines"].Embed, Indexes: []IndexRule{{Keys: []string{"meta.ref", "-price"}}}}
	roots, problems := Apply(tables, rules)
	if len(problems) > 0 {
		t.Fatal(problems)
	}
	plan := NewCodec(roots[0]).PlanIndexes()
	declared := bson.D{{Key: "lines.meta.ref", Value: 1}, {Key: "lines.price", Value: -1}}
	if !slices.ContainsFunc(plan.Indexes, func(index Index) bool { return fmt.Sprint(index.Options[0].Value) == fmt.Sprint(declared) }) || !slices.Equal(plan.Unbuilt, []string{"two_arrays"}) {
		t.Errorf("the plan is %+v", plan)
	}
}
