package mongo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// The backup has the shard holding back every call on the roll, until a command that the others have long forgotten lets go.
func TestShardThatIsRestoredToTheMakingOfItsRollIsNoticed(t *testing.T) {
	t.Parallel()
	for twin := range guard.Twins {
		t.Run(fmt.Sprint("twin ", twin), func(t *testing.T) {
			t.Parallel()
			restoreToTheMakingOfARoll(t, twin)
		})
	}
}

func restoreToTheMakingOfARoll(t *testing.T, twin int) {
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25, Args: []string{"--setParameter", "enableTestCommands=1"}})
	f := newFixture(t, c).live()
	f.ok(c.AddShard(f.ctx))
	home, added := c.Sets[0].Members[0], c.Sets[1].Members[0]
	restart := func(meanwhile func() error) {
		added.Kill()
		f.ok(errors.Join(meanwhile(), added.Start(f.ctx)))
		f.okay(c.Sets[1].Primary(f.ctx))
	}
	const midway = "hangBeforeCommitOnShardingCatalog"
	f.okay(home.Run(f.ctx, store.Doc("configureFailPoint", midway, "mode", store.Doc("skip", twin))))
	made := make(chan error, 1)
	go func() { made <- f.side.CallRoll(f.ctx) }()
	f.okay(home.Run(f.ctx, store.Doc("waitForFailPoint", midway, "timesEntered", 1, "maxTimeMS", 60_000)))
	backup := t.TempDir() + "/data"
	restart(func() error { return os.CopyFS(backup, os.DirFS(added.DataDir())) })
	f.okay(home.Run(f.ctx, store.Doc("configureFailPoint", midway, "mode", "off")))
	<-made
	for range 2 { // One makes sure of the roll, and the next calls it.
		f.ok(persist(f.ctx, func() error { return f.side.CallRoll(f.ctx) }))
	}
	restart(func() error {
		return errors.Join(os.RemoveAll(added.DataDir()), os.CopyFS(added.DataDir(), os.DirFS(backup)))
	})

	awaitCall := func(want error) {
		f.ok(persist(f.ctx, func() error {
			err := f.side.CallRoll(f.ctx)
			f.require(err != nil || want == nil, "the restored shard passed the roll call")
			if !errors.Is(err, want) {
				return fmt.Errorf("the roll call gave %s, want %s", fmt.Sprint(err), fmt.Sprint(want))
			}
			return nil
		}))
	}
	awaitCall(side.ErrLostData)
	f.ok(f.side.RenewLog(f.ctx, 0))
	awaitCall(nil)
	f.ok(f.side.Retire(f.ctx, true))
	left, err := f.side.DB.ListCollectionNames(f.ctx, store.Doc("name", store.Doc("$regex", "roll")))
	f.require(err == nil && len(left) == 1, "the rolls %q are left, want only the one that the shard holds back: %v", left, err)
}

func (f *fixture) risksUnlistedShards() bool {
	f.Helper()
	risks, err := f.side.Risks(f.ctx)
	f.ok(err)
	return slices.ContainsFunc(risks, func(p side.Problem) bool { return p.Lost == "unlisted_shards" })
}

// The leader never calls the roll between the adding of the shard and its restore.
func TestWorkerAloneGivesAnAddedShardItsWitness(t *testing.T) {
	t.Parallel()
	t.Run("by a read-back", func(t *testing.T) {
		wantWitnessFrom(t, func(f *fixture) error { return f.side.MarkWrites(f.ctx) })
	})
	t.Run("by opening the log", func(t *testing.T) {
		wantWitnessFrom(t, func(f *fixture) error {
			head := f.head()
			log, err := f.side.OpenLog(f.ctx, side.LogRequest{After: head, Farthest: func(context.Context) (side.Position, error) { return head, nil }})
			if err == nil {
				log.Close()
			}
			return err
		})
	})
}

func wantWitnessFrom(t *testing.T, call func(*fixture) error) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	mark := func() error { return call(f) }
	f.ok(persist(f.ctx, mark))
	f.ok(c.AddShard(f.ctx))
	added := c.Sets[1].Members[0]
	restart := func(meanwhile func() error) {
		added.Kill()
		f.ok(errors.Join(meanwhile(), added.Start(f.ctx)))
		f.okay(c.Sets[1].Primary(f.ctx))
	}
	backup := t.TempDir() + "/data"
	restart(func() error { return os.CopyFS(backup, os.DirFS(added.DataDir())) })
	f.ok(persist(f.ctx, mark))
	restart(func() error {
		return errors.Join(os.RemoveAll(added.DataDir()), os.CopyFS(added.DataDir(), os.DirFS(backup)))
	})
	f.ok(persist(f.ctx, func() error {
		err := f.side.CallRoll(f.ctx)
		f.require(err != nil, "the restored shard passed the roll call")
		return store.IgnoringErr(err, side.ErrLostData)
	}))
}
