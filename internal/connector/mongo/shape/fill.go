package shape

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// FillRows is how many documents one transaction fills. The application waits for those.
	FillRows = 100
	// fillGrace lets the other nodes hear of a new column before they meet its field.
	fillGrace = 2 * time.Second
)

var errHot = errors.New("the application keeps writing one of the documents")

// Fill writes out the values that a live collection's documents stand for, for the columns that came after the cutover. On a standby
// an Edit does that. On either, it gives generated columns the values of their new expressions. That changes no row, so it runs as the migration and stays out of the log.
func (s *Shaper) Fill(ctx context.Context, c *store.Collection, at side.FenceStep) error {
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
	updates := UpdatesOf(edits)
	for _, check := range c.Table.Checks {
		if check.OfGenerated() && slices.Contains(late.generated, check.Name) {
			updates = append(updates, Update{where: c.Codec.Breach(check), do: c.Codec.Recomputing(check)})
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
	admit := func(v *store.View) error {
		return v.At(s.Config.Migration, side.Fence{Attempt: uint64(v.Attempt), Step: at})
	}
	some := func(ids bson.A) error { return s.UpdateLive(ctx, c, ids, updates, admit) }
	return s.admitLateRules(ctx, c, func() error { return c.Filling.Resume(ctx, c, FillRows, some) }, func(late LateRules) LateRules { late.fields, late.generated = nil, nil; return late })
}

// UpdateLive changes some documents beside the application. If that keeps writing them, it takes fewer at a time.
func (s *Shaper) UpdateLive(ctx context.Context, c *store.Collection, ids bson.A, updates []Update, admit func(*store.View) error) error {
	tries, bypass := 0, false
	_, err := s.WithTicket(ctx, store.Ticketed{
		Admit: func(v *store.View) error {
			if tries++; tries > 2 && len(ids) > 1 {
				return errHot
			}
			bypass = c.Bypassed(v.Bypassing(ctx)) // an old row may break a check
			return admit(v)
		},
		Work: func(ctx context.Context) error {
			for _, u := range updates {
				if err := u.Run(ctx, c, store.Doc("_id", store.Doc("$in", ids)), bypass); err != nil {
					return err
				}
			}
			return nil
		},
	})
	if half := len(ids) / 2; errors.Is(err, errHot) {
		return cmp.Or(s.UpdateLive(ctx, c, ids[:half], updates, admit), s.UpdateLive(ctx, c, ids[half:], updates, admit))
	}
	return err
}
