package shape

import (
	"context"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// FitValidators gives each collection the least that the fence calls for. One that is ready for a cutover stays so.
func (s *Shaper) FitValidators(ctx context.Context, collections map[string]*store.Collection) error {
	v, err := s.CurrentView(ctx, store.Scope{})
	if err != nil {
		return err
	}
	if v.Step == side.Standby || v.Step == side.Closed {
		return s.ChangeValidators(ctx, &v.State, store.RefusesSourceSpellings, collections, nil)
	}
	return s.ChangeValidators(ctx, &v.State, store.RefusesUnfit, collections, LateRulesOf)
}

// ChangeValidators is setValidators for a level that follows from a state. It fails if that has been overtaken.
// If set, excuse gives the rules that a collection's validator is not to have yet.
func (s *Shaper) ChangeValidators(ctx context.Context, seen *store.State, level store.Vigilance, collections map[string]*store.Collection, excuse func(*store.Collection, store.CatalogEntry) LateRules) error {
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return err
	}
	changes := map[string]bson.D{}
	for name, c := range collections {
		entry, exists := catalog[name]
		var late LateRules
		if excuse != nil {
			late = excuse(c, entry)
		}
		validator, title := ValidatorUnder(c, seen, level, late)
		has, ours := entry.OwnValidator()
		if !exists || !ours || has == title {
			continue
		}
		if _, full := ValidatorUnder(c, seen, store.RefusesUnfit, LateRules{}); level == store.RefusesSourceSpellings && (has == full || entry.Shut()) {
			continue
		}
		if level == store.RefusesSourceSpellings && seen.Bypass { // replay passes any validator, and a cutover sets the right one
			if indexes, err := s.BuildsUnderWay(ctx, name); err != nil {
				return err
			} else if len(indexes) > 0 {
				continue
			}
		}
		changes[name] = validator
	}
	return s.sendValidators(ctx, seen, changes)
}

// RepeatValidators sends every shard the full validators that the catalog shows. That is the primary shard's catalog,
// so no look at it would find the old validator of another shard that was restored. Any lesser one is replaced later, on all shards.
func (s *Shaper) RepeatValidators(ctx context.Context, seen *store.State) error {
	if !s.Sharded() {
		return nil
	}
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return err
	}
	repeats := map[string]bson.D{}
	for name, c := range s.Tables {
		validator, full := ValidatorUnder(c, seen, store.RefusesUnfit, LateRules{})
		if has, ours := catalog[name].OwnValidator(); ours && has == full && c.Place.ShardKey != nil {
			repeats[name] = validator
		}
	}
	return s.sendValidators(ctx, seen, repeats)
}

func (s *Shaper) sendValidators(ctx context.Context, seen *store.State, changes map[string]bson.D) error {
	return s.Modify(ctx, slices.Collect(maps.Keys(changes)), func(ctx context.Context, name string) error {
		if err := s.confirmUnchanged(ctx, seen); err != nil {
			return err
		}
		if _, err := store.Durably(ctx, s.DB, Rules(name, changes[name])); err != nil {
			return fmt.Errorf("set the validator of collection %q: %w", name, err)
		}
		return nil
	})
}

// Rules is the command that gives a collection a validator. As on PostgreSQL, an update must leave the whole row valid:
// under the moderate level, a document that broke one rule would be held to none.
func Rules(collection string, validator bson.D) bson.D {
	return store.Doc("collMod", collection, "validator", validator, "validationLevel", "strict", "validationAction", "error")
}

// meetsValidators reports whether Tidemark's own writes have to pass the validators.
func meetsValidators(st *store.State) bool { return !st.Bypass && !st.Ended }

// confirmUnchanged fails if the plan has been revised or the fence has moved since a state was read.
func (s *Shaper) confirmUnchanged(ctx context.Context, seen *store.State) error {
	v, err := s.ViewOf(ctx, store.Scope{})
	if err != nil {
		return err
	}
	if v.Migration != s.Config.Migration {
		return store.ErrOtherMigration
	}
	if v.Fence() != seen.Fence() || v.Ended != seen.Ended {
		return &side.FencedError{Fence: v.Fence()}
	}
	return store.IgnoringErr(s.PlanOf(&v.State), store.ErrNewPlan)
}

