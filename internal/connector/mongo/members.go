package mongo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// This file reaches the members of the replica set that keeps the roles and the write block. Behind routers those are the config servers.

// memberPoll is how often a member that is behind is asked again.
var memberPoll = retry.Pace{First: 5 * time.Millisecond, Longest: 200 * time.Millisecond}

// configServers names them. A router tells them to a user with no right to the cluster's layout only as it explains a read.
func (f *fence) configServers(ctx context.Context) ([]string, error) {
	plan, err := f.client.Database("config").RunCommand(ctx, doc("explain", doc("find", "mongos"), "verbosity", "queryPlanner")).Raw()
	if err != nil {
		return nil, err
	}
	set, _ := plan.Lookup("queryPlanner", "winningPlan", "shards", "0", "connectionString").StringValueOK()
	_, hosts, _ := strings.Cut(set, "/")
	return strings.FieldsFunc(hosts, func(r rune) bool { return r == ',' }), nil
}

// keeperOfRoles returns the hello of that set's primary, which is empty if that does not answer in time.
func (f *fence) keeperOfRoles(ctx context.Context, patience time.Duration) (primary hello) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if !f.sharded() {
		_ = f.admin.RunCommand(ctx, doc("hello", 1)).Decode(&primary)
		return primary
	}
	addresses, _ := f.configServers(ctx)
	found := make(chan hello, len(addresses))
	_ = inParallel(ctx, addresses, func(ctx context.Context, address string) error {
		if member, _ := helloAt(ctx, f.server.settings, address); member.IsWritablePrimary {
			found <- member
			cancel()
		}
		return nil
	})
	close(found)
	return <-found
}

// awaitSecondaries waits until each one that clients can find has the roles as a majority has them now, since it judges by its own copy.
// One that is silent for so long counts as down.
func (f *fence) awaitSecondaries(ctx context.Context, patience time.Duration) error {
	if f.config.GatewayFence {
		return nil
	}
	primary := f.keeperOfRoles(ctx, patience)
	others := slices.DeleteFunc(slices.Concat(primary.Hosts, primary.Passives), func(address string) bool { return address == primary.Me })
	kind := map[bool]string{false: "a secondary", true: "a config server"}[f.sharded()]
	waiting, cancel := context.WithTimeout(ctx, catchUpTime)
	defer cancel()
	return errors.Join(inParallel(waiting, others, func(waiting context.Context, address string) error {
		return memberPoll.Until(waiting, func() (bool, error) {
			asking, cancel := context.WithTimeout(context.WithoutCancel(waiting), patience)
			defer cancel()
			member, _ := helloAt(asking, f.server.settings, address)
			if !member.Secondary || !member.LastWrite.OpTime.TS.Before(primary.LastWrite.MajorityOpTime.TS) {
				return true, nil
			}
			return false, fmt.Errorf("%s is behind, as when it is locked for a backup, and would keep the closed side open. Let %s catch up, hide it, or stop it", kind, address)
		})
	}), ctx.Err())
}

// prodConfigServers has them send a change of the write block again whenever it is slow, until it is stopped.
// They would wait for a shard's primary that has frozen until it woke, whoever had been elected meanwhile.
func (f *fence) prodConfigServers(ctx context.Context) (stop func()) {
	if !f.sharded() {
		return func() {}
	}
	return meanwhile(ctx, time.Second, func(ctx context.Context) {
		if f.awaitPrimaries(ctx) != nil {
			return
		}
		primary := f.keeperOfRoles(ctx, time.Second)
		if primary.Me == "" {
			return
		}
		_ = call.Visit(f.server.settings, primary.Me, func(admin *mongo.Database) error {
			if changing, err := call.Threads(ctx, admin, doc("desc", "SetUserWriteBlockModeCoordinator")); len(changing) == 0 {
				return err
			}
			senders, err := call.Threads(ctx, admin, doc("desc", doc("$regex", "^ConfigsvrCoordinatorService"), "opid", doc("$exists", true)))
			return errors.Join(err, call.KillOperations(ctx, admin, senders))
		})
	})
}
