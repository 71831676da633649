package gateway

import (
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/witness"
)

const (
	// maxWait is how long after its arrival a transaction may still be sent to a side.
	maxWait = 4 * time.Second
	// executeTimeout is how long a side has to answer.
	executeTimeout = 5 * time.Second
	// bootWait is how long a new gateway waits for the control plane before it
	// serves with no route.
	bootWait = 3 * time.Second
)

// Config is what a gateway needs.
type Config struct {
	// Name sets this gateway's reports apart.
	Name    string
	Network *transport.Network
	// Listener comes from Network.Listen. Run closes it.
	Listener net.Listener
	// Source is the URL of the built-in row store, which serves every table
	// outside the migration. It may be empty.
	Source  string
	Control api.Caller
	Open    side.Opener
}

type gateway struct {
	Config
	// life ends when the gateway does.
	life    context.Context
	running sync.WaitGroup

	// home is nil if Source is empty.
	home    *backend
	catalog *catalog
	// trials and rechecks have the transactions that wait for the source's word.
	trials, rechecks *batcher
	view             atomic.Pointer[view]
	// adopting is held to replace view.
	adopting   sync.Mutex
	routes     *routes
	partitions partitions
	clues      clues
	// witnesses keeps a built-in engine that has gone back in time from being served.
	witnesses witness.Witnesses

	heldReads, heldWrites hold
	openTxns              atomic.Int64
	// These bound the gateway's memory.
	accepted account
	returned *returns

	meter    *meter
	valve    valve
	comparer *comparer
	// writableUntil, if set, is when max_unspooled runs out.
	writableUntil atomic.Pointer[time.Time]
}

// Run serves until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error {
	ctx, stop := context.WithCancel(ctx)
	g := &gateway{Config: config, life: ctx, routes: newRoutes(), returned: newReturns(), comparer: newComparer()}
	defer g.leaveMarks(ctx)
	defer g.running.Wait()
	defer stop()
	g.heldReads.gateway, g.heldWrites.gateway = g, g
	g.catalog, g.meter = newCatalog(g), newMeter(g)
	g.trials = &batcher{run: g.runTrials, most: questionsInFlight, backlog: backlog{least: math.MaxInt}}
	g.rechecks = &batcher{run: g.runRechecks, most: questionsInFlight, backlog: backlog{least: math.MaxInt}}
	g.view.Store(&view{})
	if config.Source != "" {
		g.home = g.newBackend(side.Source, side.Config{URL: config.Source, Place: witness.HomePlace}, nil)
	}
	g.running.Go(func() { g.follow(ctx) })
	g.running.Go(func() { g.followClues(ctx) })
	for _, role := range []side.Role{side.Source, side.Target} {
		g.running.Go(func() { g.followFence(ctx, role) })
	}
	g.running.Go(func() { g.followCut(ctx) })
	g.running.Go(func() { g.tradeMarks(ctx) })
	g.running.Go(func() { g.meter.report(ctx) })
	for range comparisonsInFlight {
		g.running.Go(func() { g.comparer.work(ctx) })
	}

	boot, cancel := context.WithTimeout(ctx, bootWait)
	g.routes.await(boot, func(s routeState) bool { return s.adopted })
	if g.home != nil {
		_, _ = g.home.await(boot) // A side that is not open yet holds its transactions.
	}
	cancel()
	return config.Network.ServeHTTP(ctx, config.Listener, g.handler())
}
