package mongo

import (
	"context"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// removeRetired removes at the end the fields of the columns that were dropped while the side was live. Until then they could bring back one that was dropped by mistake.
// A large collection takes many calls, so a control document says how far the pass has come.
func (s *Side) removeRetired(ctx context.Context, t *record.Table) error {
	c := s.collectionOf(t)
	updates := updatesOf(c.Codec.Retiring())
	if len(updates) == 0 {
		return nil
	}
	var pass struct {
		From bson.Raw `bson:"from,omitempty"`
		Done bool     `bson:"done"`
	}
	noted := doc("_id", s.id("retired", c.Name()))
	if err := s.control.FindOne(ctx, noted).Decode(&pass); ignoringErr(err, mongo.ErrNoDocuments) != nil || pass.Done {
		return err
	}
	admit := func(v *view) error {
		if v.Migration != s.config.Migration {
			return errOtherMigration
		}
		return nil
	}
	note := func(ctx context.Context) error {
		_, err := s.control.ReplaceOne(ctx, noted, pass, options.Replace().SetUpsert(true))
		return err
	}
	rest := walk{from: pass.From}
	err := rest.resume(ctx, c, proofreadRows, func(ids bson.A) error {
		pass.From = rest.from
		_, err := s.withTicket(ctx, ticketed{admit: admit, work: note})
		for some := range slices.Chunk(ids, fillRows) {
			if err == nil {
				err = s.updateLive(ctx, c, some, updates, admit)
			}
		}
		return err
	})
	if pass.Done = true; err == nil {
		_, err = s.withTicket(ctx, ticketed{admit: admit, work: note})
	}
	if err = ignoringErr(err, side.ErrNotPrepared); err != nil { // With no tickets left, another call has done it.
		return fmt.Errorf("remove the fields of the dropped columns of table %q: %w", t.Name, err)
	}
	return nil
}
