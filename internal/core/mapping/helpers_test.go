package mapping_test

import (
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/record/recordtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func mapped(t rapid.TB, table *record.Table, rule mapping.TableRule) (*record.Table, *mapping.Codec) {
	t.Helper()
	tables, problems := mapping.Apply([]*record.Table{table}, mapping.Rules{table.Name: rule})
	if len(problems) > 0 {
		t.Fatalf("mapping refused: %+v", problems)
	}
	return tables[0], mapping.NewCodec(tables[0])
}

// drawMapped draws a table with random nesting and exact representations.
func drawMapped(t *rapid.T) (*record.Table, *mapping.Codec) {
	table := recordtest.Table().Draw(t, "table")
	return mapped(t, table, drawColumnRules(t, table, mapping.TableRule{}, record.AsDocument))
}

// drawColumnRules adds random nesting to a rule, and any representations but one.
func drawColumnRules(t *rapid.T, table *record.Table, rule mapping.TableRule, but string) mapping.TableRule {
	rule.Columns = map[string]mapping.ColumnRule{}
	defaults, _ := mapped(t, table, rule)
	for i, c := range defaults.Columns {
		forms := slices.DeleteFunc(mapping.Representations(&c, slices.Contains(table.Key, i)), func(as string) bool { return as == but })
		column := mapping.ColumnRule{As: rapid.SampledFrom(append([]string{"", ""}, forms...)).Draw(t, "as")}
		if outer := rapid.SampledFrom([]string{"", "x.", "x.y.", "z."}).Draw(t, "nest"); outer != "" && c.Field != nil {
			column.Field = outer + string(rune('a'+i))
		}
		rule.Columns[c.Name] = column
	}
	return rule
}

// withColumn maps a table of an int32 key and this column, as v.
func withColumn(t *testing.T, c record.Column) (*record.Table, *mapping.Codec) {
	c.Name = "v"
	table := &record.Table{Name: "t", Key: []int{0}, Columns: []record.Column{{Name: "id", Type: record.Int32}, c}}
	return mapped(t, table, mapping.TableRule{Columns: map[string]mapping.ColumnRule{"v": {As: c.As}}})
}

func parse(extendedJSON string) (doc bson.Raw) {
	if err := bson.UnmarshalExtJSON([]byte(extendedJSON), false, &doc); err != nil {
		panic(err)
	}
	return doc
}

func array(element record.Type) record.Column {
	return record.Column{Type: record.Array, Element: element}
}

func of(typ record.Type) record.Column { return record.Column{Type: typ} }
