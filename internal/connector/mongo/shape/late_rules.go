package shape

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// MongoDB refuses every update of a document that breaks any part of its validator. So what a live
// table gains joins the validator only once BuildIndexes has seen to it that the documents keep it.

// LateRules are those that a validator does not have yet.
type LateRules struct {
	// fields has the paths that documents may still lack, and generated the columns that may have the value of an earlier expression.
	fields, generated []string
	// spellings has the Advice of each.
	spellings []string
}

// None reports whether no rule is late.
func (l LateRules) None() bool {
	return len(l.fields)+len(l.generated)+len(l.spellings) == 0
}

// LateRulesOf finds those that the collection's validator lacks. A side that has never been ready for a cutover has none.
func LateRulesOf(c *store.Collection, entry store.CatalogEntry) (late LateRules) {
	has := entry.Options.Validator
	schema, wide := has.Lookup("$or", "0", "$or", "1", "$jsonSchema").DocumentOK()
	if !wide {
		schema, _ = has.Lookup("$or", "0", "$jsonSchema").DocumentOK()
	}
	if schema.Lookup("properties").IsZero() {
		return late
	}
	edits, _ := c.Codec.Unfilled() // fill reports an error
	for _, e := range edits {
		if !requires(schema, e.Path()) {
			late.fields = append(late.fields, e.Path())
		}
	}
	for _, check := range c.Table.Checks {
		if !check.OfGenerated() || c.Codec.Breach(check) == nil {
			continue
		}
		if breach, err := bson.Marshal(c.Codec.Breach(check)); err == nil && !bytes.Contains(has, breach) {
			late.generated = append(late.generated, check.Name)
		}
	}
	for _, s := range fittingSpellings(c) {
		if !bytes.Contains(has, []byte(s.Advice)) {
			late.spellings = append(late.spellings, s.Advice)
		}
	}
	return late
}

// requires reports whether a $jsonSchema requires the field at a dotted path.
func requires(schema bson.Raw, path string) bool {
	if outer, rest, nested := strings.Cut(path, "."); nested {
		inner, _ := schema.Lookup("properties", outer).DocumentOK()
		if element, ok := inner.Lookup("items").DocumentOK(); ok {
			inner = element
		}
		return requires(inner, rest)
	}
	var required []string
	return schema.Lookup("required").Unmarshal(&required) == nil && slices.Contains(required, path)
}

// admitLateRules makes a pass over the documents, and then gives the validator all its late rules but those that rest returns.
// A second pass then sees to the documents that came meanwhile.
func (s *Shaper) admitLateRules(ctx context.Context, c *store.Collection, pass func() error, rest func(LateRules) LateRules) error {
	if err := pass(); err != nil {
		return err
	}
	v, err := s.CurrentView(ctx, store.Scope{})
	if err != nil || v.Step == side.Standby { // a cutover sets them all
		return err
	}
	late, err := s.lateRulesOf(ctx, c)
	if err != nil {
		return err
	}
	_, before := ValidatorUnder(c, &v.State, store.RefusesUnfit, late)
	if _, after := ValidatorUnder(c, &v.State, store.RefusesUnfit, rest(late)); after == before {
		return nil
	} else if v.Step != side.Live {
		return &side.FencedError{Fence: v.Fence()}
	}
	still := func(c *store.Collection, entry store.CatalogEntry) LateRules { return rest(LateRulesOf(c, entry)) }
	if err := s.ChangeValidators(ctx, &v.State, store.RefusesUnfit, map[string]*store.Collection{c.Table.Collection: c}, still); err != nil {
		return err
	}
	return pass()
}

func (s *Shaper) lateRulesOf(ctx context.Context, c *store.Collection) (LateRules, error) {
	catalog, err := s.CatalogOf(ctx, store.Doc("name", c.Name()))
	return LateRulesOf(c, catalog[c.Table.Collection]), err
}
