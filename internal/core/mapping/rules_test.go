package mapping_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

type columns = map[string]mapping.ColumnRule

func entries(name string) *record.Table {
	return &record.Table{Name: name, Key: []int{0, 1}, Columns: []record.Column{
		{Name: "account", Type: record.Int64}, {Name: "seq", Type: record.Int64},
		{Name: "amount", Type: record.Decimal}, {Name: "memo", Type: record.Text},
	}}
}

func TestRulesAreAppliedToACopy(t *testing.T) {
	original := entries("entries")
	table, codec := mapped(t, original, mapping.TableRule{
		Collection: "ledger", ShardKey: []string{"account"}, EveryVersion: true,
		Columns: columns{"amount": {Field: "money.value", As: "string"}},
	})
	paths := []string{codec.Path(0), codec.Path(2), codec.Path(3)}
	if table.Collection != "ledger" || !slices.Equal(table.ShardKey, []int{0}) || !table.EveryVersion ||
		table.Columns[2].As != "string" || !slices.Equal(paths, []string{"_id.account", "money.value", "memo"}) {
		t.Errorf("mapped to %+v with paths %v", table, paths)
	}
	if original.Collection != "" || original.Columns[2].Field != nil {
		t.Errorf("the original became %+v", original)
	}
}

func TestIrreversibleMappingsAreRefused(t *testing.T) {
	for want, rule := range map[string]mapping.TableRule{
		`both need field "memo"`:  {Columns: columns{"amount": {Field: "memo"}}},
		`both need field "m"`:     {Columns: columns{"amount": {Field: "m.x"}, "memo": {Field: "m"}}},
		`which the table lacks`:   {Columns: columns{"amout": {}}},
		`lives in _id`:            {Columns: columns{"seq": {Field: "n"}}},
		`holds the primary key`:   {Columns: columns{"memo": {Field: "_id.memo"}}},
		`an empty part`:           {Columns: columns{"memo": {Field: "a..b"}}},
		`starts with $`:           {Columns: columns{"memo": {Field: "a.$b"}}},
		`the reserved _tidemark`:  {Columns: columns{"memo": {Field: "_tidemark_x"}}},
		`the reserved __us`:       {Columns: columns{"memo": {Field: "at__us"}}},
		`more than 16 deep`:       {Columns: columns{"memo": {Field: strings.Repeat("a.", 16) + "a"}}},
		`not a lossless`:          {Columns: columns{"amount": {As: "double"}}},
		`can be null`:             {ShardKey: []string{"memo"}},
		`listed twice`:            {ShardKey: []string{"seq", "seq"}},
		`already holds table "a"`: {Collection: "a"},
		`a reserved prefix`:       {Collection: "system.users"},
		`holds $`:                 {Collection: "a$b"},
		`longer than`:             {Collection: strings.Repeat("x", 172)},
	} {
		_, problems := mapping.Apply([]*record.Table{entries("a"), entries("b")}, mapping.Rules{"b": rule})
		if len(problems) != 1 || !strings.Contains(problems[0].Text, want) || problems[0].Table != "b" || problems[0].Fix == "" {
			t.Errorf("%+v gives %+v, want %q", rule, problems, want)
		}
	}
	if _, problems := mapping.Apply([]*record.Table{{Name: "keyless"}}, mapping.Rules{"absent": {}}); len(problems) != 2 {
		t.Errorf("a keyless table and an unknown one give %+v", problems)
	}
}

func TestDefaultNamesAreSafeAndDistinct(t *testing.T) {
	for name, want := range map[string][2]string{
		"billing.invoices": {"billing.invoices", "billing%2Einvoices"},
		"a%2Eb":            {"a%252Eb", "a%252Eb"},
		"growth%":          {"growth%", "growth%"},
		"$a$":              {"%24a%24", "%24a$"},
		"_id":              {"_id", "%5Fid"},
		"system.x":         {"%73ystem.x", "system%2Ex"},
		"_tidemark_x":      {"%5Ftidemark_x", "%5Ftidemark_x"},
		"at__us":           {"at__us", "at%5F_us"},
		"a\x00":            {"a%00", "a%00"},
	} {
		table := entries(name)
		table.Columns[3].Name = name
		if table, codec := mapped(t, table, mapping.TableRule{}); [2]string{table.Collection, codec.Path(3)} != want {
			t.Errorf("%q becomes collection %q and field %q, want %q", name, table.Collection, codec.Path(3), want)
		}
	}
	long := strings.Repeat("é", 100)
	tables, problems := mapping.Apply([]*record.Table{entries(long + "a"), entries(long + "b")}, nil)
	if len(problems) > 0 || len(tables[0].Collection) > 171 {
		t.Errorf("long names give %q and %+v", tables[0].Collection, problems)
	}
}

func TestAsOnAnArrayInTheKeyIsRefusedUnlessAMigrationBeganWithIt(t *testing.T) {
	times := record.Column{Type: record.Array, Element: record.Timestamp}
	table := &record.Table{Name: "t", Key: []int{0}, Columns: []record.Column{times, times}}
	table.Columns[0].Name, table.Columns[1].Name = "k", "v"
	tables := []*record.Table{table}
	for _, as := range []string{mapping.AsString, mapping.AsMicros} {
		rules := mapping.Rules{"t": {Columns: columns{"k": {As: as}, "v": {As: as}}}}
		planned, problems := mapping.Apply(tables, rules)
		if len(problems) != 1 || !strings.Contains(problems[0].Text, `column "k" is an array in the primary key`) {
			t.Errorf("as: %s gives %+v", as, problems)
		}
		if again, problems := mapping.Apply(tables, rules.Follow(planned, tables)); len(problems) > 0 || again[0].Columns[0].As != as {
			t.Errorf("in a migration under way, as: %s gives %+v and %+v", as, again[0].Columns[0], problems)
		}
	}
}
