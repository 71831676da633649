package mongo

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestOpeningWaitsForAMajorityOnlyBeforeItsGrant(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Members: 3, CacheGiB: 0.25, Args: []string{"--setParameter", "enableTestCommands=1"}})
	f := withAudit(newFixture(t, c)).live()
	entrances := f.entrances()
	f.moveFence(side.Frozen)
	stall := func(mode string) {
		for _, member := range c.Sets[0].Members {
			f.okay(member.Run(f.ctx, doc("configureFailPoint", "stopReplProducer", "mode", mode)))
		}
	}
	stall("alwaysOn")
	opened := make(chan error, 1)
	go func() {
		opened <- persist(f.ctx, func() error {
			_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: f.attempt, Step: side.Live})
			return err
		})
	}()
	waiting, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	err := retry.Until(waiting, func() (bool, error) {
		return slices.ContainsFunc(f.fenceRoles(), func(name string) bool { return strings.Contains(name, f.config.Migration+".2.2.") }), nil
	})
	f.require(err == nil, "the opening waited for a majority before it made its role")
	_, err = entrances[0].Collection("accounts").DeleteOne(waiting, doc("_id", -1))
	f.require(hasCode(err, codeUnauthorized), "before a majority had the fence, a write gave %v", err)
	stall("off")
	f.ok(<-opened)
	f.wantAccess("opened", entrances, access.Write)
}

func TestRouterThatMissedTheOpeningIsToldByTheNextLeader(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := withAudit(newFixture(t, c)).copying().copied()
	f.ok(c.HoldCaches(f.ctx))
	entrances := f.entrances()
	f.moveFence(side.Sealed)
	f.wantAccess("sealed", entrances, access.None)
	// The leader's commands go through the first router. It never reaches the second.
	leader := *f
	leader.config.URL = f.database.URLThrough(mongotest.Migrator, c.Routers[0])
	leader.side = leader.open()
	leader.side.routers = append(leader.side.routers, f.open().routers[1])
	leader.side.routers[1:].Close(f.ctx)
	leader.moveFence(side.Live)
	f.wantAccess("missed", entrances[1:], access.None)
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		f.keep()
		v, err := f.side.view(f.ctx)
		return err == nil && len(v.Untold) == 0, err
	}))
	f.wantAccess("told", entrances, access.Write)
}

func TestOpeningEndsInTimeWithoutTheConfigServers(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	knownbug.Expect(t, "a switch waits for the config servers' failover", "still closed", newFixture(t, c).opensInTimeWithout(c.Config.Members[0]))
}

func TestOpeningEndsInTimeWithoutThePrimary(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25})
	knownbug.Expect(t, "a decided switch waits for MongoDB to have a primary again", "still closed", newFixture(t, c).opensInTimeWithout(c.Sets[0].Members[0]))
}

// opensInTimeWithout is the verdict on a cutover that loses a process as it is decided.
func (f *fixture) opensInTimeWithout(lost *mongotest.Process) error {
	f.copying().copied().moveFence(side.Sealed)
	f.ok(lost.Pause())
	promised, cancel := context.WithTimeout(f.ctx, 5*time.Second)
	defer cancel()
	_, verdict := f.side.MoveFence(promised, 0, side.Fence{Attempt: f.attempt, Step: side.Live})
	if verdict != nil {
		verdict = fmt.Errorf("the side is still closed: %w", verdict)
	}
	return verdict
}
