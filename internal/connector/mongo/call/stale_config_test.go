package call

import (
	"errors"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/mongo"
)

func TestRoutersOwnWaitForAConfigServerIsNamedOnce(t *testing.T) {
	t.Parallel()
	const lagging = "Error waiting for snapshot not less than { ts: Timestamp(2, 2), t: -1 }"
	for message, want := range map[string]int{
		"could not get updated shard list from config server :: caused by :: " + lagging:             1,
		"could not get updated shard list from config server :: caused by :: the connection is shut": 0,
		lagging: 0, // as from a shard's secondary
	} {
		refusal := errors.Join(mongo.CommandError{Message: message})
		_, ofQuery := All[int](t.Context(), nil, refusal)
		for _, err := range []error{ofQuery, Lasting(refusal), Lasting(ofQuery)} {
			if got := strings.Count(err.Error(), ErrStaleConfig.Error()); got != want {
				t.Errorf("the cause is named %d times, want %d: %v", got, want, err)
			}
		}
	}
}
