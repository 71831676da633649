package main

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/test/faults/history"
)

// checkBlock waits, while no fault or switch is under way, until every member of a MongoDB that
// stands by enforces the write block, and none of one that is live. It records a wait of over 5 s.
func (s *siege) checkBlock(ctx context.Context) error {
	if !s.sole {
		return nil
	}
	began := time.Now()
	return await(ctx, "the write block to follow the route", func(ctx context.Context) error {
		live := s.load.Live()
		blocked, members, err := s.pair.Blocked(ctx)
		if err != nil {
			return err
		}
		if live == side.Source && blocked < members || live == side.Target && blocked > 0 {
			return fmt.Errorf("the %s is live, and %d of %d members are blocked", live, blocked, members)
		}
		took := time.Since(began)
		if slog.Info("write block", "live", live, "blocked", blocked, "members", members, "took", took); took > history.MaxPause {
			s.recorder.Add(history.Event{Stall: &history.Stall{Time: s.recorder.Now(), What: fmt.Sprintf("the write block took %s to follow the live %s", took, live)}})
		}
		return nil
	})
}
