package fanout_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/base/fanout"
)

func TestThoseWhoWaitShareTheNextAnswerButNoEarlierOneAndNoError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared fanout.Shared[int]
		var askers sync.WaitGroup
		calls, outcomes := 0, make(chan error)
		ask := func(context.Context) (int, error) {
			calls++
			return calls, <-outcomes
		}
		answers := make(chan int, 10)
		for range cap(answers) {
			askers.Go(func() {
				if answer, err := shared.Ask(t.Context(), ask); err == nil {
					answers <- answer
				}
			})
			synctest.Wait()
		}
		outcomes <- nil
		outcomes <- errors.New("its caller has left")
		outcomes <- nil
		askers.Wait()
		close(answers)
		got := map[int]int{}
		for answer := range answers {
			got[answer]++
		}
		if len(got) != 2 || got[1] != 1 || got[3] != 8 {
			t.Errorf("the calls answered %v callers, want 1 by the first and 8 by the third", got)
		}
	})
}
