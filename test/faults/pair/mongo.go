package pair

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/test/faults/history"
)

const (
	askTimeout = 3 * time.Second
	// exceededTimeLimit is the code of an error after which a caller may try again.
	exceededTimeLimit = 262
	// blockEnabled is how a server's status shows a write block.
	blockEnabled = 2
)

// Sets returns every replica set, that of the config servers included.
func (p *Pair) Sets() []*mongotest.ReplicaSet {
	if p.Mongo.Config == nil {
		return p.Mongo.Sets
	}
	return append(slices.Clone(p.Mongo.Sets), p.Mongo.Config)
}

// Healthy returns nil if every router serves, and every set has a primary whose
// members have all caught up. Another process may then be lost.
func (p *Pair) Healthy(ctx context.Context) error {
	for _, set := range p.Sets() {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		primary, err := set.Primary(ctx)
		if err == nil {
			_, err = primary.Run(ctx, bson.D{
				{Key: "appendOplogNote", Value: 1}, {Key: "data", Value: bson.M{"drill": 1}}, {Key: "writeConcern", Value: bson.M{"w": len(set.Members)}},
			})
		}
		if cancel(); err != nil {
			return err
		}
	}
	for _, router := range p.Mongo.Routers {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		_, err := router.Run(ctx, bson.D{{Key: "listDatabases", Value: 1}, {Key: "nameOnly", Value: true}})
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

// Blocked counts the members of the shards, or of the replica set, that enforce a write block, and all of them.
func (p *Pair) Blocked(ctx context.Context) (blocked, members int, err error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	for _, set := range p.Mongo.Sets {
		for _, member := range set.Members {
			reply, err := member.Run(ctx, bson.D{{Key: "serverStatus", Value: 1}})
			if err != nil {
				return 0, 0, err
			}
			if members++; reply.Lookup("repl", "userWriteBlockMode").AsInt64() == blockEnabled {
				blocked++
			}
		}
	}
	return blocked, members, nil
}

// ConfigWrites reports whether the config servers take a write through a router.
func (p *Pair) ConfigWrites(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := p.Mongo.Admin.Database("admin").Collection("drill").DeleteOne(ctx, bson.M{})
	return err == nil
}

// sessions matches the ids of Tidemark's sessions, of the purposes up to and including last.
func (p *Pair) sessions(last session.Purpose) bson.D {
	return session.NewPool(p.Mongo.Admin.Database(p.target.Name).Collection(history.Accounts), true).IDsUpTo(last)
}

// OldestPrepared returns how long a transaction of an application's has been prepared on a shard's primary, and still is.
// It leaves out Tidemark's.
func (p *Pair) OldestPrepared(ctx context.Context, shard *mongotest.ReplicaSet) (time.Duration, error) {
	return oldestPrepared(ctx, shard, bson.M{"lsid.id": bson.M{"$not": p.sessions(session.ForSlowApplication)}})
}

// OldestPreparedByGateway is OldestPrepared for the gateways' transactions.
func (p *Pair) OldestPreparedByGateway(ctx context.Context, shard *mongotest.ReplicaSet) (time.Duration, error) {
	return oldestPrepared(ctx, shard, bson.M{"lsid.id": append(p.sessions(session.ForSlowApplication), bson.E{Key: "$not", Value: p.sessions(session.ForMigration)})})
}

func oldestPrepared(ctx context.Context, shard *mongotest.ReplicaSet, whose bson.M) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	primary, err := shard.Primary(ctx)
	if err != nil {
		return 0, err
	}
	reply, err := primary.Run(ctx, bson.D{{Key: "aggregate", Value: 1}, {Key: "cursor", Value: bson.M{}}, {Key: "pipeline", Value: bson.A{
		bson.M{"$currentOp": bson.M{"allUsers": true, "idleSessions": true}}, bson.M{"$match": whose},
		bson.M{"$group": bson.M{"_id": nil, "micros": bson.M{"$max": "$transaction.timePreparedMicros"}}},
	}}})
	micros, _ := reply.Lookup("cursor", "firstBatch", "0", "micros").AsInt64OK()
	return time.Duration(micros) * time.Microsecond, err
}

// failCommand sets that fail point on some processes, and returns how often it has struck on them so far.
func failCommand(ctx context.Context, on bool, data bson.M, processes ...*mongotest.Process) (struck int64, err error) {
	for _, process := range processes {
		reply, err := process.Run(ctx, bson.D{
			{Key: "configureFailPoint", Value: "failCommand"}, {Key: "mode", Value: map[bool]string{true: "alwaysOn", false: "off"}[on]}, {Key: "data", Value: data},
		})
		if err != nil {
			return 0, err
		}
		struck += reply.Lookup("count").AsInt64()
	}
	return struck, nil
}

// AwayShard returns a shard that is not the target's home.
func (p *Pair) AwayShard(ctx context.Context) (*mongotest.ReplicaSet, error) {
	var home struct{ Primary string }
	err := p.Mongo.Admin.Database("config").Collection("databases").FindOne(ctx, bson.M{"_id": p.target.Name}).Decode(&home)
	sets := p.Mongo.Sets
	return sets[(slices.IndexFunc(sets, func(s *mongotest.ReplicaSet) bool { return s.Name == home.Primary })+1)%len(sets)], err
}

// RefuseCommits has a shard turn commits away, or take them again. A coordinator sends its own until it is taken.
func RefuseCommits(ctx context.Context, shard *mongotest.ReplicaSet, refuse bool) error {
	_, err := failCommand(ctx, refuse, bson.M{"failCommands": bson.A{"commitTransaction"}, "failInternalCommands": true, "errorCode": exceededTimeLimit}, shard.Members...)
	return err
}

// PutOffElection keeps every secondary of a set from standing for MongoDB's default of 10 s. The drill's sets are quicker.
func PutOffElection(ctx context.Context, set *mongotest.ReplicaSet) error {
	primary, err := set.Primary(ctx)
	for _, member := range set.Members {
		if err == nil && member != primary {
			_, err = member.Run(ctx, bson.D{{Key: "replSetFreeze", Value: 10}})
		}
	}
	return err
}

// RefuseGrants has the routers turn away the command that opens the target, or take it again.
func (p *Pair) RefuseGrants(ctx context.Context, refuse bool) error {
	_, err := failCommand(ctx, refuse, bson.M{"failCommands": bson.A{"grantRolesToRole"}, "errorCode": exceededTimeLimit}, p.Mongo.Routers...)
	return err
}

// MoveChunk moves by hand, from one shard to the next, the upper part of a chunk of
// some sharded collection of the target. Tidemark's own are among them.
func (p *Pair) MoveChunk(ctx context.Context, random *rand.Rand) error {
	config := p.Mongo.Admin.Database("config")
	var collections []struct {
		Name string      `bson:"_id"`
		UUID bson.Binary `bson:"uuid"`
		Key  bson.D      `bson:"key"`
	}
	cursor, err := config.Collection("collections").Find(ctx, bson.M{"_id": bson.Regex{Pattern: "^" + p.target.Name + `\.`}, "unsplittable": bson.M{"$ne": true}})
	if err == nil {
		err = cursor.All(ctx, &collections)
	}
	if err != nil || len(collections) == 0 {
		return fmt.Errorf("found no sharded collection: %w", err)
	}
	c := collections[random.IntN(len(collections))]
	var from bson.D
	for _, field := range c.Key {
		from = append(from, bson.E{Key: field.Key, Value: int64(random.Uint64())})
	}
	var chunk struct{ Shard string }
	holds := bson.M{"uuid": c.UUID, "min": bson.M{"$lte": from}, "max": bson.M{"$gt": from}}
	if err := config.Collection("chunks").FindOne(ctx, holds).Decode(&chunk); err != nil {
		return fmt.Errorf("find a chunk of %s: %w", c.Name, err)
	}
	sets := p.Mongo.Sets
	to := sets[(slices.IndexFunc(sets, func(s *mongotest.ReplicaSet) bool { return s.Name == chunk.Shard })+1)%len(sets)]
	return p.admin(ctx, bson.D{{Key: "moveRange", Value: c.Name}, {Key: "min", Value: from}, {Key: "toShard", Value: to.Name}})
}
