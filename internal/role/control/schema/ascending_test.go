package schema

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
)

func TestUpgradeBuildsNoIndexAgainForItsDirections(t *testing.T) {
	mixed := []record.KeyForm{{}, {Descending: true}}
	table := func(indexes ...record.Index) *record.Table {
		return &record.Table{Name: "jobs", Key: []int{0}, Indexes: indexes, Columns: []record.Column{
			{Name: "id", Number: 1, Type: record.Int64}, {Name: "rank", Number: 2, Type: record.Int64}, {Name: "due", Number: 3, Type: record.Int64},
		}}
	}
	for name, c := range map[string]struct {
		was     record.Index
		ascends bool
	}{
		"planned without them": {record.Index{Name: "queue", Columns: []int{1, 2}}, true},
		"planned with them":    {record.Index{Name: "queue", Columns: []int{1, 2}, Forms: mixed}, false},
		"on other columns":     {record.Index{Name: "queue", Columns: []int{2, 1}}, false},
		"of another name":      {record.Index{Name: "old", Columns: []int{1, 2}}, false},
	} {
		described := table(record.Index{Name: "queue", Columns: []int{1, 2}, Forms: mixed})
		s, ok := succeed(table(c.was), copyOf(described))
		if !ok || !s.inherit() || (s.t.Indexes[0].Forms == nil) != c.ascends || described.Indexes[0].Forms == nil {
			t.Errorf("%s, it becomes %+v", name, s.t.Indexes)
		}
	}
}