func validatorOf(c *store.Collection, level store.Vigilance) (validator bson.D, title string) {
	return DemandsOf(c, level, LateRules{}).Validator()
}

// DemandsOf returns what a collection's validator asks at a level of vigilance, less the rules that are late.
func DemandsOf(c *store.Collection, level store.Vigilance, late LateRules) Demands {
	spellings := slices.DeleteFunc(c.Spellings(level), func(s mapping.Spelling) bool { return slices.Contains(late.spellings, s.Advice) })
	return Demands{Codec: c.Codec, WithSchema: level == store.RefusesUnfit, excused: late.fields, Spellings: spellings, Breaches: Breaches(c.Codec, c.Table.Checks, level, late)}
}

// ValidatorUnder leaves out, while replay cannot bypass it, the nulls that a domain refuses, since the source can hold such a row. For a table
// with every version it also leaves out the limits that the source can widen unseen: a refused version is never written.
func ValidatorUnder(c *store.Collection, st *store.State, level store.Vigilance, late LateRules) (validator bson.D, title string) {
	if st.Bypass {
		return DemandsOf(c, level, late).Validator()
	}
	widest := *c.Table
	widest.Columns = slices.Clone(widest.Columns)
	for i := range widest.Columns {
		column := &widest.Columns[i]
		if column.RefusesNull, column.ElementRefusesNull = false, false; !widest.EveryVersion {
			continue
		}
		if column.Labels = nil; column.Type == record.Text && column.Width == 0 {
			column.Base = "text"
		} else if column.Type == record.Decimal {
			column.Base = "numeric"
		}
	}
	d := DemandsOf(c, level, late)
	d.Codec, d.markers = mapping.NewCodec(&widest), meetsValidators(st)
	return d.Validator()
}

// fittingSpellings are those that still read as a row, so that the way back would not report them.
func fittingSpellings(c *store.Collection) []mapping.Spelling {
	return slices.DeleteFunc(c.Spellings(store.RefusesSpellings), func(s mapping.Spelling) bool { return s.Unfit })
}

// Validated implements side.Indexer.
func (s *Shaper) Validated() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Tables)), func(name string) bool {
		_, title := validatorOf(s.Tables[name], store.RefusesSpellings)
		return title == ""
	})
}

// Demands are what a validator is made of.
type Demands struct {
	Codec *mapping.Codec
	// WithSchema has it refuse what fits no row, but for the lack of an excused field.
	WithSchema bool
	excused    []string
	Spellings  []mapping.Spelling
	Breaches   []RefusalRule
	// markers lets a copy's markers through.
	markers bool
}

// Validator returns the validator that makes the demands, and its title.
func (d Demands) Validator() (validator bson.D, title string) {
	var schema bson.D
	var unfit []mapping.Spelling
	rules := slices.Clip(d.Breaches)
	if d.WithSchema {
		schema, unfit = d.Codec.Schema(d.excused...), d.Codec.Unfit()
	} else if len(d.Spellings)+len(rules) == 0 {
		return store.Doc(), ""
	}
	for _, s := range d.Spellings {
		rules = append(rules, RefusalRule{s.Found, fmt.Sprintf("for the rule %q, %s", s.Rule, s.Advice)})
	}
	for _, s := range unfit {
		rules = append(rules, RefusalRule{s.Found, s.Advice})
	}
	fit, title := d.fitting(schema, rules)
	if d.markers {
		return store.Doc("$or", bson.A{fit, documents.OnlyAMark}), title
	}
	return store.Doc("$or", bson.A{fit}), title // Every release looks for the title there.
}

// RefusalRule is a filter, and why its documents are refused.
type RefusalRule struct {
	found  bson.D
	reason string
}

