package mongo

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readpref"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Silent implements side.Pinger.
func (s *Side) Silent(ctx context.Context) []side.Part {
	var routers, shards []side.Part
	var asking sync.WaitGroup
	asking.Go(func() { routers = s.Routers.Silent(ctx) })
	asking.Go(func() { shards = s.silentShards(ctx) })
	err := s.Ping(ctx)
	switch asking.Wait(); {
	case err == nil || store.HasCode(err, store.CodeUnauthorized) || side.Classify(err) != side.Passing:
		return routers
	case len(shards) == 0 || len(routers) > 0 && len(routers) == len(s.Routers):
		return []side.Part{{}}
	}
	return append(shards, routers...)
}

// silentShards asks each primary directly, since a router does not say whom it waits for.
// It names none if none answers: they may be reachable only from the routers.
func (s *Side) silentShards(ctx context.Context) (parts []side.Part) {
	if !s.Sharded() {
		return nil
	}
	shards, _ := s.shardHosts(ctx) // Without them, the side is named as a whole.
	for i, err := range fanout.All(len(shards), fanout.NoLimit, func(i int) error { return s.greet(ctx, shards[i].Host, readpref.Primary(), new(struct{})) }) {
		if err != nil {
			parts = append(parts, side.Part{Name: fmt.Sprintf("shard %q", shards[i].Name)})
		}
	}
	if len(parts) == len(shards) {
		return nil
	}
	return parts
}

// shardHost has a shard's replica set as NAME/HOST,HOST.
type shardHost struct {
	Name string `bson:"_id"`
	Host string
}

func (s *Side) shardHosts(ctx context.Context) ([]shardHost, error) {
	found, err := s.Client.Database("config").Collection("shards").Find(ctx, store.Doc())
	return store.All[shardHost](ctx, found, err)
}

// greet says hello to a member of a replica set, past the routers. That needs no login.
func (s *Side) greet(ctx context.Context, set string, member *readpref.ReadPref, reply any) error {
	name, hosts, _ := strings.Cut(set, "/")
	client, err := mongo.Connect(options.Client().SetReplicaSet(name).SetHosts(strings.Split(hosts, ",")).SetTLSConfig(s.tls))
	if err != nil {
		return err
	}
	defer call.Disconnect(ctx, client)
	return client.Database("admin").RunCommand(ctx, store.Doc("hello", 1), options.RunCmd().SetReadPreference(member)).Decode(reply)
}
