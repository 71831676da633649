package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	mongooptions "go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const (
	payers = 8
	// slowCommit is how late commits are on one shard.
	slowCommit = 30 * time.Millisecond
)

// mortalTarget is a target of two shards.
type mortalTarget interface {
	// slowCommits has one shard commit late, and returns what keeps that up until its context ends.
	slowCommits() func(context.Context)
	failOver(shard int)
	kill(shard int, all bool)
	revive()
}

// bank is a migration of wallets and their transfers. Its second gateway reaches the control node only through the relay.
type bank struct {
	*story
	target mortalTarget
	relay  *relay
	cutOff *client.Client
	// ways are the clients' ways to make a transfer, each of which returns the side that took it.
	ways []func(context.Context, int64, transfer) (string, error)

	mu     sync.Mutex
	sent   map[int64]transfer
	lastID int64
	taken  map[string]int
}

func drillReplicas() int {
	if *deadTargets > 0 {
		return 3
	}
	return 1
}

func newBank(t *testing.T, flags ...string) *bank {
	b := &bank{story: &story{t: t, Cluster: clitest.Up(t, append(flags, "--control-nodes", "1", "--gateways", "2")...)}, sent: map[int64]transfer{}, taken: map[string]int{}}
	b.relay = newRelay(t, b.Control[0])
	second := b.Role(node.Gateway)[1:]
	second[0].Argv[slices.Index(second[0].Argv, "--control")+1] = b.relay.Addr().String()
	b.all(second, (*local.Node).Stop, (*local.Node).Start)
	for i, c := range []**client.Client{&b.app, &b.cutOff} {
		clitest.Eventually(t, "a gateway", func() bool {
			*c, _ = client.Dial(t.Context(), client.Config{Gateways: b.Gateways[i : i+1]})
			return *c != nil
		})
		t.Cleanup((*c).Close)
		b.ways = append(b.ways, func(ctx context.Context, id int64, t transfer) (string, error) {
			result, err := (*c).Do(ctx, client.Insert("transfers", client.Values{"balance": t.Amount}, id),
				client.Add("wallets", client.Values{"balance": -t.Amount}, t.Payer), client.Add("wallets", client.Values{"balance": t.Amount}, t.Payee))
			return result.Side, err
		})
	}
	return b
}

func newBuiltInBank(t *testing.T) *bank {
	budget.Admit(t, 3)
	b := newBank(t, "--replicas", fmt.Sprint(drillReplicas()), "--source-nodes", "1", "--target-shards", "2")
	b.target = &documentStore{story: b.story}
	b.createTable("wallets")
	b.createTable("transfers")
	var puts []client.Op
	for id := range wallets {
		puts = append(puts, client.Put("wallets", client.Values{"balance": 0}, id))
	}
	_, err := b.app.Do(t.Context(), puts...)
	b.ok(err)
	b.migrate()
	return b
}

func newDatabaseBank(t *testing.T) *bank {
	budget.Admit(t, 5)
	cluster := mongotest.New(t, mongotest.Options{Shards: 2, Members: drillReplicas(), CacheGiB: 0.25, OplogMiB: 128, FailPoints: true})
	database, pg := cluster.Database(t), pgtest.New(t)
	pg.MustExec(t, pgtest.App, fmt.Sprintf(`
		CREATE TABLE wallets (id bigint PRIMARY KEY, balance bigint); CREATE TABLE transfers (LIKE wallets INCLUDING ALL);
		INSERT INTO wallets SELECT generate_series(0, %d), 0`, wallets-1))
	b := newBank(t, noEngines...)
	b.target = &mongoCluster{story: b.story, Cluster: cluster}
	driver, err := mongo.Connect(mongooptions.Client().ApplyURI(database.AppURL).SetWriteConcern(writeconcern.Majority()).SetServerSelectionTimeout(time.Second))
	b.ok(err)
	t.Cleanup(func() { _ = driver.Disconnect(t.Context()) }) // The servers are about to stop.
	b.ways = append(b.ways, func(ctx context.Context, id int64, t transfer) (string, error) {
		return "target", transferByDriver(ctx, driver.Database(database.Name), id, t)
	})
	b.Start(fmt.Sprintf("name: bank\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s]}\n",
		pg.URL(pgtest.Migrator), pgtest.App, database.MigratorURL, mongotest.AppUser))
	b.Ready()
	return b
}

func transferByDriver(ctx context.Context, db *mongo.Database, id int64, t transfer) error {
	return db.Client().UseSession(ctx, func(ctx context.Context) error {
		session := mongo.SessionFromContext(ctx)
		err := session.StartTransaction()
		if err == nil {
			_, err = db.Collection("transfers").InsertOne(ctx, bson.M{"_id": id, "balance": t.Amount})
		}
		for wallet, amount := range map[int64]int64{t.Payer: -t.Amount, t.Payee: t.Amount} {
			if err == nil {
				_, err = db.Collection("wallets").UpdateByID(ctx, wallet, bson.M{"$inc": bson.M{"balance": amount}})
			}
		}
		if err != nil {
			return err
		}
		return session.CommitTransaction(ctx)
	})
}

