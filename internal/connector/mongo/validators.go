package mongo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// validatorTitle starts the title of each validator that Tidemark has made. A digest of its rules follows.
const validatorTitle = "tidemark: "

// vigilance is how much a validator refuses. Each level includes those before it.
type vigilance int

const (
	refusesNothing vigilance = iota
	// refusesSourceSpellings keeps replay from storing a row that a unique index would misjudge.
	refusesSourceSpellings
	// refusesSpellings keeps the application from it too. It is part of the unique indexes, and outlasts the migration with them. So do the checks.
	refusesSpellings
	// refusesUnfit is for as long as there is a way back.
	refusesUnfit
)

// setValidators gives each collection the validator of its table, or takes it away. It leaves alone one that someone else has made.
func (s *Side) setValidators(ctx context.Context, level vigilance, collections map[string]*collection) error {
	v, err := s.viewOf(ctx, scope{})
	if err == nil && level == refusesUnfit && v.Step == side.Standby {
		v, err = s.exemptReplay(ctx, &v.state)
	}
	if err != nil {
		return err
	}
	return s.changeValidators(ctx, &v.state, level, collections, nil)
}

// exemptReplay has replay bypass the validators. The source's rows may have a new label or a longer text before the plan hears of it.
func (s *Side) exemptReplay(ctx context.Context, st *state) (*view, error) {
	catalog, err := s.catalog(ctx)
	if err == nil {
		_, err = s.fence.readyToShut(ctx, st, catalog)
	}
	if err != nil {
		return nil, err
	}
	return s.readScope(ctx, scope{})
}

// fitValidators gives each collection the least that the fence calls for. One that is ready for a cutover stays so.
func (s *Side) fitValidators(ctx context.Context, collections map[string]*collection) error {
	v, err := s.currentView(ctx, scope{})
	if err != nil {
		return err
	}
	if v.Step == side.Standby || v.Step == side.Closed {
		return s.changeValidators(ctx, &v.state, refusesSourceSpellings, collections, nil)
	}
	return s.changeValidators(ctx, &v.state, refusesUnfit, collections, (*collection).lateRules)
}

// UndoLateWork implements side.Indexer.
func (s *Side) UndoLateWork(ctx context.Context) error {
	v, err := s.currentView(ctx, scope{})
	if err == nil && v.Step == side.Live && !v.Bypass { // as after an earlier release's cutover
		v, err = s.exemptReplay(ctx, &v.state)
	}
	if err == nil && v.Step == side.Live {
		// Any other validator may have come after the filling, which would then never end the excuse.
		filling := func(c *collection, entry catalogEntry) lateRules {
			if late := c.lateRules(entry); !late.none() {
				has, _ := entry.validator()
				if _, title := c.validatorUnder(&v.state, refusesUnfit, late); has == title {
					return late
				}
			}
			return lateRules{}
		}
		err = errors.Join(s.changeValidators(ctx, &v.state, refusesUnfit, s.tables, filling), s.setImages(ctx, true))
	}
	if err != nil {
		return err
	}
	return s.dropGivenUp(ctx)
}

// changeValidators is setValidators for a level that follows from a state. It fails if that has been overtaken.
// If set, excuse gives the rules that a collection's validator is not to have yet.
func (s *Side) changeValidators(ctx context.Context, seen *state, level vigilance, collections map[string]*collection, excuse func(*collection, catalogEntry) lateRules) error {
	catalog, err := s.catalog(ctx)
	if err != nil {
		return err
	}
	changes := map[string]bson.D{}
	for name, c := range collections {
		entry, exists := catalog[name]
		var late lateRules
		if excuse != nil {
			late = excuse(c, entry)
		}
		validator, title := c.validatorUnder(seen, level, late)
		has, ours := entry.validator()
		if !exists || !ours || has == title || entry.shut() && seen.Served && !seen.Ended && seen.Step != side.Live {
			continue
		}
		if _, full := c.validatorUnder(seen, refusesUnfit, lateRules{}); level == refusesSourceSpellings && has == full {
			continue
		}
		if level == refusesSourceSpellings && seen.Bypass { // replay passes any validator, and a cutover sets the right one
			if indexes, err := s.building(ctx, name); err != nil {
				return err
			} else if len(indexes) > 0 {
				continue
			}
		}
		changes[name] = validator
	}
	return s.modify(ctx, slices.Collect(maps.Keys(changes)), func(ctx context.Context, name string) error {
		if err := s.confirmUnchanged(ctx, seen); err != nil {
			return err
		}
		if _, err := durably(ctx, s.db, rules(name, changes[name])); err != nil {
			return fmt.Errorf("set the validator of collection %q: %w", name, err)
		}
		return nil
	})
}

