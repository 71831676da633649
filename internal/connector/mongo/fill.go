package mongo

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// fillRows is how many documents one transaction fills. The application waits for those.
	fillRows = 100
	// fillGrace lets the other nodes hear of a new column before they meet its field.
	fillGrace = 2 * time.Second
)

var errHot = errors.New("the application keeps writing one of the documents")

// fillLive writes out the values that a live collection's documents stand for, for the columns that came after the cutover.
// That changes no row, so it runs as the migration and stays out of the log. On a standby an Edit does it.
func (s *Side) fillLive(ctx context.Context, c *collection) error {
	edits, err := c.Codec.Unfilled()
	if err != nil || len(edits) == 0 {
		return err
	}
	if slices.ContainsFunc(c.Table.Columns, func(column record.Column) bool { return column.Unfilled }) {
		if err := retry.Sleep(ctx, fillGrace); err != nil {
			return err
		}
	}
	var fill func(ids bson.A) error
	fill = func(ids bson.A) error {
		err := s.fillOnce(ctx, c, ids, edits)
		if half := len(ids) / 2; errors.Is(err, errHot) {
			return cmp.Or(fill(ids[:half]), fill(ids[half:]))
		}
		return err
	}
	if err := c.filling.resume(ctx, c, fillRows, fill); err != nil {
		return err
	}
	if required, err := s.requireFilled(ctx, c); err != nil || !required {
		return err
	}
	return c.filling.resume(ctx, c, fillRows, fill) // for the documents that came meanwhile
}

// awaitingFill lists the fields that documents may still lack, and that the collection's schema does not require yet.
// If it did, MongoDB would refuse every update of those documents.
func (c *collection) awaitingFill(entry catalogEntry) (paths []string) {
	schema, _ := entry.Options.Validator.Lookup("$or", "0", "$jsonSchema").DocumentOK()
	if schema.Lookup("properties").IsZero() {
		return nil
	}
	edits, _ := c.Codec.Unfilled() // fillLive reports an error
	for _, e := range edits {
		if !requires(schema, e.To) {
			paths = append(paths, e.To)
		}
	}
	return paths
}

// requires reports whether a $jsonSchema requires the field at a dotted path.
func requires(schema bson.Raw, path string) bool {
	if outer, rest, nested := strings.Cut(path, "."); nested {
		inner, _ := schema.Lookup("properties", outer).DocumentOK()
		return requires(inner, rest)
	}
	var required []string
	return schema.Lookup("required").Unmarshal(&required) == nil && slices.Contains(required, path)
}

// requireFilled has the validator require the fields that were awaiting their values, and reports whether that changed it.
func (s *Side) requireFilled(ctx context.Context, c *collection) (bool, error) {
	v, err := s.currentView(ctx, scope{})
	if err != nil {
		return false, err
	}
	catalog, err := s.catalogOf(ctx, doc("name", c.Name()))
	if err != nil {
		return false, err
	}
	_, excusing := c.validatorUnder(&v.state, refusesUnfit, c.awaitingFill(catalog[c.Name()])...)
	if _, full := c.validatorUnder(&v.state, refusesUnfit); full == excusing {
		return false, nil
	} else if v.Step != side.Live {
		return false, &side.FencedError{Fence: v.fence()}
	}
	return true, s.changeValidators(ctx, &v.state, refusesUnfit, map[string]*collection{c.Name(): c}, nil)
}

// fillOnce fails with errHot where fewer documents would have a better chance.
func (s *Side) fillOnce(ctx context.Context, c *collection, ids bson.A, edits []side.Edit) error {
	tries, bypass := 0, false
	_, err := s.withTicket(ctx, ticketed{
		admit: func(v *view) error {
			if tries++; tries > 2 && len(ids) > 1 {
				return errHot
			}
			bypass = c.Bypassed(v.bypassing(ctx)) // an old row may break a check
			return v.at(s.config.Migration, side.Fence{Attempt: uint64(v.Attempt), Step: side.Live})
		},
		work: func(ctx context.Context) error {
			for _, u := range updatesOf(edits) {
				if _, err := c.UpdateMany(ctx, append(doc("_id", doc("$in", ids)), u.where...), u.do, options.UpdateMany().SetBypassDocumentValidation(bypass)); err != nil {
					return err
				}
			}
			return nil
		},
	})
	return err
}
