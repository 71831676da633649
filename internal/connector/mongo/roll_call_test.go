package mongo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// The backup has the shard holding back every call on the roll, until a command that the others have long forgotten lets go.
func TestShardThatIsRestoredToTheMakingOfItsRollIsNoticed(t *testing.T) {
	t.Parallel()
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
	f.okay(home.Run(f.ctx, doc("configureFailPoint", midway, "mode", "alwaysOn")))
	made := make(chan error, 1)
	go func() { made <- f.side.CallRoll(f.ctx) }()
	f.okay(home.Run(f.ctx, doc("waitForFailPoint", midway, "timesEntered", 1, "maxTimeMS", 60_000)))
	backup := t.TempDir() + "/data"
	restart(func() error { return os.CopyFS(backup, os.DirFS(added.DataDir())) })
	f.okay(home.Run(f.ctx, doc("configureFailPoint", midway, "mode", "off")))
	<-made
	for range 2 { // One makes sure of the roll, and the next calls it.
		f.ok(persist(f.ctx, func() error { return f.side.CallRoll(f.ctx) }))
	}
	restart(func() error {
		return errors.Join(os.RemoveAll(added.DataDir()), os.CopyFS(added.DataDir(), os.DirFS(backup)))
	})

	ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
	defer cancel()
	err := f.side.CallRoll(ctx)
	f.require(err != nil, "the restored shard passed the roll call")
	var verdict error
	if !errors.Is(err, side.ErrLostData) {
		verdict = fmt.Errorf("the roll call tells of no loss: %w", err)
	}
	knownbug.Expect(t, "a shard that is restored to the making of its roll holds up each roll call", "tells of no loss", verdict)
}