// rules is the command that gives a collection a validator. As on PostgreSQL, an update must leave the whole row valid:
// under the moderate level, a document that broke one rule would be held to none.
func rules(collection string, validator bson.D) bson.D {
	return doc("collMod", collection, "validator", validator, "validationLevel", "strict", "validationAction", "error")
}

// meetsValidators reports whether Tidemark's own writes have to pass the validators.
func (st *state) meetsValidators() bool { return !st.Bypass && !st.Ended }

// confirmUnchanged fails if the plan has been revised or the fence has moved since a state was read.
func (s *Side) confirmUnchanged(ctx context.Context, seen *state) error {
	v, err := s.viewOf(ctx, scope{})
	if err != nil {
		return err
	}
	if v.Migration != s.config.Migration {
		return errOtherMigration
	}
	if v.fence() != seen.fence() || v.Ended != seen.Ended {
		return &side.FencedError{Fence: v.fence()}
	}
	return ignoringErr(s.planned(&v.state), errNewPlan)
}

func (c *collection) validator(level vigilance) (validator bson.D, title string) {
	return c.demands(level, lateRules{}).validator()
}

func (c *collection) demands(level vigilance, late lateRules) demands {
	spellings := slices.DeleteFunc(c.spellings(level), func(s mapping.Spelling) bool { return slices.Contains(late.spellings, s.Advice) })
	return demands{codec: c.Codec, withSchema: level == refusesUnfit, excused: late.fields, spellings: spellings, breaches: breaches(c.Codec, c.Table.Checks, level, late)}
}

// validatorUnder leaves out, while replay cannot bypass it, the nulls that a domain refuses, since the source can hold such a row. For a table
// with every version it also leaves out the limits that the source can widen unseen: a refused version is never written.
func (c *collection) validatorUnder(st *state, level vigilance, late lateRules) (validator bson.D, title string) {
	if st.Bypass {
		return c.demands(level, late).validator()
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
	d := c.demands(level, late)
	d.codec, d.markers = mapping.NewCodec(&widest), st.meetsValidators()
	return d.validator()
}

func (c *collection) spellings(level vigilance) []mapping.Spelling {
	return slices.DeleteFunc(c.Codec.Spellings(c.place.ShardKey...), func(s mapping.Spelling) bool {
		return level == refusesNothing || level == refusesSourceSpellings && !s.InRows
	})
}

// fittingSpellings are those that still read as a row, so that the way back would not report them.
func (c *collection) fittingSpellings() []mapping.Spelling {
	return slices.DeleteFunc(c.spellings(refusesSpellings), func(s mapping.Spelling) bool { return s.Unfit })
}

func (c *collection) misspellings() (filters bson.A) {
	for _, s := range c.spellings(refusesSourceSpellings) {
		filters = append(filters, s.Found)
	}
	return filters
}

// Validated implements side.Indexer.
func (s *Side) Validated() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.tables)), func(name string) bool {
		_, title := s.tables[name].validator(refusesSpellings)
		return title == ""
	})
}

// demands are what a validator is made of.
type demands struct {
	codec *mapping.Codec
	// withSchema has it refuse what fits no row, but for the lack of an excused field.
	withSchema bool
	excused    []string
	spellings  []mapping.Spelling
	breaches   []refusalRule
	// markers lets a copy's markers through.
	markers bool
}

func (d demands) validator() (validator bson.D, title string) {
	var schema bson.D
	var unfit []mapping.Spelling
	rules := slices.Clip(d.breaches)
	if d.withSchema {
		schema, unfit = d.codec.Schema(d.excused...), d.codec.Unfit()
	} else if len(d.spellings)+len(rules) == 0 {
		return doc(), ""
	}
	for _, s := range d.spellings {
		rules = append(rules, refusalRule{s.Found, fmt.Sprintf("for the rule %q, %s", s.Rule, s.Advice)})
	}
	for _, s := range unfit {
		rules = append(rules, refusalRule{s.Found, s.Advice})
	}
	fit, title := d.fitting(schema, rules)
	if d.markers {
		return doc("$or", bson.A{fit, documents.OnlyAMark}), title
	}
	return doc("$or", bson.A{fit}), title // Every release looks for the title there.
}

