package mongo

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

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

// fill writes out the values that a live collection's documents stand for, for the columns that came after the cutover. On a standby
// an Edit does that. On either, it gives generated columns the values of their new expressions. That changes no row, so it runs as the migration and stays out of the log.
func (s *Side) fill(ctx context.Context, c *collection, at side.FenceStep) error {
	edits, err := c.Codec.Unfilled()
	if at == side.Standby {
		edits = nil
	}
	if err != nil || len(edits) == 0 && !slices.ContainsFunc(c.Table.Checks, record.Check.OfGenerated) {
		return err
	}
	late, err := s.lateRulesOf(ctx, c)
	if err != nil || len(edits)+len(late.generated) == 0 {
		return err
	}
	updates := updatesOf(edits)
	for _, check := range c.Table.Checks {
		if check.OfGenerated() && slices.Contains(late.generated, check.Name) {
			updates = append(updates, update{where: c.Codec.Breach(check), do: c.Codec.Recomputing(check)})
		}
	}
	unfilled := func(t *record.Table) bool {
		return slices.ContainsFunc(t.Columns, func(column record.Column) bool { return column.Unfilled })
	}
	if slices.ContainsFunc(c.Table.Family(), unfilled) {
		if err := retry.Sleep(ctx, fillGrace); err != nil {
			return err
		}
	}
	admit := func(v *view) error { return v.at(s.config.Migration, side.Fence{Attempt: uint64(v.Attempt), Step: at}) }
	some := func(ids bson.A) error { return s.updateLive(ctx, c, ids, updates, admit) }
	return s.admitLateRules(ctx, c, func() error { return c.filling.resume(ctx, c, fillRows, some) }, func(late lateRules) lateRules { late.fields, late.generated = nil, nil; return late })
}

// updateLive changes some documents beside the application. If that keeps writing them, it takes fewer at a time.
func (s *Side) updateLive(ctx context.Context, c *collection, ids bson.A, updates []update, admit func(*view) error) error {
	tries, bypass := 0, false
	_, err := s.withTicket(ctx, ticketed{
		admit: func(v *view) error {
			if tries++; tries > 2 && len(ids) > 1 {
				return errHot
			}
			bypass = c.Bypassed(v.bypassing(ctx)) // an old row may break a check
			return admit(v)
		},
		work: func(ctx context.Context) error {
			for _, u := range updates {
				if err := u.run(ctx, c, doc("_id", doc("$in", ids)), bypass); err != nil {
					return err
				}
			}
			return nil
		},
	})
	if half := len(ids) / 2; errors.Is(err, errHot) {
		return cmp.Or(s.updateLive(ctx, c, ids[:half], updates, admit), s.updateLive(ctx, c, ids[half:], updates, admit))
	}
	return err
}
