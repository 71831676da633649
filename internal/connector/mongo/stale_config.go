package mongo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/readpref"
)

const (
	// A router does not say which config servers there are. For each read it picks one at random among the nearest.
	configReads = 24
	// catchUpTime is how long a config secondary has to show the present.
	catchUpTime = 5 * time.Second
)

var errStaleConfig = errors.New("a config server is behind, as when it is locked for a backup, and a switch needs each one that the routers ask. Let it catch up, or stop it")

// refuseStaleConfig fails if a config secondary that the routers ask is behind. Without
// the primary they would read the users' rights there, and a collMod waits for it. One that is down is asked by nobody.
func (s *Side) refuseStaleConfig(ctx context.Context) error {
	if len(s.routers) == 0 {
		return nil
	}
	now, err := s.note(ctx)
	if err != nil {
		return blameStaleConfig(err)
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTime)
	defer cancel()
	err = inParallel(ctx, make([]struct{}, configReads), func(ctx context.Context, _ struct{}) error {
		return s.awaitConfig(ctx, now, readpref.SecondaryPreferred())
	})
	if mongo.IsTimeout(err) {
		return fmt.Errorf("%w: %w", errStaleConfig, err)
	}
	return err
}

// blameStaleConfig names the cause if a router ran out of time in a read of its own there, which any command may set off.
func blameStaleConfig(err error) error {
	refusal, ok := errors.AsType[mongo.ServerError](err)
	if !ok || errors.Is(err, errStaleConfig) || !refusal.HasErrorMessage("from config server") || !refusal.HasErrorMessage("waiting for snapshot") {
		return err
	}
	return fmt.Errorf("%w: %w", errStaleConfig, err)
}
