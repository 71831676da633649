package replay_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

func TestBatchesAreFewerOnlyWhileADatabaseTakesACopy(t *testing.T) {
	story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		config := p.FeedConfig()
		config.Copying = new(atomic.Bool)
		go func() { _ = p.Run(t.Context(), replay.NewFeed(config)) }()
		writesInASecond := func(copying bool) int64 {
			config.Copying.Store(copying)
			for balance := range int64(100) {
				p.Put(1, balance)
				time.Sleep(10 * time.Millisecond)
			}
			return config.Counts.Writes.Swap(0)
		}
		if during, after := writesInASecond(true), writesInASecond(false); during < 4 || during > 6 || after < 50 {
			t.Errorf("a hot key cost %d writes a second during the copy, and %d after it", during, after)
		}
	})
}
