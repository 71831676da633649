package drift

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
)

// leftOut asks the source for its tables only if the file chooses among them.
func leftOut(ctx context.Context, sides *plan.Sides) (api.LeftOut, error) {
	left := api.LeftOut{Tables: []string{}, Columns: map[string][]string{}, Fields: map[string][]string{}}
	for _, t := range record.WithEmbedded(sides.Tables) {
		if len(t.Ignored) > 0 {
			left.Fields[t.Name] = t.Ignored
		}
		for _, c := range t.Columns {
			if c.Excluded {
				left.Columns[t.Name] = append(left.Columns[t.Name], c.Name)
			}
		}
	}
	if len(sides.File.Tables)+len(sides.File.ExcludeTables) == 0 {
		return left, nil
	}
	names, err := precheck.TableNames(ctx, sides.Source)
	left.Tables = append(left.Tables, slices.DeleteFunc(names, func(name string) bool {
		root, _ := sides.File.Mapping.RootOf(name)
		return sides.Table(root) != nil
	})...)
	return left, err
}
