package schema

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// holdReplacedRules keeps in t each unique index that the source has dropped, while a rule on one of its columns is lost
// and not accepted as lost. That rule may have taken its place, and the live target would otherwise keep neither.
func holdReplacedRules(now schedule.Situation, old, t *record.Table) {
	if now.Sides.Target.As.Indexer == nil {
		return
	}
	placed, accepted := *t, now.Sides.File.AcceptLost
	placed.Pin = old.Pin
	var unguarded []int
	for _, rule := range precheck.LostRules(now.Sides.Target, []*record.Table{&placed}, nil, accepted) {
		unguarded = append(unguarded, t.RuleColumns[rule.Name]...)
	}
	for _, index := range old.Indexes {
		stays := slices.ContainsFunc(t.Indexes, func(other record.Index) bool { other.Name = index.Name; return alike(other, index) })
		waived := slices.Contains(accepted, index.Name) || slices.Contains(accepted, precheck.RuleEntry(index.Name, t.Name))
		if index.Unique && !stays && !waived && slices.ContainsFunc(unguarded, index.Uses) {
			t.Indexes = append(t.Indexes, index)
		}
	}
}
