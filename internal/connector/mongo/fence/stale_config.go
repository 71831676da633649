package fence

import (
	"context"
	"errors"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/readpref"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
)

const (
	// A router does not say which config servers there are. For each read it picks one at random among the nearest.
	configReads = 24
	// CatchUpTime is how long a config secondary has to show the present.
	CatchUpTime = 5 * time.Second
)

// RefuseStaleConfig fails if a config secondary that the routers ask is behind. Without
// the primary they would read the users' rights there, and a collMod waits for it. One that is down is asked by nobody.
func (s *Keeper) RefuseStaleConfig(ctx context.Context) error {
	defer knob.Span("mongo/fence.RefuseStaleConfig")()
	if len(s.Routers) == 0 {
		return nil
	}
	now, err := s.Note(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, CatchUpTime)
	defer cancel()
	err = store.InParallel(ctx, make([]struct{}, configReads), func(ctx context.Context, _ struct{}) error {
		// A router that itself waits for that secondary is cut off, which is no answer.
		return retry.Until(ctx, func() (bool, error) {
			err := s.AwaitConfig(ctx, now, readpref.SecondaryPreferred())
			reply, _ := errors.AsType[mongo.CommandError](err) // The driver's own have no code.
			return err == nil || reply.Code != 0, err
		})
	})
	if mongo.IsTimeout(err) {
		return fmt.Errorf("%w: %w", call.ErrStaleConfig, err)
	}
	return err
}
