package schema

import (
	"cmp"
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// endFormerNames notes how far the log has come for each name that a revision is the first to find gone.
// No row is written under a name once the change that took it away has been committed.
func endFormerNames(ctx context.Context, source side.Side, r migration.Revision) error {
	for _, t := range r.Define {
		if t == nil || len(t.Former) == len(t.FormerUntil) {
			continue
		}
		head, err := source.Head(ctx, 0)
		if err != nil {
			return err
		}
		until := map[string]uint64{}
		for name := range t.Former {
			until[name] = cmp.Or(t.FormerUntil[name], head.Commit)
		}
		r.Define[t.Name] = copyOf(t)
		r.Define[t.Name].FormerUntil = until
	}
	return nil
}
