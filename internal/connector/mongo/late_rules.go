package mongo

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/side"
)

// MongoDB refuses every update of a document that breaks any part of its validator. So what a live
// table gains joins the validator only once BuildIndexes has seen to it that the documents keep it.

// lateRules are those that a validator does not have yet.
type lateRules struct {
	// fields has the paths that documents may still lack, and generated the columns that may have the value of an earlier expression.
	fields, generated []string
	// spellings has the Advice of each.
	spellings []string
}

func (l lateRules) none() bool {
	return len(l.fields)+len(l.generated)+len(l.spellings) == 0
}

// lateRules finds those that the collection's validator lacks. A side that has never been ready for a cutover has none.
func (c *collection) lateRules(entry catalogEntry) (late lateRules) {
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
	for _, s := range c.fittingSpellings() {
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
func (s *Side) admitLateRules(ctx context.Context, c *collection, pass func() error, rest func(lateRules) lateRules) error {
	if err := pass(); err != nil {
		return err
	}
	v, err := s.currentView(ctx, scope{})
	if err != nil || v.Step == side.Standby { // a cutover sets them all
		return err
	}
	late, err := s.lateRulesOf(ctx, c)
	if err != nil {
		return err
	}
	_, before := c.validatorUnder(&v.state, refusesUnfit, late)
	if _, after := c.validatorUnder(&v.state, refusesUnfit, rest(late)); after == before {
		return nil
	} else if v.Step != side.Live {
		return &side.FencedError{Fence: v.fence()}
	}
	still := func(c *collection, entry catalogEntry) lateRules { return rest(c.lateRules(entry)) }
	if err := s.changeValidators(ctx, &v.state, refusesUnfit, map[string]*collection{c.Name(): c}, still); err != nil {
		return err
	}
	return pass()
}

func (s *Side) lateRulesOf(ctx context.Context, c *collection) (lateRules, error) {
	catalog, err := s.catalogOf(ctx, doc("name", c.Name()))
	return c.lateRules(catalog[c.Name()]), err
}
