// Package mongotest runs real MongoDB servers, found on PATH, for tests and
// benchmarks: a replica set, or a sharded cluster with two routers. They listen
// on free loopback ports, keep their data in a temporary directory, and have
// access control on.
//
// A cluster may be shared: each NewDatabase has its own users. The methods that
// kill and restart one process must not be called from two goroutines at once.
package mongotest

import (
	"github.com/tidemark/tidemark/internal/base/amp"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
)

// routers is how many a sharded cluster has.
const routers = 2

// Options shape a cluster. The zero value is a replica set of one member.
type Options struct {
	// Members is the size of each replica set that holds data.
	Members int
	// ConfigMembers is the number of config servers. The default is 1.
	ConfigMembers int
	// Shards, if set, makes a sharded cluster.
	Shards int
	// CacheGiB is each server's cache. The default is 1.
	CacheGiB float64
	// OplogMiB is the size of each oplog. The default is 1024.
	OplogMiB int
	// Impatient has members give up on a heartbeat after 2 s. A failover from a frozen primary otherwise takes over 10 s.
	Impatient bool
	// Unchained has every secondary copy from the primary, so that one that stops holds up no other.
	Unchained bool
	// NoAuth turns access control off.
	NoAuth bool
	// TLS has every process require TLS, under an authority that the URLs name.
	TLS bool
	// Standalone runs one server outside any replica set. It needs NoAuth.
	Standalone bool
	// Args are added to the command line of each mongod that holds data.
	Args []string
	// FailPoints has every process take configureFailPoint, the routers and the config servers too.
	FailPoints bool
}

// Cluster is a running deployment.
type Cluster struct {
	// Sets are the replica sets that hold data: one, or one for each shard.
	Sets []*ReplicaSet
	// Config is the config servers of a sharded cluster.
	Config *ReplicaSet
	// Routers are the mongos processes of a sharded cluster.
	Routers []*Process
	// Admin is connected as a user who may do anything.
	Admin *mongo.Client

	options   Options
	cores     budget.Cores
	dir       string
	stopping  bool
	password  string
	processes []*Process
	databases atomic.Int64
}

// Start returns once the cluster takes writes.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	c, err := newCluster(o)
	if err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, fmt.Errorf("start MongoDB: %w", err)
	}
	return c, nil
}

func newCluster(o Options) (*Cluster, error) {
	o.Members, o.CacheGiB, o.OplogMiB = cmp.Or(o.Members, 1), cmp.Or(o.CacheGiB, 1), cmp.Or(o.OplogMiB, 1024)
	dir, err := os.MkdirTemp("", "mongotest")
	return &Cluster{options: o, dir: dir, password: rand.Text()}, err
}

// Stop ends every process and removes the data.
func (c *Cluster) Stop() {
	c.stopping = true
	if c.Admin != nil {
		ended, cancel := context.WithCancel(context.Background())
		cancel()
		_ = c.Admin.Disconnect(ended) // the servers are about to be killed
	}
	for _, p := range c.processes {
		p.Kill()
		p.reserved.Release()
	}
	_ = os.RemoveAll(c.dir) // only a temporary directory is at stake
}

// HoldCaches keeps the routers from forgetting users' rights by themselves, as they may every 30 s.
func (c *Cluster) HoldCaches(ctx context.Context) error {
	for _, router := range c.Routers {
		if _, err := router.Run(ctx, bson.D{{Key: "setParameter", Value: 1}, {Key: "userCacheInvalidationIntervalSecs", Value: 3600}}); err != nil {
			return err
		}
	}
	return nil
}

// Processes returns every server and router.
func (c *Cluster) Processes() []*Process { return slices.Clone(c.processes) }

func (c *Cluster) keyFile() string { return filepath.Join(c.dir, "key") }

