package call

import (
	"errors"
	"fmt"

	"go.mongodb.org/mongo-driver/v2/mongo"
)

// ErrStaleConfig says that a config secondary which the routers ask has fallen behind.
var ErrStaleConfig = errors.New("a config server is behind, as when it is locked for a backup, and a switch needs each one that the routers ask. Let it catch up, or stop it")

// blameStaleConfig names the cause if a router ran out of time in a read of its own there, which any command may set off.
func blameStaleConfig(err error) error {
	refusal, ok := errors.AsType[mongo.ServerError](err)
	if !ok || errors.Is(err, ErrStaleConfig) || !refusal.HasErrorMessage("from config server") || !refusal.HasErrorMessage("waiting for snapshot") {
		return err
	}
	return fmt.Errorf("%w: %w", ErrStaleConfig, err)
}
