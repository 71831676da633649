package mongo

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// prompter is a log, and the follower of its one lane. It gives that lane the next change as soon as it has gone on from the last.
type prompter struct {
	side.Log
	replay.Follower
	begun   func()
	ended   <-chan struct{}
	changes []side.Change
	batches chan side.LogBatch
}

func (p *prompter) Next(ctx context.Context) (side.LogBatch, error) {
	select {
	case batch := <-p.batches:
		return batch, nil
	case <-ctx.Done():
		return side.LogBatch{}, ctx.Err()
	}
}

func (p *prompter) Inherit(side.Position) {
	p.begun()
	p.Applied(nil, nil, side.Position{})
}

func (p *prompter) Applied([]side.Change, []side.Rejection, side.Position) {
	if len(p.changes) == 0 {
		return
	}
	next := p.changes[:1]
	p.changes = p.changes[1:]
	// The second is read once the first has been dealt.
	for _, batch := range []side.LogBatch{{Changes: next, Through: next[0].Position, Urgent: true}, {Through: next[0].Position}} {
		select {
		case p.batches <- batch:
		case <-p.ended:
		}
	}
}

func TestALaneThatRanAheadOfAReplicaSetRedoesWhatAnElectionUndid(t *testing.T) {
	t.Parallel()
	electBehindALane(t, mongotest.Options{Members: 3, CacheGiB: 0.25, FailPoints: true})
}

func TestALaneThatRanAheadOfAShardRedoesWhatAnElectionUndid(t *testing.T) {
	t.Parallel()
	electBehindALane(t, mongotest.Options{Shards: 2, Members: 3, CacheGiB: 0.25, FailPoints: true})
}

func electBehindALane(t *testing.T, o mongotest.Options) {
	f := soleFixture(t, o).copying().copied()
	pair, lane := memtest.NewPair(t, memside.Options{}, memside.Options{}), f.side.LaneOf(f.table, f.key(0))
	stored := func() int64 {
		count, err := f.admin.Collection("accounts").CountDocuments(f.ctx, store.Doc())
		f.ok(err)
		return count
	}
	// The side reads its view, and each shard its chunks, while there is a majority.
	f.ok(f.side.Apply(f.ctx, f.batch(lane, f.delete(f.key(0)))))
	stored()
	pair.Standby = side.Of(f.side)
	config, layout := pair.FeedConfig(), f.side.Layout()
	config.Feed.Slice, config.Checkpoints, config.Outlast = side.Slice{Part: lane, Of: layout.Lanes}, config.Checkpoints[:1], func(error) {}
	var resume []func()
	stalled := make(chan struct{})
	var begun sync.WaitGroup
	begun.Add(1)
	p := &prompter{Follower: config.Followers[0], ended: f.ctx.Done(), batches: make(chan side.LogBatch), begun: func() { begun.Done(); <-stalled }}
	var rows []record.Row
	for id := int64(0); len(rows) < 6; id++ {
		if change := f.put(account(id, id, "x")); f.side.LaneOf(f.table, change.Key) == lane {
			change.Position = side.EndOf(uint64(len(rows) + 1))
			rows, p.changes = append(rows, change.Row), append(p.changes, change)
		}
	}
	config.Followers[0] = p
	feed, ended := replay.NewFeed(config), make(chan error, 1)
	ctx, stop := context.WithCancel(f.ctx)
	defer stop()
	go func() { ended <- feed.Run(ctx, p) }()

	begun.Wait()
	var primaries []*mongotest.Process
	for _, set := range f.cluster.Sets {
		primary, err := set.Primary(f.ctx)
		f.ok(err)
		primaries, resume = append(primaries, primary), append(resume, f.stallReplication(set))
	}
	close(stalled)
	f.require(retry.Within(20*time.Second, func() bool { return stored() >= 3 }), "the lane waited for a majority after %d batches", stored())
	brief, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	err := replay.NewTracker(pair.Direction).AwaitPart(brief, layout.PartOf(lane), 1, side.Positions{0: side.EndOf(1)})
	f.require(err != nil, "a chunk was released by a batch that no majority has")
	f.require(feed.Passed() == side.Position{}, "the feed shows %v, which no majority has", feed.Passed())
	f.require(stored() == 3, "the lane has run %d batches ahead", stored())

	for i, set := range f.cluster.Sets {
		primaries[i].Kill()
		set.Members = slices.DeleteFunc(set.Members, func(p *mongotest.Process) bool { return p == primaries[i] })
		resume[i]()
	}
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		return len(ended) > 0 || feed.Passed() == side.EndOf(uint64(len(rows))), nil
	}))
	stop()
	err = <-ended
	f.require(errors.Is(err, context.Canceled), "the feed ended with %v", err)
	f.wantRows(rows...)
}
