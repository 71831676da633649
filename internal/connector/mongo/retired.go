package mongo

import (
	"context"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// removeRetired removes at the end the fields of the columns that were dropped while the side was live. Until then they could bring back one that was dropped by mistake.
// A large collection takes many calls, so a control document says how far the pass has come.
func (s *Side) removeRetired(ctx context.Context, t *record.Table) error {
	c := s.CollectionOf(t)
	updates := shape.UpdatesOf(c.Codec.Retiring())
	if len(updates) == 0 {
		return nil
	}
	var pass struct {
		From bson.Raw `bson:"from,omitempty"`
		Done bool     `bson:"done"`
	}
	noted := store.Doc("_id", s.ID("retired", c.Name()))
	if err := s.Control.FindOne(ctx, noted).Decode(&pass); store.IgnoringErr(err, mongo.ErrNoDocuments) != nil || pass.Done {
		return err
	}
	admit := func(v *store.View) error {
		if v.Migration != s.Config.Migration {
			return store.ErrOtherMigration
		}
		return nil
	}
	note := func(ctx context.Context) error {
		_, err := s.Control.ReplaceOne(ctx, noted, pass, options.Replace().SetUpsert(true))
		return err
	}
	rest := store.Walk{From: pass.From}
	err := rest.Resume(ctx, c, shape.ProofreadRows, func(ids bson.A) error {
		pass.From = rest.From
		_, err := s.WithTicket(ctx, store.Ticketed{Admit: admit, Work: note})
		for some := range slices.Chunk(ids, shape.FillRows) {
			if err == nil {
				err = s.UpdateLive(ctx, c, some, updates, admit)
			}
		}
		return err
	})
	if pass.Done = true; err == nil {
		_, err = s.WithTicket(ctx, store.Ticketed{Admit: admit, Work: note})
	}
	if err = store.IgnoringErr(err, side.ErrNotPrepared); err != nil { // With no tickets left, another call has done it.
		return fmt.Errorf("remove the fields of the dropped columns of table %q: %w", t.Name, err)
	}
	return nil
}
