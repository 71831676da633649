package load

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/test/faults/history"
)

const (
	callTimeout   = 8 * time.Second
	tick          = 5 * time.Millisecond
	readBackOneIn = 3
)

// Config says where the gateways are, and what to ask of them.
type Config struct {
	history.Setup
	CallsPerSecond int
	// ChurnBytesPerSecond are written to a table of their own, on the built-in engines.
	ChurnBytesPerSecond int
	Gateways            []string
	// TLS has an application's credentials, or else Token lets it in.
	TLS      *tls.Config
	Token    string
	Recorder *history.Recorder
}

// Load is the application.
type Load struct {
	Config
	client *client.Client
	http   *http.Client
	picker *picker
	// stored has the tables in the order in which an audit reads them.
	stored []string

	// executors take calls that pass no gateway, and viewers look past the fences.
	executors map[side.Role][]executor
	viewers   map[side.Role]viewer
	joined    atomic.Bool
	// A load has at most one of these.
	engines *engines
	payers  *payers
	// admin passes the fences of the payers' databases.
	admin drivers
	coins *coins

	// calling is held for reading by each call.
	calling sync.RWMutex
	lastTxn atomic.Int64
	// savedAt has, for each shard, when its latest acknowledged write began.
	savedAt []atomic.Int64
	copying []atomic.Bool
}

// New returns a load that calls only over HTTP. Dial, UseEngines and
// UseDatabases give it other ways, and must not be called while it runs.
func New(config Config) *Load {
	l := &Load{
		Config: config, picker: newPicker(config.Seed, config.Keys), stored: slices.Clone(tables),
		http:    &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS, MaxIdleConnsPerHost: 64}},
		savedAt: make([]atomic.Int64, config.Shards), copying: make([]atomic.Bool, config.Shards),
	}
	if config.Accounts > 0 {
		l.stored = append(l.stored, history.Accounts)
	}
	l.SetCopying(true)
	return l
}

// Dial has most calls go through the Go client.
func (l *Load) Dial(ctx context.Context) (err error) {
	l.client, err = client.Dial(ctx, client.Config{Gateways: l.Gateways, TLS: l.TLS, Token: l.Token})
	return err
}

// SetCopying says whether these shards of the target, or else all, may lack rows.
func (l *Load) SetCopying(copying bool, shards ...int) {
	for shard := range l.copying {
		if len(shards) == 0 || shards[0] == shard {
			l.copying[shard].Store(copying)
		}
	}
}

// Run makes calls and takes samples until ctx ends.
func (l *Load) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for role := range l.viewers {
		running.Go(func() { l.sample(ctx, role) })
	}
	if l.payers != nil {
		running.Go(func() { l.payers.run(ctx) })
	}
	running.Go(func() { l.churn(ctx) })
	if l.payers != nil {
		running.Go(func() { l.runExtras(ctx) })
	}
	for mover := range moverCount {
		running.Go(func() { l.moveCoins(ctx, mover) })
	}
	random := rand.New(rand.NewPCG(l.Seed, 2))
	for due, last := 0.0, time.Now(); retry.Sleep(ctx, tick) == nil; {
		due, last = due+time.Since(last).Seconds()*float64(l.CallsPerSecond), time.Now()
		for ; due >= 1; due-- {
			if via, call, next := l.route(random), l.choose(random), l.route(random); l.calling.TryRLock() {
				running.Go(func() {
					defer l.calling.RUnlock()
					l.readBack(next, call(via))
				})
			}
		}
	}
}

// readBack follows some acknowledged writes with a read, at once and by another way. A stale read may be possible for only a millisecond.
func (l *Load) readBack(via way, ops []history.Op) {
	if len(ops) > 0 && ops[0].Saved() && rand.IntN(readBackOneIn) == 0 {
		l.call(via, l.picker.get(ops[0].Key))
	}
}

// choose draws the kind of the next call, which returns the ops that it has recorded.
func (l *Load) choose(random *rand.Rand) func(way) []history.Op {
	if l.Accounts == 0 {
		return l.single
	}
	switch draw := random.IntN(100); {
	case draw < 2:
		return l.addUp
	case draw < 15:
		return func(via way) []history.Op { return l.call(via, l.picker.pair(history.Get)) }
	case draw < 40:
		return l.transfer
	case draw < 43 && l.client != nil:
		return l.cross
	}
	return l.single
}

