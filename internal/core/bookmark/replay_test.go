package bookmark_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/bookmark"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// booted is a live side whose bookmark is at 100. It restarts as its log is opened, if it has a nextBoot.
type booted struct {
	restless
	boot, nextBoot int64
}

func (b *booted) Boot(context.Context) (int64, error) { return b.boot, nil }

func (b *booted) OpenLog(context.Context, side.LogRequest) (side.Log, error) {
	b.boot = max(b.boot, b.nextBoot)
	return b, nil
}

func (b *booted) Bookmark(_ context.Context, read uint64) (uint64, error) {
	if read > 100 {
		return 100, side.ErrLostData
	}
	return 100, nil
}

// shards has a cursor at some commit on each shard. Those with none are silent.
type shards struct {
	side.Store
	commits []uint64
}

func (s shards) Layout() side.Layout {
	return side.Layout{Shards: len(s.commits), Lanes: len(s.commits)}
}

func (s shards) Cursors(ctx context.Context, shard int) (side.Cursors, error) {
	if s.commits[shard] == 0 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return side.Cursors{{Index: shard}: {Position: side.EndOf(s.commits[shard]), Batches: side.Bookmarked}}, nil
}

func TestReplayOpensBesideASilentShardOnlyWithinAVettedBoot(t *testing.T) {
	const boot = 7
	for name, c := range map[string]struct {
		commits          []uint64
		vetted, nextBoot int64
		opens, lost      bool
	}{
		"all answer":                         {commits: []uint64{90, 100}, opens: true},
		"one is silent":                      {commits: []uint64{0, 90}, vetted: boot, opens: true},
		"and nothing was vetted":             {commits: []uint64{0, 90}},
		"and the source has restarted":       {commits: []uint64{0, 90}, vetted: boot - 1},
		"and it restarts during the look":    {commits: []uint64{0, 90}, vetted: boot, nextBoot: boot + 1},
		"and the other is past the bookmark": {commits: []uint64{0, 101}, vetted: boot, lost: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				live := &booted{boot: boot, nextBoot: c.nextBoot}
				d := plan.Direction{Live: side.Of(live), Standby: side.Of(shards{commits: c.commits})}
				log, vetted, err := bookmark.OpenForReplay(ctx, d, side.LogRequest{}, bookmark.Evidence{Vetted: c.vetted})
				if err == nil {
					log.Close()
				}
				if (err == nil) != c.opens || (vetted == boot) != c.opens || errors.Is(err, side.ErrLostData) != c.lost || !c.opens && live.moves.Load() > 0 {
					t.Errorf("it gave %v, with boot %d vetted and %d moves of the bookmark", err, vetted, live.moves.Load())
				}
			})
		})
	}
}
