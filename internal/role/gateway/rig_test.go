package gateway

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/core/witness"
)

// controlPlane answers a gateway's calls from fields that a test sets.
type controlPlane struct {
	mu     sync.Mutex
	route  api.Route
	plan   plan.Plan
	down   bool
	writes latency.Counts
}

func (c *controlPlane) change(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
	c.route.Revision += 1000 // a real one rises by the microsecond
}

func (c *controlPlane) Call(ctx context.Context, _ string, request, reply any) error {
	return retry.Until(ctx, func() (bool, error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.down {
			return true, errors.New("the control plane is down")
		}
		switch request := request.(type) {
		case api.RouteRequest:
			*reply.(*api.Route) = c.route
			return c.route.Revision > request.After, nil
		case api.Traffic:
			latency.Merge(c.writes, request.Writes)
		case witness.Knowledge:
		default:
			*reply.(*plan.Plan) = c.plan
		}
		return true, nil
	})
}

// rig is two in-memory sides, a control plane, and gateways in front of them.
type rig struct {
	testing.TB
	stores  map[side.Role]*memside.Store
	sides   *plan.Sides
	control *controlPlane
	live    side.Role
	attempt uint64
	url     string
	client  *client.Client
}

var accounts = client.Table{Name: "accounts", Key: []string{"id"}, Columns: []client.Column{
	{Name: "id", Type: "int64"}, {Name: "balance", Type: "int64"}, {Name: "note", Type: "text"},
}}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, live: side.Source, control: &controlPlane{route: api.Route{Live: side.Source}, writes: latency.Counts{}}}
	r.stores = map[side.Role]*memside.Store{
		side.Source: memside.New(memside.Options{Role: side.Source}),
		side.Target: memside.New(memside.Options{Role: side.Target, Shards: 2}),
	}
	r.url, _ = r.startGateway(plainNetwork(), r.open)
	r.client = r.dial(client.Config{Gateways: []string{r.url}})
	r.must(r.client.CreateTable(t.Context(), accounts))
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) open(ctx context.Context, config side.Config) (side.Side, error) {
	return r.stores[side.Role(config.URL)].Open(ctx, config)
}

func (r *rig) startGateway(network *transport.Network, open side.Opener) (url string, stop func()) {
	listener, err := network.Listen(r.Context(), "127.0.0.1:0")
	r.must(err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() {
		done <- Run(ctx, Config{Name: "test", Network: network, Listener: listener, Source: "source", Control: r.control, Open: open})
	}()
	stop = sync.OnceFunc(func() {
		if cancel(); <-done != nil {
			r.Error("the gateway did not stop cleanly")
		}
	})
	r.Cleanup(stop)
	return network.URL(listener.Addr().String()), stop
}

func (r *rig) dial(config client.Config) *client.Client {
	c, err := client.Dial(r.Context(), config)
	r.must(err)
	r.Cleanup(c.Close)
	return c
}

func (r *rig) do(ops ...client.Op) client.Result {
	r.Helper()
	result, err := r.client.Do(r.Context(), ops...)
	r.must(err)
	return result
}

// refused expects an error with a code, and returns it.
func (r *rig) refused(code string, ops ...client.Op) client.Error {
	r.Helper()
	_, err := r.client.Do(r.Context(), ops...)
	failure, _ := errors.AsType[*client.Error](err)
	if failure == nil || failure.Code != code {
		r.Fatalf("got %v, want %s", err, code)
	}
	return *failure
}

func (r *rig) eventually(what string, done func() bool) {
	r.Helper()
	for giveUp := time.Now().Add(30 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			r.Fatalf("never saw %s", what)
		}
	}
}

// migrate starts a migration of accounts, and waits until the gateway has adopted it.
func (r *rig) migrate() {
	source, err := r.open(r.Context(), side.Config{URL: "source"})
	r.must(err)
	tables, _, err := source.As.Catalog.Describe(r.Context(), []string{"accounts"})
	r.must(err)
	p := plan.Plan{Migration: "m1", Revision: 1, Tables: tables, File: spec.File{
		Source: spec.Endpoint{URL: "source"}, Target: spec.Endpoint{URL: "target"},
	}}
	r.sides, err = p.Open(r.Context(), r.open)
	r.must(err)
	r.must(errors.Join(r.sides.Source.Prepare(r.Context()), r.sides.Target.Prepare(r.Context())))
	r.control.change(func() {
		r.control.plan = p
		r.control.route.Migration, r.control.route.PlanRevision, r.control.route.Stage = "m1", 1, plan.Running
	})
	r.awaitRoute()
}

// awaitRoute relies on a listing of the tables waiting for the route to be adopted.
func (r *rig) awaitRoute() {
	_, err := r.client.NextRoute(r.Context(), client.Route{Revision: r.control.route.Revision - 1})
	r.must(err)
	r.http("GET", "/v1/tables", "")
}

func (r *rig) fence(role side.Role, step side.FenceStep) {
	for shard := range r.sides.Side(role).Layout().Shards {
		_, err := r.sides.Side(role).MoveFence(r.Context(), shard, side.Fence{Attempt: r.attempt, Step: step})
		r.must(err)
	}
}

func (r *rig) freeze() {
	r.attempt++
	r.fence(r.live, side.Frozen)
}

// decide takes a frozen migration through the rest of a switch. It tells the
// control plane nothing.
func (r *rig) decide(commit bool) {
	table := r.sides.Table("accounts")
	for _, entry := range r.stores[r.live].Entries(table) {
		r.stores[r.live.Other()].Write(table, entry.Key, entry.Row)
	}
	r.fence(r.live.Other(), side.Sealed)
	r.fence(r.live, side.Closed)
	if commit {
		r.live = r.live.Other()
	}
	r.fence(r.live, side.Live)
	r.fence(r.live.Other(), side.Standby)
}

// intercept puts a hook on the transactions that reach one side.
func (r *rig) intercept(role side.Role, hook func(ctx context.Context, txn side.Txn, deliver func(context.Context) error) error) {
	r.stores[role].Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
		if txn, ok := call.Request.(side.Txn); ok {
			return hook(ctx, txn, deliver)
		}
		return deliver(ctx)
	})
}

// idOnShard returns an account that the target keeps on a shard.
func (r *rig) idOnShard(shard int) int64 {
	table := r.sides.Table("accounts")
	for id := int64(0); ; id++ {
		if record.PartOf(table.Slot(table.AppendKey(nil, record.IntValue(id))), 2) == shard {
			return id
		}
	}
}

func deposit(id int64) client.Op { return client.Add("accounts", client.Values{"balance": 1}, id) }

func plainNetwork() *transport.Network { return &transport.Network{} }
