package mapping_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

type conditions = map[string][]string

func orders() *record.Table {
	t := &record.Table{Name: "orders", Identity: "1", Key: []int{0}, Columns: []record.Column{
		{Name: "id", Type: record.Int64}, {Name: "shop", Type: record.Int32}, {Name: "state", Type: record.Text}, {Name: "gone", Type: record.Timestamp},
		{Name: "tags", Type: record.Array, Element: record.Text}, {Name: "meta", Type: record.JSONB}, {Name: "card", Type: record.Text, Native: "text"},
	}}
	for i := range t.Columns {
		t.Columns[i].Number = i + 1
	}
	return t
}

func declaring(indexes ...mapping.IndexRule) mapping.Rules {
	return mapping.Rules{"orders": {Indexes: indexes, Columns: columns{"card": {Exclude: true}}}}
}

// plannedIndexes maps a table, and returns it with its indexes' options as JSON.
func plannedIndexes(t *testing.T, rules mapping.Rules, described *record.Table, planned ...*record.Table) (_ *record.Table, options []string) {
	t.Helper()
	tables, problems := rules.Map(planned, []*record.Table{described})
	if len(problems) > 0 {
		t.Fatal(problems)
	}
	for _, index := range mapping.NewCodec(tables[0]).PlanIndexes().Indexes {
		text, err := bson.MarshalExtJSON(index.Options, false, false)
		if options = append(options, strings.ReplaceAll(string(text), `"`, "")); err != nil {
			t.Fatal(err)
		}
	}
	return tables[0], options
}

func TestFilterOfAPlainIndexHasOnlyWhatAQuerySpellsAlike(t *testing.T) {
	table := orders()
	isNull, notNull := record.Test{Column: 3, Operator: record.IsNull}, record.Test{Column: 2, Operator: record.NotIn}
	table.Indexes = []record.Index{
		{Name: "live", Columns: []int{1}, Where: record.Condition{{isNull, notNull}}},
		{Name: "stated", Columns: []int{2}, Where: record.Condition{{notNull}}},
		{Name: "carded", Columns: []int{3, 6}},
		{Name: "by_card", Columns: []int{6}},
		{Name: "queue", Columns: []int{0}, Where: record.Condition{{isNull}}},
		{Name: "by_key", Columns: []int{0}},
	}
	mapped, got := plannedIndexes(t, declaring(), table)
	const live = "partialFilterExpression:{gone:{$eq:null}}}"
	if want := []string{"{key:{shop:1}," + live, "{key:{state:1}}", "{key:{gone:1}}", "{key:{gone:1,_id:1}," + live}; !slices.Equal(got, want) {
		t.Errorf("the indexes are %q, want %q", got, want)
	}
	if plan := mapping.NewCodec(mapped).PlanIndexes(); !plan.Serves(mapped, "carded", nil) || plan.Serves(mapped, "by_card", []string{"card"}) {
		t.Error("an index that starts with an excluded column counts as served, or one that ends with it does not")
	}
}

func TestDeclaredIndexGoesWithItsColumns(t *testing.T) {
	rules := declaring(
		mapping.IndexRule{Keys: []string{"meta.a.b", "-shop"}, Where: conditions{"gone": nil, "state": {"due", "paid"}}},
		mapping.IndexRule{Keys: []string{"tags"}}, mapping.IndexRule{Keys: []string{"meta.$**"}},
	)
	const first = "{key:{meta.a.b:1,%s:-1},partialFilterExpression:{gone:{$eq:null},%s:{$in:[due,paid]}}}"
	planned, got := plannedIndexes(t, rules, orders())
	if want := []string{fmt.Sprintf(first, "shop", "state"), "{key:{tags:1}}", "{key:{meta.$**:1}}"}; !slices.Equal(got, want) {
		t.Errorf("the indexes are %q, want %q", got, want)
	}
	changed := orders()
	changed.Columns[1].Name, changed.Columns[2].Name = "state", "shop"
	changed.Columns = slices.Delete(changed.Columns, 4, 5)
	for range 2 {
		planned, got = plannedIndexes(t, rules, changed, planned)
		if want := []string{fmt.Sprintf(first, "state", "shop"), "{key:{meta.$**:1}}"}; !slices.Equal(got, want) {
			t.Errorf("after two columns swapped names and one was dropped, the indexes are %q, want %q", got, want)
		}
	}
}

func TestUnfitDeclarationIsRefused(t *testing.T) {
	keys := func(keys ...string) mapping.IndexRule { return mapping.IndexRule{Keys: keys} }
	where := func(field string, values ...string) mapping.IndexRule {
		return mapping.IndexRule{Keys: []string{"shop"}, Where: conditions{field: values}}
	}
	for want, rule := range map[string]mapping.IndexRule{
		"1 to 32 keys": keys(),
		`"id", and the documents have only _id, shop,`: keys("id"),
		`names the field "card"`:                       keys("card"),
		"holds no document":                            keys("state.x"),
		"an empty part":                                keys("meta..x"),
		"starts with $":                                keys("meta.$**.x"),
		`"shop" twice`:                                 keys("shop", "-shop"),
		"two keys that can hold an array":              keys("tags", "meta.x"),
		"must be its only one":                         keys("shop", "meta.$**"),
		"would compare each element":                   {Keys: []string{"meta.x"}, Unique: true},
		"cannot descend":                               {Keys: []string{"-shop"}, Unique: true},
		`names the field "shoe"`:                       where("shoe"),
		"which can hold an array":                      where("tags", "a"),
		"can only be tested for null":                  where("gone", "2020-01-01"),
		"a value that it cannot hold":                  where("shop", "3000000000"),
	} {
		if _, problems := declaring(rule).Map(nil, []*record.Table{orders()}); len(problems) != 1 || !strings.Contains(problems[0].Text, want) {
			t.Errorf("%+v gave %v, want %q", rule, problems, want)
		}
	}
}
