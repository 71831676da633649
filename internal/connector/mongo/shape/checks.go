package shape

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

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

// Enforce implements side.Indexer. A validator changes only once the writes under way have ended, so the search that follows misses none.
func (s *Shaper) Enforce(ctx context.Context, t *record.Table, checks []string) (side.Verdict, error) {
	c := s.CollectionOf(t)
	var breaking bson.A
	var advice []string
	for _, check := range t.Checks {
		if found := c.Codec.Breach(check); found != nil && !check.OfGenerated() && slices.Contains(checks, check.Name) {
			breaking = append(breaking, found)
		}
	}
	for _, embedded := range fittingSpellings(c) {
		if slices.Contains(checks, embedded.Rule) {
			breaking, advice = append(breaking, embedded.Found), append(advice, embedded.Advice)
		}
	}
	if len(breaking) == 0 {
		return side.Holds, nil
	}
	v, err := s.CurrentView(ctx, store.Scope{})
	if err != nil {
		return 0, err
	} else if v.Step != side.Live {
		return 0, &side.FencedError{Fence: v.Fence()}
	}
	ours := true
	err = s.ChangeValidators(ctx, &v.State, store.RefusesUnfit, map[string]*store.Collection{c.Name(): c}, func(c *store.Collection, entry store.CatalogEntry) LateRules {
		late := LateRulesOf(c, entry)
		late.spellings = slices.DeleteFunc(late.spellings, func(one string) bool { return slices.Contains(advice, one) })
		_, ours = entry.OwnValidator()
		return late
	})
	if err != nil || !ours {
		return side.Unkept, err
	}
	err = c.FindOne(ctx, store.Doc("$or", breaking), options.FindOne().SetProjection(store.IDOnly)).Err()
	if errors.Is(err, mongo.ErrNoDocuments) {
		return side.Holds, nil
	}
	return side.Broken, err
}
