package switches

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
)

// busyKeeper fails its first look, and is slow at the next.
type busyKeeper struct {
	side.Keeper
	takes time.Duration
	looks int
	kept  bool
}

func (k *busyKeeper) KeepFence(ctx context.Context) error {
	if k.looks++; k.looks == 1 {
		return side.ErrUnavailable
	}
	err := retry.Sleep(ctx, k.takes)
	k.kept = err == nil
	return err
}

func TestCutoverAnswersOnceTheUsersHaveTheirRolesOrWarns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for takes, inTime := range map[time.Duration]bool{2 * fenceTime: true, 2 * keepTime: false} {
			keeper := &busyKeeper{takes: takes}
			warnings := keepFence(t.Context(), side.Side{As: &side.Capabilities{Keeper: keeper}})
			if keeper.kept != inTime || (len(warnings) == 0) != inTime {
				t.Errorf("after a look of %v the fence is kept: %t, and the warnings are %q", takes, keeper.kept, warnings)
			}
		}
	})
}
