package mongo

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestIdleLogOutlivesTheOplog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{OplogMiB: 8, Args: []string{"--syncdelay", "1"}})).live()
	stopped := f.head()
	f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	running := f.head()
	for {
		for range 4 {
			f.okay(f.admin.Collection("churn").InsertOne(f.ctx, store.Doc("filler", strings.Repeat("x", 256<<10))))
		}
		head := f.head()
		f.okay(f.readLog(running, head))
		running = head
		changes, err := f.readLog(stopped, head)
		if errors.Is(err, side.ErrHistoryLost) {
			break
		}
		f.ok(err)
		f.wantLogged(changes, account(1, 0, "x"))
		f.ok(retry.Sleep(f.ctx, 100*time.Millisecond))
	}
	f.wantLogged(f.changesSince(running))
	outlook, err := f.side.TendLog(f.ctx)
	if gone := time.Duration(f.head().Commit>>32-stopped.Commit>>32+1) * time.Second; err != nil || outlook.Window <= 0 || outlook.Window > gone {
		t.Errorf("the oplog lacks what is %v old, and its window is given as %v (%v)", gone, outlook.Window, err)
	}
}

// persist repeats a call, as the core does, until it succeeds.
func persist(ctx context.Context, call func() error) error {
	for {
		err := call()
		if _, rejected := errors.AsType[*side.RejectedError](err); err == nil || rejected || errors.Is(err, side.ErrLostData) || ctx.Err() != nil {
			return err
		}
	}
}

// replayUntil writes and deletes every lanes-th key, and keeps in rows what they hold.
func (f *fixture) replayUntil(stop *atomic.Bool, batch side.Batch, rows []record.Row, perBatch int) error {
	for !stop.Load() {
		batch.Changes = nil
		picked := map[int]bool{}
		for range perBatch {
			picked[rand.N(len(rows)/lanes)] = true
		}
		for n := range picked {
			id := int64(n*lanes + batch.Lane.Index)
			change := f.put(account(id, int64(batch.To.Batches), "replayed"))
			if n%5 == 0 {
				change = f.delete(change.Key)
			}
			rows[id], batch.Changes = change.Row, append(batch.Changes, change)
		}
		// Only this goroutine moves the cursor, so one that has moved shows an earlier try's commit.
		if err := persist(f.ctx, func() error { return store.IgnoringErr(f.side.Apply(f.ctx, batch), side.ErrCursorMoved) }); err != nil {
			return err
		}
		batch.From = batch.To
		batch.To.Batches++
	}
	return nil
}

// moveChunk moves the chunk that holds an id to the other shard.
func (f *fixture) moveChunk(id int64) {
	for _, set := range f.cluster.Sets {
		f.ok(persist(f.ctx, func() error {
			return f.cluster.Admin.Database("admin").RunCommand(f.ctx,
				store.Doc("moveChunk", f.database.Name+".accounts", "find", store.Doc("_id", id), "to", set.Name, "_waitForDelete", true)).Err()
		}))
	}
}

func TestCopyOutlastsChunkMovesAndAFailover(t *testing.T) {
	t.Parallel()
	const total, perLoad = 8000, 100
	c := mongotest.New(t, mongotest.Options{Shards: 2, Members: 3, CacheGiB: 0.25})
	f := newFixture(t, c).copying()
	start := f.head()
	copied, want := make([]record.Row, total), make([]record.Row, total)
	for id := range copied {
		copied[id] = account(int64(id), 0, "copied")
	}
	copy(want, copied)
	var stop atomic.Bool
	var group errgroup.Group
	for lane := range 3 {
		batch := f.batch(lane)
		group.Go(func() error { return f.replayUntil(&stop, batch, want, 20) })
	}
	group.Go(func() error {
		for from := 0; from < total || !stop.Load(); from += perLoad {
			load := f.loadOf(copied[from%total:][:perLoad]...)
			if err := persist(f.ctx, func() error { _, err := f.side.Load(f.ctx, load); return err }); err != nil {
				return err
			}
		}
		return nil
	})
	f.moveChunk(1)
	for _, set := range c.Sets {
		primary, err := set.Primary(f.ctx)
		f.ok(err)
		primary.Kill()
	}
	for _, set := range c.Sets {
		f.okay(set.Primary(f.ctx))
	}
	stop.Store(true)
	f.ok(group.Wait())
	f.copied().wantRows(slices.DeleteFunc(want, func(row record.Row) bool { return row == nil })...)
	f.wantLogged(f.changesSince(start))
	marked, err := f.admin.Collection("accounts").CountDocuments(f.ctx, bson.M{documents.MarkField: store.Doc("$exists", true)})
	f.require(err == nil && marked == 0, "%d markers are left (%v)", marked, err)
}

func TestFreezeNeedsEveryRouterAndAbortNone(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2})
	f := withAudit(newFixture(t, c)).live()
	survivor := f.entrances()[:1]
	c.Routers[1].Kill()
	f.ok(persist(f.ctx, func() error {
		problems, err := f.side.Routers.Problems(f.ctx)
		f.wantText(store.Refusal(problems), c.Routers[1].Addr)
		return err
	}))
	f.attempt++
	_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: f.attempt, Step: side.Frozen})
	f.require(err != nil, "the side froze without word from a router")
	f.ok(persist(f.ctx, func() error {
		_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: f.attempt, Step: side.Live})
		return err
	}))
	f.wantAccess("after the abort", survivor, access.Write)

	// This process has never heard what the dead router calls itself.
	later, without := f.open(), side.WithoutRouters(f.ctx, []string{c.Routers[1].Addr})
	f.ok(later.ReadyToFreeze(without))
	f.okay(later.MoveFence(without, 0, side.Fence{Attempt: f.attempt + 1, Step: side.Frozen}))
}
