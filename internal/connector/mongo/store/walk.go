package store

import (
	"context"
	"sync"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
)

// Walk is a pass over a collection that may take longer than any one call has.
type Walk struct {
	mu sync.Mutex
	// From is where the next call goes on, or nil at the start.
	From bson.Raw
}

// Resume visits the collection's _ids in runs, in their order, from the run at which an earlier call failed.
func (w *Walk) Resume(ctx context.Context, c *Collection, runLength int, visit func(ids bson.A) error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for {
		found, err := c.Find(ctx, Doc(), documents.InIDOrder(w.From, nil).SetProjection(IDOnly).SetLimit(int64(runLength)+1))
		listed, err := All[bson.Raw](ctx, found, err)
		if err != nil {
			return err
		}
		ids := bson.A{}
		for _, document := range listed[:min(len(listed), runLength)] {
			ids = append(ids, document.Lookup("_id"))
		}
		if err := visit(ids); err != nil {
			return err
		}
		if w.From = nil; len(listed) <= runLength {
			return nil
		}
		w.From = listed[runLength]
	}
}
