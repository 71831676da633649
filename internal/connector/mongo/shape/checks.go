package shape

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Breaches returns the refusals that keep a table's checks at a level. They outlast the migration, but for those of the generated columns, which are then the application's own.
func Breaches(codec *mapping.Codec, checks []record.Check, level store.Vigilance, late LateRules) (refusals []RefusalRule) {
	for _, check := range checks {
		reason := check.Reason()
		if check.OfGenerated() && slices.Contains(late.generated, check.Name) {
			continue
		} else if check.OfGenerated() {
			reason = fmt.Sprintf("write the generated column %q as PostgreSQL would compute it, or as null", check.Name)
		}
		if found := codec.Breach(check); found != nil && (level == store.RefusesUnfit || level == store.RefusesSpellings && !check.OfGenerated()) {
			refusals = append(refusals, RefusalRule{found, reason})
		}
	}
	return refusals
}

// UnkeptChecks finds the checks that no validator keeps, because their collection has someone else's.
func (s *Shaper) UnkeptChecks(ctx context.Context) (risks []side.Problem, err error) {
	if !slices.ContainsFunc(s.Config.Tables, func(t *record.Table) bool { return len(t.Checks) > 0 }) {
		return nil, nil
	}
	catalog, err := s.Catalog(ctx)
	for _, t := range s.Config.Tables {
		_, ours := catalog[t.Collection].OwnValidator()
		for _, check := range t.Checks {
			if !ours && !check.OfGenerated() {
				risks = append(risks, side.Problem{
					Table: t.Name, Lost: check.Name, Takeover: record.CheckTakeover,
					Text: fmt.Sprintf("the target will not keep the check %q, because collection %q has a validator of its own", check.Name, t.Collection),
					Fix:  "remove that validator",
				})
			}
		}
	}
	return risks, err
}
