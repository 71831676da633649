package mongo

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/readpref"
)

const (
	// A router does not say which config servers there are. For each read it picks one at random among the nearest.
	configReads = 24
	// catchUpTime is how long a config secondary has to show the present.
	catchUpTime = 5 * time.Second
)

// refuseStaleConfig fails if a config secondary that the routers ask is behind. Without
// the primary they would read the users' rights there, and a collMod waits for it. One that is down is asked by nobody.
func (f *fence) refuseStaleConfig(ctx context.Context) error {
	if len(f.routers) == 0 {
		return nil
	}
	now, err := f.note(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTime)
	defer cancel()
	err = inParallel(ctx, make([]struct{}, configReads), func(ctx context.Context, _ struct{}) error {
		return f.awaitConfig(ctx, now, readpref.SecondaryPreferred())
	})
	if mongo.IsTimeout(err) {
		return fmt.Errorf("%w: %w", call.ErrStaleConfig, err)
	}
	return err
}