// refusalRule is a filter, and why its documents are refused.
type refusalRule struct {
	found  bson.D
	reason string
}

// fitting returns the filter for the documents that fit a schema and break no rule. Where those name many
// fields, they are tried in one pass, and as they are only to say why a document is refused.
func (d demands) fitting(schema bson.D, rules []refusalRule) (fit bson.D, title string) {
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
			return doc("$jsonSchema", schema)
		}
		return doc("$jsonSchema", schema, "$nor", refusals)
	}
	title = fmt.Sprintf("%s%016x", validatorTitle, xxh3.HashString(fmt.Sprint(schema, refusals, d.markers)))
	quick, left := d.codec.InOnePass(schema, expressions)
	if quick == nil {
		return both(append(doc("title", title), schema...), refusals), title
	}
	title += " in one pass"
	return append(both(doc("title", title, "properties", append(doc(), left...)), others), doc("$or", bson.A{quick, both(append(doc(), schema...), computed)})...), title
}

// withReason adds to a filter why its documents are refused. A text is always true, and MongoDB's error quotes it.
func withReason(found bson.D, reason string) bson.D {
	return doc("$and", bson.A{found, doc("$expr", reason)})
}

// validator returns the title of the collection's validator, and whether it has none or Tidemark's.
func (e catalogEntry) validator() (title string, ours bool) {
	if e.shut() {
		return documents.ShutterTitle, true
	}
	title, _ = e.Options.Validator.Lookup("$or", "0", "$jsonSchema", "title").StringValueOK()
	elements, _ := e.Options.Validator.Elements() // There are none if it is absent.
	return title, len(elements) == 0 || strings.HasPrefix(title, validatorTitle)
}

// refuseOwnValidators fails if someone else's validator stands where a unique index needs Tidemark's.
func (s *Side) refuseOwnValidators(ctx context.Context) error {
	catalog, err := s.catalog(ctx)
	for name, c := range s.tables {
		if _, ours := catalog[name].validator(); !ours && len(c.fittingSpellings()) > 0 {
			return fmt.Errorf("collection %q has a validator of its own, and the rule %q needs Tidemark's: remove it, or `tidemark waive` the rule",
				name, c.fittingSpellings()[0].Rule)
		}
	}
	return err
}

// requireSpellings completes a build of unique indexes. It fails if a document has a spelling
// that they would misjudge, and has the validator refuse those.
func (s *Side) requireSpellings(ctx context.Context, c *collection, st *state) error {
	spellings := c.spellings(refusesSourceSpellings)
	if st.Attempt > 0 { // the application may have written here. The check of the claims finds wrong receipts, and can mend them
		spellings = slices.DeleteFunc(c.fittingSpellings(), func(s mapping.Spelling) bool { return s.Receipt })
	}
	if st.Step == side.Standby && len(c.spellings(refusesSourceSpellings)) > 0 {
		if err := s.fitValidators(ctx, map[string]*collection{c.Name(): c}); err != nil {
			return err
		}
	}
	if len(spellings) == 0 {
		return nil
	}
	proofread := func() error {
		return c.proofreading.resume(ctx, c, proofreadRows, func(ids bson.A) error { return c.refuseSpellings(ctx, ids, spellings) })
	}
	return s.admitLateRules(ctx, c, proofread, func(late lateRules) lateRules { late.spellings = nil; return late })
}

// proofreadRows is how many documents one query of requireSpellings looks at.
const proofreadRows = 2000

// findAmong returns the _id of one of some documents that matches a filter, or nil.
func (c *collection) findAmong(ctx context.Context, ids bson.A, filter bson.D) (bson.Raw, error) {
	found, err := c.FindOne(ctx, doc("$and", bson.A{doc("_id", doc("$in", ids)), filter}), options.FindOne().SetProjection(idOnly)).Raw()
	return found, ignoringErr(err, mongo.ErrNoDocuments)
}

func (c *collection) refuseSpellings(ctx context.Context, ids bson.A, spellings []mapping.Spelling) error {
	for _, spelling := range spellings {
		found, err := c.findAmong(ctx, ids, spelling.Found)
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