func (l *Load) single(via way) []history.Op {
	op, ok := l.picker.next()
	if !ok {
		return nil
	}
	return l.call(via, []history.Op{op})
}

func (l *Load) transfer(via way) []history.Op {
	ops, amount := l.picker.pair(history.Add), 1+rand.Int64N(100)
	if ops == nil {
		return nil
	}
	ops[0].Moved, ops[1].Moved = -amount, amount
	return l.call(via, ops, move(l.AccountOf(ops[0].Key), l.AccountOf(ops[1].Key), amount)...)
}

// Transfer makes and records one through the Go client, even while the load is held.
func (l *Load) Transfer() { l.transfer(way{history.ViaClient, l.do}) }

// call runs ops, and any further steps, as one transaction.
func (l *Load) call(via way, ops []history.Op, further ...client.Op) (recorded []history.Op) {
	if len(ops) == 0 {
		return nil
	}
	var txn int64
	if len(ops) > 1 {
		txn = l.lastTxn.Add(1)
	}
	span, a := l.send(via, append(transaction(ops...), further...))
	for _, op := range ops {
		op.Span, op.Shard, op.Via, op.Txn, op.Outcome, op.Code = span, l.shardOf(op.Key), via.name, txn, a.outcome(), a.code
		if op.Outcome == history.Done {
			legs := legsOf(op.Table)
			op.Side, op.Row, a.legs = a.side, rowOf(op.Key, a.legs[:legs]...), a.legs[legs:]
		}
		l.picker.finish(op)
		l.Recorder.Add(history.Event{Op: &op})
		if op.Saved() && op.Via != history.ViaDirect {
			l.savedAt[op.Shard].Store(int64(op.Start))
		}
		recorded = append(recorded, op)
	}
	return recorded
}

// addUp reads every balance in one transaction.
func (l *Load) addUp(via way) []history.Op {
	gets := make([]history.Op, l.Accounts)
	for id := range l.Accounts {
		gets[id] = history.Op{Key: history.Key{Table: history.Accounts, ID: id}, Kind: history.Get}
	}
	span, a := l.send(via, transaction(gets...))
	if a.outcome() != history.Done {
		return nil
	}
	total := history.Total{Span: span, Via: via.name, Side: a.side}
	for i, account := range a.legs {
		if row := rowOf(gets[i].Key, account); row.Exists && !row.Torn {
			total.Sum, total.Whole = total.Sum+row.Value, total.Whole+1
		}
	}
	l.Recorder.Add(history.Event{Total: &total})
	return nil
}

func (l *Load) send(via way, steps []client.Op) (history.Span, answer) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	start := l.Recorder.Now()
	a := via.execute(ctx, steps)
	return history.Span{Start: start, End: l.Recorder.Now()}, a
}

func (l *Load) shardOf(key history.Key) int {
	if l.engines == nil {
		return 0
	}
	return l.engines.shardOf(key, l.Shards)
}

// SavedSince reports whether each shard's keys have taken a write, through a gateway, that began after t.
func (l *Load) SavedSince(t time.Duration) bool {
	for shard := range l.savedAt {
		if l.savedAt[shard].Load() <= int64(t) {
			return false
		}
	}
	return true
}

// OnlyTargetServes returns nil if the gateways read from the target, and the source refuses. It records nothing.
func (l *Load) OnlyTargetServes(ctx context.Context) error {
	read := transaction(history.Op{Key: history.Key{Table: history.Counters}, Kind: history.Get})
	if a := l.do(ctx, read); a.side != side.Target || a.legs[0] == nil {
		return fmt.Errorf("the gateway answered %+v", a)
	}
	if a := l.executors[side.Source][0](ctx, read); a.outcome() != history.Refused {
		return fmt.Errorf("the source answered %+v", a)
	}
	return nil
}

// Hold waits for the calls under way, and makes none until release is called.
func (l *Load) Hold() (release func()) {
	l.calling.Lock()
	return l.calling.Unlock
}
