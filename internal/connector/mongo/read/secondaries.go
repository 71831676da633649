package read

import (
	"context"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readpref"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A secondary holds a read until it has reached the snapshot. If that takes secondaryPatience, or fails, the primaries serve for secondaryRest.
const (
	secondaryPatience = 3 * time.Second
	secondaryRest     = time.Minute
)

// secondaries runs the reads that side.WantsReplica.
type secondaries struct{ Failed atomic.Pointer[time.Time] }

func (s *secondaries) read(ctx context.Context, read func(context.Context) error) error {
	if failed := s.Failed.Load(); side.WantsReplica(ctx) && (failed == nil || time.Since(*failed) > secondaryRest) {
		patient, cancel := context.WithTimeout(ctx, secondaryPatience)
		defer cancel()
		if err := read(patient); err == nil || ctx.Err() != nil {
			return err
		}
		s.Failed.Store(new(time.Now()))
	}
	return read(side.OnReplicas(ctx, false))
}

// membersFor returns the collection on the members that a read should go to.
func membersFor(ctx context.Context, c *store.Collection) *documents.Collection {
	if !side.WantsReplica(ctx) {
		return c.Collection
	}
	secondary := *c.Collection
	secondary.Collection = secondary.Clone(options.Collection().SetReadPreference(readpref.SecondaryPreferred()))
	return &secondary
}
