package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/record/recordtest"
)

func TestSmallRequestIsRefusedBeforeItSwells(t *testing.T) {
	list := func(element string, n int) string { return "[" + strings.Repeat(element+",", n-1) + element + "]" }
	for name, c := range map[string]struct {
		column  record.Column
		columns int
		value   string
	}{
		"Exponents": {record.Column{Type: record.Array, Element: record.Decimal}, 1, list(`"1e131071"`, 3000)},
		"Scale":     {record.Column{Type: record.Array, Element: record.Decimal, Scale: new(16000)}, 1, list(`"0"`, 25000)},
		"Blanks":    {record.Column{Type: record.Array, Element: record.Text, Native: "character(100000)[]", Width: 100000}, 1, list(`""`, 4000)},
		"Ranges":    {record.Column{Type: record.Array, Element: record.Literal, Native: "numrange[]"}, 1, list(`"[1e4000,)"`, 20000)},
		"Columns":   {record.Column{Type: record.JSONB}, 400, `"` + list("1e131071", 8) + `"`},
	} {
		t.Run(name, func(t *testing.T) {
			table := &record.Table{Name: "t", Key: []int{0}, Columns: []record.Column{{Name: "id", Type: record.Int64, Native: "bigint"}}}
			var values []string
			for i := range c.columns {
				c.column.Name = fmt.Sprint("c", i)
				table.Columns, values = append(table.Columns, c.column), append(values, fmt.Sprintf("%q:%s", c.column.Name, c.value))
			}
			request, err := requestOfJSON(fmt.Appendf(nil, `{"ops":[{"op":"put","table":"t","key":[1],"values":{%s}}]}`, strings.Join(values, ",")))
			if err != nil {
				t.Fatal(err)
			}
			g := &gateway{}
			g.catalog = newCatalog(g)
			recordtest.WithinMemory(t, 300, func() {
				if refusal := g.decode(&view{tables: map[string]*record.Table{"t": table}}, &txn{request: request}); refusal == nil || refusal.Code != wire.CodeTooLarge {
					t.Errorf("the answer is %v", refusal)
				}
			})
		})
	}
}
