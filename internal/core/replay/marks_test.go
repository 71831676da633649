package replay_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/bookmark"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

// oneBatch is a log that gives its first batch, as if it had looked roots up until a commit, and then stalls.
type oneBatch struct {
	side.Log
	seen  uint64
	given bool
}

func (l *oneBatch) Next(ctx context.Context) (side.LogBatch, error) {
	if l.given {
		<-ctx.Done()
		return side.LogBatch{}, ctx.Err()
	}
	batch, err := l.Log.Next(ctx)
	l.given, batch.Seen = true, l.seen
	return batch, err
}

type lookingUp struct {
	side.Store
	seen uint64
}

func (s lookingUp) OpenLog(ctx context.Context, request side.LogRequest) (side.Log, error) {
	log, err := s.Store.OpenLog(ctx, request)
	return &oneBatch{Log: log, seen: s.seen}, err
}

func TestACursorTellsHowFarAheadItsFamiliesAre(t *testing.T) {
	for lookedUp, want := range map[uint64]uint64{0: 3, 7: 7} {
		synctest.Test(t, func(t *testing.T) {
			p := memtest.NewPair(t, memside.Options{Kind: memside.Direct, BatchChanges: 1}, memside.Options{})
			p.Embed(1)
			p.StartReplay()
			for size := range 3 {
				p.PutFamily(1, size+1)
			}
			log, err := bookmark.Open(t.Context(), side.Side{Store: lookingUp{p.Live.Store, lookedUp}, As: p.Live.As}, side.LogRequest{After: p.Start[0]}, p.Start[0], 0)
			p.Must(err)
			defer log.Close()
			go func() { _ = replay.NewFeed(p.FeedConfig()).Run(t.Context(), log) }()
			time.Sleep(time.Second)

			stored, applied, err := bookmark.Farthest(t.Context(), p.Standby, 0, 0)
			_, unmarked := p.Live.As.Bookmarker.Bookmark(t.Context(), want)
			p.Must(errors.Join(err, unmarked))
			if size := p.FamilySize(p.Target, 1); size != 3 || stored.Commit != 1 || applied != want {
				t.Errorf("the target has version %d at %v, and asks for a bookmark of %d; want 3 at 1, and %d", size, stored, applied, want)
			}
		})
	}
}

func TestALaneReadsLargeFamiliesAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const families, size = 40, 1 << 20
		p := memtest.NewPair(t, memside.Options{}, memside.Options{})
		p.Embed(1)
		p.StartReplay()
		for id := range int64(families) {
			p.PutFamily(id, size)
		}
		p.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
			if batch, _ := call.Request.(side.Batch); len(batch.Changes) > 32 {
				t.Errorf("a batch has %d MiB", len(batch.Changes))
			}
			return deliver(ctx)
		})
		go func() { _ = p.Replay(t.Context()) }()
		time.Sleep(time.Second)
		for id := range int64(families) {
			if got := p.FamilySize(p.Target, id); got != size || p.Accused() != nil {
				t.Fatalf("family %d has %d bytes, and %d are suspect", id, got, len(p.Accused()))
			}
		}
	})
}
