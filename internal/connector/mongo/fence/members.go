package fence

import (
	"context"
	"errors"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"slices"
	"strings"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file reaches the members of the replica set that keeps the roles and the write block. Behind routers those are the config servers.

// memberPoll is how often a member that is behind is asked again.
var memberPoll = retry.Pace{First: 5 * time.Millisecond, Longest: 200 * time.Millisecond}

// lagInPause is the most that a rollback's pause can wait for a member, beside its other work.
const lagInPause = 2 * time.Second

// configServers names them. A router tells them to a user with no right to the cluster's layout only as it explains a read.
func (s *Keeper) configServers(ctx context.Context) ([]string, error) {
	plan, err := s.Client.Database("config").RunCommand(ctx, store.Doc("explain", store.Doc("find", "mongos"), "verbosity", "queryPlanner")).Raw()
	if err != nil {
		return nil, err
	}
	set, _ := plan.Lookup("queryPlanner", "winningPlan", "shards", "0", "connectionString").StringValueOK()
	_, hosts, _ := strings.Cut(set, "/")
	return strings.FieldsFunc(hosts, func(r rune) bool { return r == ',' }), nil
}

// keeperOfRoles returns the hello of that set's primary, which is empty if that does not answer in time.
func (s *Keeper) keeperOfRoles(ctx context.Context, patience time.Duration) (primary store.Hello) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if !s.Sharded() {
		_ = s.Admin.RunCommand(ctx, store.Doc("hello", 1)).Decode(&primary)
		return primary
	}
	addresses, _ := s.configServers(ctx)
	found := make(chan store.Hello, len(addresses))
	_ = store.InParallel(ctx, addresses, func(ctx context.Context, address string) error {
		if member, _ := store.HelloAt(ctx, s.Hello.Settings, address); member.IsWritablePrimary {
			found <- member
			cancel()
		}
		return nil
	})
	close(found)
	return <-found
}

// AwaitSecondaries fails, before a rollback's pause, for a member that the pause could not wait for.
func (s *Keeper) AwaitSecondaries(ctx context.Context, patience time.Duration) error {
	defer knob.Span("mongo/fence.AwaitSecondaries")()
	return s.Keeping(ctx, func(ctx context.Context, st *store.State) error {
		if s.Sharded() && st.Block.Used { // The pause will not wait for them.
			return s.awaitSecondaries(ctx, CatchUpTime, patience)
		}
		return s.awaitSecondaries(ctx, lagInPause, patience)
	})
}

// awaitSecondaries waits until each one that clients can find has the roles as a majority has them now, since it judges by its own copy.
// It refuses one that takes longer than lag and the switch's overtime. One that is silent for patience counts as down.
func (s *Keeper) awaitSecondaries(ctx context.Context, lag, patience time.Duration) error {
	if s.Config.GatewayFence {
		return nil
	}
	primary := s.keeperOfRoles(ctx, patience)
	others := slices.DeleteFunc(slices.Concat(primary.Hosts, primary.Passives), func(address string) bool { return address == primary.Me })
	kind := map[bool]string{false: "a secondary", true: "a config server"}[s.Sharded()]
	lag += side.Overtime(ctx)
	waiting, cancel := context.WithTimeout(ctx, lag)
	defer cancel()
	return errors.Join(store.InParallel(waiting, others, func(waiting context.Context, address string) error {
		return memberPoll.Until(waiting, func() (bool, error) {
			asking, cancel := context.WithTimeout(context.WithoutCancel(waiting), patience)
			defer cancel()
			member, _ := store.HelloAt(asking, s.Hello.Settings, address)
			if !member.Secondary || !member.LastWrite.OpTime.TS.Before(primary.LastWrite.MajorityOpTime.TS) {
				return true, nil
			}
			return false, fmt.Errorf("%s is behind, as when it is locked for a backup, and would keep the closed side open. Let %s catch up to within %v, hide it, or stop it", kind, address, lag)
		})
	}), ctx.Err())
}

// prodConfigServers has them send a change of the write block again whenever it is slow, until it is stopped.
// They would wait for a shard's primary that has frozen until it woke, whoever had been elected meanwhile.
func (s *Keeper) prodConfigServers(ctx context.Context) (stop func()) {
	if !s.Sharded() {
		return func() {}
	}
	return store.Meanwhile(ctx, time.Second, func(ctx context.Context) {
		if s.AwaitPrimaries(ctx) != nil {
			return
		}
		primary := s.keeperOfRoles(ctx, time.Second)
		if primary.Me == "" {
			return
		}
		_ = call.Visit(s.Hello.Settings, primary.Me, func(admin *mongo.Database) error {
			if changing, err := call.Threads(ctx, admin, store.Doc("desc", "SetUserWriteBlockModeCoordinator")); len(changing) == 0 {
				return err
			}
			senders, err := call.Threads(ctx, admin, store.Doc("desc", store.Doc("$regex", "^ConfigsvrCoordinatorService"), "opid", store.Doc("$exists", true)))
			return errors.Join(err, call.KillOperations(ctx, admin, senders))
		})
	})
}
