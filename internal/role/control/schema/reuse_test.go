package schema

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

func TestRecopyRefusesAFieldThatMayBeAnotherColumns(t *testing.T) {
	numbered := func(id, note int) *record.Table {
		tables, problems := mapping.Apply([]*record.Table{{Name: "t", Key: []int{0}, Columns: []record.Column{
			{Name: "id", Type: record.Int64, Number: id}, {Name: "note", Type: record.Text, Number: note},
		}}}, nil)
		if len(problems) > 0 {
			t.Fatal(problems)
		}
		return tables[0]
	}
	for name, c := range map[string]struct {
		old, now *record.Table
		refused  bool
	}{
		"the same column":                  {numbered(1, 3), numbered(1, 3), false},
		"a namesake":                       {numbered(1, 2), numbered(1, 3), true},
		"a source with no numbers":         {numbered(0, 0), numbered(0, 0), false},
		"an upgraded plan":                 {numbered(0, 0), numbered(1, 2), false},
		"an upgraded plan, and a namesake": {numbered(0, 0), numbered(1, 3), true},
	} {
		if err := refuseReuse(c.old, c.now, false); (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), `["note"]`) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
