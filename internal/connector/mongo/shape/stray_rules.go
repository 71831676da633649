package shape

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
)

// enterStrayRules lists in the roster the unique indexes of Tidemark's that a restore has brought
// back, along with a roster from before they were given up. The next makeWay gives them up again.
func (s *Shaper) enterStrayRules(ctx context.Context, c *store.Collection) error {
	built, err := s.BuiltIndexes(ctx, c)
	planned := IndexPlan(c).Indexes
	built = slices.DeleteFunc(built, func(b BuiltIndex) bool {
		return !uniqueName.MatchString(b.Name) || slices.ContainsFunc(planned, func(index mapping.Index) bool { return standsFor(b.Name, index) })
	})
	if err != nil || len(built) == 0 {
		return err
	}
	return s.changeRoster(ctx, c, func(r *roster, _ *store.State) {
		for _, b := range built {
			if !slices.ContainsFunc(r.Indexes, func(l listing) bool { return l.names(b.Name) }) {
				r.Indexes = append(r.Indexes, listing{Name: uniqueName.FindStringSubmatch(b.Name)[1], Unique: true})
			}
		}
	})
}