func (c *Cluster) start(ctx context.Context) error {
	if err := os.WriteFile(c.keyFile(), []byte(c.password), 0o600); err != nil {
		return err
	}
	if err := c.issueCertificate(); err != nil {
		return err
	}
	sets, err := c.plan(ctx)
	if err != nil {
		return err
	}
	group, starting := errgroup.WithContext(ctx)
	for _, set := range sets {
		group.Go(func() error { return set.start(starting) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	group, starting = errgroup.WithContext(ctx)
	for _, router := range c.Routers {
		group.Go(func() error { return router.Start(starting) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if c.Admin, err = mongo.Connect(options.Client().ApplyURI(c.url(adminUser, "admin", c.entrances()...))); err != nil {
		return err
	}
	for _, set := range c.Sets[:c.options.Shards] {
		if err := c.join(ctx, set); err != nil {
			return err
		}
	}
	if c.options.Shards > 1 && amp.On("JOBS") {
		if p, err := c.Sets[0].Primary(ctx); err == nil {
			junk := make([]byte, 2<<20)
			rand.Read(junk)
			if _, err := p.Run(ctx, bson.D{{Key: "bulkWrite", Value: 1}, {Key: "nsInfo", Value: bson.A{bson.M{"ns": "local.junk"}}}, {Key: "ops", Value: bson.A{bson.D{{Key: "insert", Value: 0}, {Key: "document", Value: bson.M{"x": junk}}}}}}); err != nil {
				return err
			}
			p.Run(ctx, bson.D{{Key: "fsync", Value: 1}})
		}
	}
	return nil
}

func (c *Cluster) join(ctx context.Context, set *ReplicaSet) error {
	return run(ctx, c.Admin, "admin", bson.D{{Key: "addShard", Value: set.seeds()}})
}

// AddShard starts one more shard, and adds it to a sharded cluster.
func (c *Cluster) AddShard(ctx context.Context) error {
	set, err := c.addSet(ctx)
	if err == nil {
		err = set.start(ctx)
	}
	if err == nil {
		err = c.join(ctx, set)
	}
	return err
}

// addSet lays out one more replica set that holds data.
func (c *Cluster) addSet(ctx context.Context) (*ReplicaSet, error) {
	args := append([]string{"--oplogSize", fmt.Sprint(c.options.OplogMiB)}, c.options.Args...)
	if c.options.Shards > 0 {
		args = append(args, "--shardsvr")
	}
	set, err := c.newSet(ctx, fmt.Sprint("set", len(c.Sets)), c.options.Members, args...)
	if err == nil {
		c.Sets = append(c.Sets, set)
	}
	return set, err
}

// plan lays out the processes and returns every replica set, the config servers included.
func (c *Cluster) plan(ctx context.Context) ([]*ReplicaSet, error) {
	for range max(c.options.Shards, 1) {
		if _, err := c.addSet(ctx); err != nil {
			return nil, err
		}
	}
	if c.options.Shards == 0 {
		return c.Sets, nil
	}
	config, err := c.newSet(ctx, configSet, cmp.Or(c.options.ConfigMembers, 1), "--configsvr", "--oplogSize", "128")
	if err != nil {
		return nil, err
	}
	c.Config = config
	for i := range routers {
		// A router would pass over a member for a long time after one slow answer, which on one machine is only chance.
		router, err := c.newProcess(ctx, "mongos", fmt.Sprint("router", i), "--configdb", config.seeds(), "--localThreshold", "10000", "--setParameter", "localThresholdMs=10000")
		if err != nil {
			return nil, err
		}
		c.Routers = append(c.Routers, router)
	}
	return append([]*ReplicaSet{config}, c.Sets...), nil
}

// entrances are the processes that clients connect to.
func (c *Cluster) entrances() []*Process {
	if len(c.Routers) > 0 {
		return c.Routers
	}
	return c.Sets[0].Members
}

// url names a user who is defined in the database.
func (c *Cluster) url(user, database string, hosts ...*Process) string {
	login := user + ":" + c.password + "@"
	if c.options.NoAuth {
		login = ""
	}
	return "mongodb://" + login + addresses(hosts) + "/" + database + c.query()
}

func addresses(processes []*Process) string {
	var all []string
	for _, p := range processes {
		all = append(all, p.Addr)
	}
	return strings.Join(all, ",")
}

func run(ctx context.Context, client *mongo.Client, database string, command bson.D) error {
	if err := client.Database(database).RunCommand(ctx, command).Err(); err != nil {
		return fmt.Errorf("%s: %w", command[0].Key, err)
	}
	return nil
}