// fitting returns the filter for the documents that fit a schema and break no rule. Where those name many
// fields, they are tried in one pass, and as they are only to say why a document is refused.
func (d Demands) fitting(schema bson.D, rules []RefusalRule) (fit bson.D, title string) {
	var refusals, computed, others bson.A
	var expressions []any
	for _, rule := range rules {
		filter := withReason(rule.found, rule.reason)
		if refusals = append(refusals, filter); len(rule.found) == 1 && rule.found[0].Key == "$expr" {
			computed, expressions = append(computed, filter), append(expressions, rule.found[0].Value)
		} else {
			others = append(others, filter)
		}
	}
	both := func(schema bson.D, refusals bson.A) bson.D {
		if len(refusals) == 0 {
			return store.Doc("$jsonSchema", schema)
		}
		return store.Doc("$jsonSchema", schema, "$nor", refusals)
	}
	title = fmt.Sprintf("%s%016x", store.ValidatorTitle, xxh3.HashString(fmt.Sprint(schema, refusals, d.markers)))
	quick, left := d.Codec.InOnePass(schema, expressions)
	schema, left = d.Codec.Described(schema), d.Codec.Described(store.Doc("properties", left))[0].Value.(bson.D) // These are no rules, and so not in the title.
	if quick == nil {
		return both(append(store.Doc("title", title), schema...), refusals), title
	}
	title += " in one pass"
	return append(both(store.Doc("title", title, "properties", append(store.Doc(), left...)), others), store.Doc("$or", bson.A{quick, both(append(store.Doc(), schema...), computed)})...), title
}

// withReason adds to a filter why its documents are refused. A text is always true, and MongoDB's error quotes it.
func withReason(found bson.D, reason string) bson.D {
	return store.Doc("$and", bson.A{found, store.Doc("$expr", reason)})
}

// RefuseOwnValidators fails if someone else's validator stands where a unique index needs Tidemark's.
func (s *Shaper) RefuseOwnValidators(ctx context.Context) error {
	defer knob.Span("mongo/shape.RefuseOwnValidators")()
	catalog, err := s.Catalog(ctx)
	for name, c := range s.Tables {
		if _, ours := catalog[name].OwnValidator(); !ours && len(fittingSpellings(c)) > 0 {
			return fmt.Errorf("collection %q has a validator of its own, and the rule %q needs Tidemark's: remove it, or `tidemark waive` the rule",
				name, fittingSpellings(c)[0].Rule)
		}
	}
	return err
}

// requireSpellings completes a build of unique indexes. It fails if a document has a spelling
// that they would misjudge, and has the validator refuse those.
func (s *Shaper) requireSpellings(ctx context.Context, c *store.Collection, st *store.State) error {
	spellings := c.Spellings(store.RefusesSourceSpellings)
	if st.Attempt > 0 { // the application may have written here. The check of the claims finds wrong receipts, and can mend them
		spellings = slices.DeleteFunc(fittingSpellings(c), func(s mapping.Spelling) bool { return s.Receipt })
	}
	if st.Step == side.Standby && len(c.Spellings(store.RefusesSourceSpellings)) > 0 {
		if err := s.FitValidators(ctx, map[string]*store.Collection{c.Name(): c}); err != nil {
			return err
		}
	}
	if len(spellings) == 0 {
		return nil
	}
	proofread := func() error {
		return c.Proofreading.Resume(ctx, c, ProofreadRows, func(ids bson.A) error { return refuseSpellings(ctx, c, ids, spellings) })
	}
	return s.admitLateRules(ctx, c, proofread, func(late LateRules) LateRules { late.spellings = nil; return late })
}

// ProofreadRows is how many documents one query of requireSpellings looks at.
const ProofreadRows = 2000

// findAmong returns the _id of one of some documents that matches a filter, or nil.
func findAmong(ctx context.Context, c *store.Collection, ids bson.A, filter bson.D) (bson.Raw, error) {
	found, err := c.FindOne(ctx, store.Doc("$and", bson.A{store.Doc("_id", store.Doc("$in", ids)), filter}), options.FindOne().SetProjection(store.IDOnly)).Raw()
	return found, store.IgnoringErr(err, mongo.ErrNoDocuments)
}

func refuseSpellings(ctx context.Context, c *store.Collection, ids bson.A, spellings []mapping.Spelling) error {
	for _, spelling := range spellings {
		found, err := findAmong(ctx, c, ids, spelling.Found)
		if err != nil {
			return err
		} else if found == nil {
			continue
		}
		return &side.MigrationError{
			Table: c.Table.Name,
			Cause: fmt.Sprintf("the index %q cannot be built: it would miss duplicates of the document %s", spelling.Rule, mapping.DocumentJSON(found)),
			WayOn: fmt.Sprintf("on the live side, %s, or do without the rule by `tidemark waive`", spelling.Advice),
		}
	}
	return nil
}
