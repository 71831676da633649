package duty_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/role/control/duty"
)

func TestAwaitCountsOnlyARoundThatBeganAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rounds duty.Rounds
		rounds.Join("has ended").Leave()
		loop, endRound := rounds.Join("look"), make(chan struct{})
		defer close(endRound)
		go func() {
			for pause := time.Duration(0); loop.Next(t.Context(), pause) == nil; pause = 1000 * time.Hour {
				<-endRound
			}
		}()
		synctest.Wait()
		awaited := make(chan error, 1)
		go func() { awaited <- rounds.Await(t.Context()) }()
		for _, round := range []string{"the round that was under way", "the next"} {
			if time.Sleep(time.Minute); len(awaited) > 0 {
				t.Fatalf("it returned before the end of %s", round)
			}
			endRound <- struct{}{}
		}
		if time.Sleep(time.Minute); len(awaited) == 0 || <-awaited != nil {
			t.Fatal("it did not return after a whole round")
		}

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := rounds.Await(ctx); err == nil || !strings.Contains(err.Error(), `["look"]`) {
			t.Errorf("with a duty that hangs: %v", err)
		}
	})
}