// pay keeps making transfers until it is stopped. Those under way then get their answers.
func (b *bank) pay() (stop func()) {
	ctx, cancel := context.WithCancel(b.t.Context())
	var running sync.WaitGroup
	keepSlow := b.target.slowCommits()
	running.Go(func() { keepSlow(ctx) })
	for payer := range payers {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				t := transfer{Payer: rand.Int64N(wallets), Amount: 1 + rand.Int64N(1_000_000)}
				t.Payee = (t.Payer + 1 + rand.Int64N(wallets-1)) % wallets
				b.mu.Lock()
				b.lastID++
				id := b.lastID
				b.mu.Unlock()
				// A gateway answers sooner, so no transfer is still on its way to the source afterwards.
				call, cancel := context.WithTimeout(b.t.Context(), map[bool]time.Duration{true: time.Minute, false: 2 * time.Second}[payer%len(b.ways) < 2])
				side, err := b.ways[payer%len(b.ways)](call, id, t)
				cancel()
				b.mu.Lock()
				if err == nil {
					t.Acknowledged = time.Now()
					b.taken[side]++
				}
				b.sent[id] = t
				b.mu.Unlock()
			}
		})
	}
	return func() { cancel(); running.Wait() }
}

func (b *bank) awaitTransfers(side string, more int) {
	b.t.Helper()
	taken := func() int {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.taken[side]
	}
	goal := taken() + more
	clitest.Eventually(b.t, "transfers on the "+side, func() bool { return taken() >= goal })
}

// books reads the live side, while no transfers are made.
func (b *bank) books() books {
	b.t.Helper()
	k := books{sent: b.sent, stored: map[int64]bool{}}
	var gets []client.Op
	for id := range wallets {
		gets = append(gets, client.Get("wallets", id))
	}
	for id := range b.sent {
		gets = append(gets, client.Get("transfers", id))
	}
	for some := range slices.Chunk(gets, wallets) {
		var result client.Result
		clitest.Eventually(b.t, "a read of the books", func() bool { result, _ = b.app.Do(b.t.Context(), some...); return result.Rows != nil })
		for i, row := range result.Rows {
			if some[i].Table == "wallets" {
				k.balances = append(k.balances, row.Int("balance"))
			} else if row.Exists() {
				k.stored[row.Int("id")] = true
			}
		}
	}
	return k
}

// writeOff forgets the transfers that the operator has dismissed.
func (b *bank) writeOff() {
	stored := b.books().stored
	maps.DeleteFunc(b.sent, func(id int64, _ transfer) bool { return !stored[id] })
}

// relay passes connections on to an address. While it is cut, it drops each one that sends.
type relay struct {
	net.Listener
	cut atomic.Bool
}

func newRelay(t *testing.T, to string) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	r := &relay{Listener: listener}
	go func() {
		for near, err := r.Accept(); err == nil; near, err = r.Accept() {
			if far, err := net.Dial("tcp", to); err != nil {
				near.Close()
			} else {
				go r.pass(near, far)
				go r.pass(far, near)
			}
		}
	}()
	return r
}

func (r *relay) pass(from io.Reader, to io.WriteCloser) {
	defer to.Close()
	buffer := make([]byte, 32<<10)
	for n, err := from.Read(buffer); err == nil && !r.cut.Load(); n, err = from.Read(buffer) {
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}

type documentStore struct {
	*story
	// mu keeps a node from being paused while it is killed.
	mu   sync.Mutex
	dead []*local.Node
}

func (d *documentStore) shard(number int) []*local.Node {
	return d.Role(node.Target)[number*drillReplicas():][:drillReplicas()]
}

func (d *documentStore) slowCommits() func(context.Context) { return d.stutter }

func (d *documentStore) stutter(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(2 * slowCommit) {
		d.mu.Lock()
		for _, n := range d.shard(1) {
			_ = n.Pause() // It may be dead.
		}
		time.Sleep(slowCommit)
		for _, n := range d.shard(1) {
			_ = n.Resume()
		}
		d.mu.Unlock()
	}
}

func (d *documentStore) failOver(shard int) {
	leader := d.leaderOfShard(shard)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all([]*local.Node{leader}, (*local.Node).Kill, (*local.Node).Start)
}

func (d *documentStore) kill(shard int, all bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.dead = d.shard(shard); all {
		d.dead = d.Role(node.Target)
	}
	d.all(d.dead, (*local.Node).Kill)
}

func (d *documentStore) revive() { d.all(d.dead, (*local.Node).Start) }

type mongoCluster struct {
	*story
	*mongotest.Cluster
	dead []*mongotest.Process
}

// slowCommits lasts until the servers restart.
func (m *mongoCluster) slowCommits() func(context.Context) {
	for _, member := range m.Sets[1].Members {
		data := bson.M{"failCommands": bson.A{"commitTransaction"}, "failInternalCommands": true, "blockConnection": true, "blockTimeMS": slowCommit.Milliseconds()}
		_, err := member.Run(m.t.Context(), bson.D{{Key: "configureFailPoint", Value: "failCommand"}, {Key: "mode", Value: "alwaysOn"}, {Key: "data", Value: data}})
		m.ok(err)
	}
	return func(context.Context) {}
}

func (m *mongoCluster) failOver(shard int) { m.ok(m.Sets[shard].StepDown(m.t.Context())) }

func (m *mongoCluster) kill(shard int, all bool) {
	if m.dead = m.Sets[shard].Members; all {
		m.dead = m.Processes()
	}
	each(len(m.dead), func(i int) { m.dead[i].Kill() })
}

func (m *mongoCluster) revive() {
	each(len(m.dead), func(i int) {
		if err := m.dead[i].Start(m.t.Context()); err != nil {
			m.t.Error(err)
		}
	})
}
