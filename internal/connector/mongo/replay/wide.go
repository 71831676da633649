package replay

import (
	"cmp"
	"context"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file keeps a key's notes with the lane that has the key, though a table may get more lanes: see side.Wide.

// laneUnder returns the lane of a change, for cursors that list these tables.
func (s *Receiver) laneUnder(wide side.Wide, c side.Change) side.Lane {
	return side.Lane{Index: wide.Lane(s.Layout(), s.LaneOf(c.Table, c.Key), c.Table, c.Key)}
}

// refuseToStrandNotes fails with side.ErrBlocked if a batch widens a table that has notes in its part.
func (s *Receiver) refuseToStrandNotes(ctx context.Context, batch side.Batch) error {
	for table := range s.Config.Placement.Staged {
		if batch.To.Wide == batch.From.Wide || !batch.To.Wide.Has(table) || batch.From.Wide.Has(table) {
			continue
		}
		filter := store.Doc("_id", store.Under(s.ID("notes", store.TableLabel(table))), "place", s.Guards.PlaceOf(batch.Lane))
		err := s.shelfOf(batch.Lane).FindOne(ctx, filter, options.FindOne().SetProjection(store.IDOnly).SetHint(byID)).Err()
		if err := store.IgnoringErr(cmp.Or(err, side.ErrBlocked), mongo.ErrNoDocuments); err != nil {
			return err
		}
	}
	return nil
}
