package retry_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/retry"
)

func TestUntilGivesBothCausesAndKeepsTrying(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		down, last := errors.New("the side is down"), time.Now()
		err := retry.Until(ctx, func() (bool, error) {
			if pause := time.Since(last); pause > 50*time.Millisecond {
				t.Fatalf("it paused for %v", pause)
			}
			last = time.Now()
			return false, down
		})
		if !errors.Is(err, down) || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it ended with %v", err)
		}
	})
}
