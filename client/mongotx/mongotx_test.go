package mongotx

import (
	"context"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestAFrozenShardLeavesNoLockOnAnother(t *testing.T) {
	mongotest.CheckLocksAreFreed(t, func(everywhere *mongo.Collection, limit time.Duration, work func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		return Run(ctx, everywhere, work)
	})
}
