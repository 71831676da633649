package duty_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
)

func TestCallersShareOneTryToOpenASideThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var down atomic.Bool
		down.Store(true)
		term, began := runningTerm(t, &down), time.Now()
		look := func(int) error { _, err := term.Situation(t.Context()); return err }
		if failures := fanout.All(12, fanout.NoLimit, look); slices.Contains(failures, nil) || time.Since(began) > 15*time.Second {
			t.Errorf("after %v: %v", time.Since(began), failures)
		}
		if down.Store(false); look(0) != nil {
			t.Error("a later caller makes no try of its own")
		}
	})
}
