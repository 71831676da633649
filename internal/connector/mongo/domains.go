package mongo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// domainSearchTime is what one cutover can spare for requireDomains.
const domainSearchTime = 3 * time.Second

// searchDomains is requireDomains for all tables, as far as it gets. A large table's size alone must not refuse a cutover.
func (s *Side) searchDomains(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, domainSearchTime)
	defer cancel()
	if found, ok := errors.AsType[*side.MigrationError](inParallel(ctx, s.config.Tables, s.requireDomains)); ok {
		return found
	}
	return nil
}

// requireDomains fails while an old row breaks a domain's check that is not valid. PostgreSQL takes the updates of such
// a row's other columns, and a validator, which cannot tell what an update has set, would refuse them all.
func (s *Side) requireDomains(ctx context.Context, t *record.Table) error {
	c := s.collectionOf(t)
	checks := slices.DeleteFunc(slices.Clone(t.Checks), func(check record.Check) bool { return !check.WhenSet })
	if len(checks) == 0 || c.keepsDomains.Load() {
		return nil
	}
	look := func(ids bson.A) error {
		for _, check := range checks {
			if found, err := c.findAmong(ctx, ids, c.Codec.Breach(check)); err != nil {
				return err
			} else if found != nil {
				return &side.MigrationError{
					Table: t.Name, WayOn: "mend each such row on the live side, or drop the check",
					Cause: fmt.Sprintf("the document %s breaks the check %q of a domain, under which MongoDB would take no update of its other fields", mapping.DocumentJSON(found), check.Name),
				}
			}
		}
		return nil
	}
	err := c.judging.resume(ctx, c, proofreadRows, look)
	c.keepsDomains.Store(err == nil)
	return err
}
