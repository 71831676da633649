package mongotest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
)

const (
	configSet    = "config"
	adminUser    = "admin"
	pollInterval = 50 * time.Millisecond
)

// ReplicaSet is the members of one replica set.
type ReplicaSet struct {
	Name    string
	Members []*Process

	cluster *Cluster
}

func (c *Cluster) newSet(ctx context.Context, name string, members int, args ...string) (*ReplicaSet, error) {
	set := &ReplicaSet{Name: name, cluster: c}
	for i := range members {
		member := fmt.Sprint(name, "-", i)
		dir := filepath.Join(c.dir, member)
		if err := os.Mkdir(dir, 0o700); err != nil {
			return nil, err
		}
		own := []string{"--dbpath", dir, "--wiredTigerCacheSizeGB", fmt.Sprint(c.options.CacheGiB)}
		if c.options.CacheGiB <= 1 {
			// A small server would otherwise lay out 200 MB of journal.
			own = append(own, "--wiredTigerEngineConfigString", "log=(file_max=8MB,prealloc=false)")
		}
		if !c.options.Standalone {
			own = append(own, "--replSet", name)
		}
		p, err := c.newProcess(ctx, "mongod", member, append(own, args...)...)
		if err != nil {
			return nil, err
		}
		set.Members = append(set.Members, p)
	}
	return set, nil
}

func (s *ReplicaSet) seeds() string { return s.Name + "/" + addresses(s.Members) }

func (s *ReplicaSet) start(ctx context.Context) error {
	group, starting := errgroup.WithContext(ctx)
	for _, p := range s.Members {
		group.Go(func() error { return p.Start(starting) })
	}
	if err := group.Wait(); err != nil || s.cluster.options.Standalone {
		return err
	}
	if _, err := s.Members[0].ask(ctx, "", s.initiation()); err != nil {
		return err
	}
	primary, err := s.Primary(ctx)
	if err != nil || s.cluster.options.NoAuth {
		return err
	}
	_, err = primary.ask(ctx, "", bson.D{
		{Key: "createUser", Value: adminUser}, {Key: "pwd", Value: s.cluster.password},
		{Key: "roles", Value: bson.A{"root"}}, {Key: "writeConcern", Value: bson.M{"w": len(s.Members)}},
	})
	if err != nil || s.cluster.options.Shards > 0 {
		return err
	}
	// A new set tells no times until it has read the keys that sign them.
	return retry.Until(ctx, func() (bool, error) {
		reply, err := primary.Run(ctx, bson.D{{Key: "ping", Value: 1}})
		return err == nil && !reply.Lookup("operationTime").IsZero(), err
	})
}

func (s *ReplicaSet) initiation() bson.D {
	var members bson.A
	for i, p := range s.Members {
		members = append(members, bson.M{"_id": i, "host": p.Addr})
	}
	settings := bson.M{"electionTimeoutMillis": 2000, "heartbeatIntervalMillis": 250, "chainingAllowed": !s.cluster.options.Unchained}
	if s.cluster.options.Impatient {
		settings["heartbeatTimeoutSecs"] = 2
	}
	config := bson.M{"_id": s.Name, "members": members, "configsvr": s.Name == configSet, "settings": settings}
	return bson.D{{Key: "replSetInitiate", Value: config}}
}

// Reinitiate brings a set of one member up from its own data files, with a new oplog.
// In between it runs alone on the same port, for long enough that its clients see it so.
func (s *ReplicaSet) Reinitiate(ctx context.Context) error {
	p := s.Members[0]
	shutDown := func(url string) {
		_, _ = p.ask(ctx, url, bson.D{{Key: "shutdown", Value: 1}, {Key: "force", Value: true}, {Key: "timeoutSecs", Value: 0}}) // it hangs up
		select {
		case <-p.exited:
		case <-ctx.Done():
		}
	}
	shutDown(s.cluster.url(adminUser, "admin", p))
	inSet := p.argv
	for _, flag := range []string{"--replSet", "--keyFile"} {
		i := slices.Index(p.argv, flag)
		p.argv = slices.Concat(p.argv[:i], p.argv[i+2:])
	}
	p.argv = slices.DeleteFunc(p.argv, func(flag string) bool { return flag == "--shardsvr" })
	err := p.Start(ctx)
	if p.argv = inSet; err != nil {
		return err
	}
	alone, err := mongo.Connect(options.Client().ApplyURI("mongodb://" + p.Addr + "/").SetDirect(true))
	if err != nil {
		return err
	}
	if err := errors.Join(alone.Database("local").Drop(ctx), alone.Disconnect(ctx), retry.Sleep(ctx, time.Second)); err != nil {
		return err
	}
	shutDown("")
	// The server aborts if its new oplog begins in the second in which the old one ended.
	if err := retry.Sleep(ctx, time.Second); err != nil {
		return err
	}
	if err := p.Start(ctx); err != nil {
		return err
	}
	if _, err := p.Run(ctx, s.initiation()); err != nil {
		return err
	}
	_, err = s.Primary(ctx)
	return err
}

// Primary waits until a member takes writes, and returns it.
func (s *ReplicaSet) Primary(ctx context.Context) (*Process, error) {
	for {
		for _, p := range s.Members {
			asking, cancel := context.WithTimeout(ctx, time.Second)
			reply, err := p.ask(asking, "", bson.D{{Key: "hello", Value: 1}})
			cancel()
			if writable, _ := reply.Lookup("isWritablePrimary").BooleanOK(); err == nil && writable {
				return p, nil
			}
		}
		if err := retry.Sleep(ctx, pollInterval); err != nil {
			return nil, fmt.Errorf("%s has no primary: %w", s.Name, err)
		}
	}
}

// StepDown makes the primary hand over to another member.
func (s *ReplicaSet) StepDown(ctx context.Context) error {
	if len(s.Members) == 1 {
		return errors.New("a set of one member has nobody to hand over to")
	}
	primary, err := s.Primary(ctx)
	if err != nil {
		return err
	}
	_, err = primary.Run(ctx, bson.D{{Key: "replSetStepDown", Value: 5}, {Key: "secondaryCatchUpPeriodSecs", Value: 5}})
	return err
}

// Run runs a command on this process alone, as a user who may do anything.
func (p *Process) Run(ctx context.Context, command bson.D) (bson.Raw, error) {
	return p.ask(ctx, p.cluster.url(adminUser, "admin", p), command)
}

// ask runs a command on this process alone. With no url it does not log in.
func (p *Process) ask(ctx context.Context, url string, command bson.D) (bson.Raw, error) {
	if url == "" {
		url = "mongodb://" + p.Addr + "/" + p.cluster.query()
	}
	client, err := mongo.Connect(options.Client().ApplyURI(url).SetDirect(true))
	if err != nil {
		return nil, err
	}
	defer func() { _ = client.Disconnect(ctx) }()
	reply, err := client.Database("admin").RunCommand(ctx, command).Raw()
	if err != nil {
		return nil, fmt.Errorf("%s on %s: %w", command[0].Key, p.Addr, err)
	}
	return reply, nil
}
