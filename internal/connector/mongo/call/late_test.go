package call

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/mongo"
)

type clearedPool struct{ error }

func (clearedPool) Retryable() bool { return true }

func TestOnlyARefusalOrAnUnsentCommandIsOver(t *testing.T) {
	for name, c := range map[string]struct {
		err  error
		late bool
	}{
		"refused":                 {mongo.CommandError{Code: 13}, false},
		"made, but not durable":   {mongo.WriteException{WriteConcernError: &mongo.WriteConcernError{Code: 64}}, false},
		"given no connection":     {mongo.CommandError{Wrapped: clearedPool{errors.New("the pool was cleared")}}, false},
		"failed in the driver":    {mongo.CommandError{Message: "no code"}, true},
		"its connection was lost": {mongo.CommandError{Labels: []string{"NetworkError"}}, true},
		"its router lost a shard": {mongo.CommandError{Code: 6}, true},
		"its router gave up":      {mongo.CommandError{Code: 50}, true},
		"its caller gave up":      {context.DeadlineExceeded, true},
	} {
		if MayYetCome(fmt.Errorf("drop: %w", c.err)) != c.late {
			t.Errorf("%s: that it may yet come is not %t", name, c.late)
		}
	}
}
