package docstore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/shard"
	"github.com/tidemark/tidemark/internal/engine/docstore/spanning"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// bank is a live store of accounts whose balances add up to 0. Account n is on shard n modulo their number.
type bank struct {
	*fixture
	ids []int64
}

func openBank(t *testing.T, shards, replicas, accounts int) *bank {
	t.Parallel()
	b := &bank{fixture: start(t, shards, replicas, &record.Table{Name: "accounts", Key: []int{0}, Columns: []record.Column{
		{Name: "id", Type: record.Int64}, {Name: "balance", Type: record.Int64}, {Name: "version", Type: record.Int64},
	}})}
	b.fence(side.Fence{Attempt: 1, Step: side.Live})
	var puts side.Txn
	for id := int64(0); len(b.ids) < accounts; id++ {
		if b.shardOf(b.tables[0], b.tables[0].AppendKey(nil, record.IntValue(id))) == len(b.ids)%shards {
			b.ids = append(b.ids, id)
			puts = append(puts, b.whole(record.Put, len(b.ids)-1))
		}
	}
	b.eventually(func() error { return b.do(puts...).Err })
	for account := range accounts { // A lookup finds a row only once its transaction is settled.
		b.eventually(func() error {
			if b.row(b.get(account).Key) == nil {
				return fmt.Errorf("account %d is not stored", account)
			}
			return nil
		})
	}
	return b
}

func (b *bank) op(kind record.OpKind, account int, row record.Row) record.Op {
	return record.Op{Kind: kind, Table: b.tables[0], Key: b.tables[0].AppendKey(nil, record.IntValue(b.ids[account])), Row: row}
}

func (b *bank) whole(kind record.OpKind, account int) record.Op {
	return b.op(kind, account, record.NewRow(record.IntValue(b.ids[account]), record.IntValue(0), record.IntValue(0)))
}

func (b *bank) get(account int) record.Op { return b.op(record.Get, account, nil) }

func (b *bank) add(account int, amount int64) record.Op {
	return b.op(record.Add, account, record.NewRow(record.Value{State: record.Unchanged}, record.IntValue(amount), record.IntValue(1)))
}

func (b *bank) do(ops ...record.Op) side.Outcome { return b.Execute(b.ctx, 0, []side.Txn{ops})[0] }

func columnOf(row record.Row, column int) int64 { return row.Values(nil, 3)[column].Int() }

// wantBalances reads the first accounts one by one.
func (b *bank) wantBalances(want ...int64) {
	b.t.Helper()
	for account := range want {
		var outcome side.Outcome
		b.eventually(func() error { outcome = b.do(b.get(account)); return outcome.Err })
		if got := columnOf(outcome.Rows[0], 1); got != want[account] {
			b.t.Errorf("account %d has %d, want %d", account, got, want[account])
		}
	}
}

// stalled is a transfer whose coordinator has stopped before one of its steps.
type stalled struct {
	txn     spanning.Txn
	resume  func()
	stopped chan struct{}
}

// stall begins to move 5 from one account to another, whose shard decides. It
// returns once the coordinator is about to send the kind of command that at picks.
func (b *bank) stall(from, to int, at func(*pb.Command) bool) *stalled {
	return b.stallTxn(side.Txn{b.add(from, -5), b.add(to, 5)}, to%len(b.groups), at)
}

func (b *bank) stallTxn(txn side.Txn, decider int, at func(*pb.Command) bool) *stalled {
	reached, resumed := make(chan struct{}), make(chan struct{})
	s := &stalled{resume: sync.OnceFunc(func() { close(resumed) }), stopped: make(chan struct{})}
	reach := sync.OnceFunc(func() { close(reached) })
	write := func(_ context.Context, shard int, repeat raftlog.Retry, command *pb.Command) (*pb.Result, error) {
		if at(command) {
			reach()
			<-resumed
		}
		return b.write(b.ctx, shard, repeat, command)
	}
	var err error
	s.txn.Pieces, err = b.splitByShard(new(txnEncoder), txn)
	b.must(err)
	go func() {
		defer close(s.stopped)
		group := &spanning.Group{Txns: []*spanning.Txn{&s.txn}, Decider: decider}
		spanning.NewCoordinator(len(b.groups), write).Run(b.ctx, spanning.Terms{RoomBytes: 1 << 20, Write: write}, group).Wait()
	}()
	b.t.Cleanup(func() { s.resume(); <-s.stopped })
	select {
	case <-reached:
	case <-s.stopped:
		b.t.Fatalf("the transfer ended early: %v", s.txn.Err)
	}
	return s
}

func (s *stalled) finish() error {
	s.resume()
	<-s.stopped
	return s.txn.Err
}

func beforeDeciding(c *pb.Command) bool { return c.GetDecide() != nil }
func beforeSettling(c *pb.Command) bool { return c.GetSettle() != nil }

func TestATransferThatStallsUndecidedIsAborted(t *testing.T) {
	b := openBank(t, 2, 1, 2)
	s := b.stall(0, 1, beforeDeciding)
	b.must(b.do(b.add(0, 1)).Err)
	if err := s.finish(); !errors.Is(err, wire.ErrAborted) || !side.Refused(err) {
		t.Errorf("the coordinator woke to %v", err)
	}
	b.wantBalances(1, 0)
}

func TestATransferThatStallsOnceDecidedIsWholeToEveryReader(t *testing.T) {
	b := openBank(t, 2, 1, 2)
	s := b.stall(0, 1, beforeSettling)
	b.wantBalances(-5, 5)
	b.must(b.do(b.add(0, 1)).Err)
	b.must(s.finish())
	b.wantBalances(-4, 5)
}

func TestIntentsAndDecisionsOutliveTheirReplicas(t *testing.T) {
	b := openBank(t, 2, 3, 4)
	b.stall(0, 1, beforeSettling)
	undecided := b.stall(2, 3, beforeDeciding)
	for shard := range 2 {
		for replica := range 3 {
			b.cluster.Stop(shard, replica)
		}
	}
	for shard := range 2 {
		b.cluster.Erase(shard, shard)
		for replica := range 3 {
			b.cluster.Restart(shard, replica)
		}
	}
	b.wantBalances(-5, 5, 0, 0)
	if undecided.finish() == nil {
		t.Error("a transfer committed after its intent had been dropped")
	}
	b.wantBalances(-5, 5, 0, 0)
}

func TestAnAbortThatHasBeenDroppedStillHolds(t *testing.T) {
	b := openBank(t, 2, 1, 2)
	s := b.stall(0, 1, beforeDeciding)
	b.wantBalances(0, 0)
	b.must(b.settle(b.ctx, 1, &pb.Command{Kind: &pb.Command_Settle{Settle: &pb.Settle{ExpireBeforeMicros: math.MaxInt64}}}))
	if err := s.finish(); !errors.Is(err, side.ErrUnavailable) {
		t.Errorf("the coordinator woke to %v", err)
	}
	b.must(b.do(b.add(0, -1), b.add(1, 1)).Err)
	b.wantBalances(-1, 1)
}

func TestAFreezeGivesItsPositionAfterEveryTransferUnderWay(t *testing.T) {
	b := openBank(t, 2, 1, 4)
	heads, err := side.Heads(b.ctx, side.Of(b.Side))
	b.must(err)
	b.stall(0, 1, beforeSettling)
	undecided := b.stall(2, 3, beforeDeciding)
	var logged []int64
	for shard := range 2 {
		frozen, err := b.MoveFence(b.ctx, shard, side.Fence{Attempt: 2, Step: side.Frozen})
		b.must(err)
		if shard == 0 && undecided.finish() == nil {
			t.Error("a transfer committed on one shard after another had given its position")
		}
		log, err := b.OpenLog(b.ctx, side.LogRequest{Stream: shard, After: heads[shard]})
		b.must(err)
		defer log.Close()
		for batch := (side.LogBatch{}); batch.Through.Before(frozen); {
			batch, err = log.Next(b.ctx)
			b.must(err)
			for _, change := range batch.Changes {
				if change.Position.Before(frozen) {
					logged = append(logged, columnOf(change.Row, 1))
				}
			}
		}
	}
	if !slices.Equal(logged, []int64{-5, 5}) {
		t.Errorf("the logs have the balances %v before the freeze", logged)
	}
	b.must(b.do(b.get(0), b.get(1)).Err)
	if err := b.do(b.add(0, -1), b.add(1, 1)).Err; !errors.As(err, new(*side.FencedError)) {
		t.Errorf("a transfer on a frozen store: %v", err)
	}
}

func TestAHeadComesAfterATransferThatHasBeenAnswered(t *testing.T) {
	b := openBank(t, 2, 1, 2)
	// A head waits only so long for a transfer, so a try that took longer shows nothing.
	b.eventually(func() error {
		began := time.Now()
		s := b.stall(0, 1, beforeSettling)
		time.AfterFunc(50*time.Millisecond, s.resume)
		head, err := b.Head(b.ctx, 0)
		took := time.Since(began)
		b.must(errors.Join(err, s.finish()))
		if took >= shard.IntentPatience {
			return fmt.Errorf("the head took %v", took)
		}
		if after, err := b.Head(b.ctx, 0); err != nil || head.Before(after) {
			t.Errorf("the head was %v, and %v once the transfer was settled: %v", head, after, err)
		}
		return nil
	})
}

func TestARefusalInASequencedGroupStaysWithItsTransaction(t *testing.T) {
	b := openBank(t, 3, 1, 6)
	b.must(b.do(b.op(record.Delete, 3, nil), b.op(record.Delete, 4, nil), b.op(record.Delete, 5, nil)).Err)
	txns := []side.Txn{
		{b.add(0, -1), b.add(1, 1)},
		{b.add(0, -10), b.add(4, 10)},
		{b.add(4, 1), b.whole(record.Insert, 3)}, // Its insert must not count against the next.
		{b.whole(record.Insert, 3), b.add(1, 100), b.add(2, -100)},
		{b.whole(record.Insert, 3), b.add(1, 1000), b.add(2, -1000)},
		{b.add(1, math.MaxInt64), b.add(2, 1)},
		{b.whole(record.Insert, 5), b.add(4, 1)}, // Nobody else inserts this row, so the later op fails in any order.
		{b.add(0, -2), b.add(1, 2)},
	}
	want := []error{nil, record.ErrNotFound, record.ErrNotFound, nil, record.ErrExists, record.ErrOverflow, record.ErrNotFound, nil}
	for i, outcome := range b.ExecuteClass(b.ctx, sequenced, 0, txns) {
		if errors.Is(outcome.Err, side.ErrBlocked) {
			outcome = b.do(txns[i]...)
		}
		if !errors.Is(outcome.Err, want[i]) {
			t.Errorf("transaction %d: got %v, want %v", i, outcome.Err, want[i])
		}
	}
	b.wantBalances(-3, 103, -100, 0)
	if left := b.do(b.get(5)); left.Err != nil || left.Rows[0] != nil {
		t.Errorf("a refused insert left %v (%v)", left.Rows, left.Err)
	}
}

func TestTransfersBetweenSoundShardsOutliveAnother(t *testing.T) {
	b := openBank(t, 3, 1, 3)
	b.cluster.Stop(0, 0)
	b.eventually(func() error {
		if err := b.do(b.add(0, -1), b.add(1, 1)).Err; !side.Refused(err) {
			return fmt.Errorf("a transfer from a shard that is down: %w", err)
		}
		return nil
	})
	for range 2 * busyUses {
		b.must(b.do(b.add(1, -1), b.add(2, 1)).Err)
	}
	b.cluster.Restart(0, 0)
	b.eventually(func() error { return b.do(b.get(0), b.get(1), b.get(2)).Err })
	b.wantBalances(0, -2*busyUses, 2*busyUses)
}

// bankCall is a transaction that was answered: when, and the version that it left or saw of each account.
type bankCall struct {
	start, end time.Time
	writes     bool
	versions   map[int]int64
	// earliest is the first moment at which it can have taken effect.
	earliest time.Time
	visiting bool
}

// unserializable returns why no order of the calls fits both their versions and real time, or "".
func unserializable(calls []*bankCall) (why string) {
	type version struct {
		account int
		number  int64
	}
	writer, readers := map[version]*bankCall{}, map[version][]*bankCall{}
	for _, c := range calls {
		for account, number := range c.versions {
			if at := (version{account, number}); !c.writes {
				readers[at] = append(readers[at], c)
			} else if writer[at] != nil {
				return fmt.Sprintf("two writes made %v", at)
			} else {
				writer[at] = c
			}
		}
	}
	var place func(c *bankCall) time.Time
	place = func(c *bankCall) time.Time {
		if c.visiting {
			why = fmt.Sprintf("%v comes before itself", c.versions)
		}
		if !c.earliest.IsZero() {
			return c.earliest
		}
		c.earliest, c.visiting = c.start, true
		for account, number := range c.versions {
			before := []*bankCall{writer[version{account, number}]}
			if c.writes {
				before = append(slices.Clone(readers[version{account, number - 1}]), writer[version{account, number - 1}])
			}
			for _, other := range before {
				if other != nil && place(other).After(c.earliest) {
					c.earliest = other.earliest
				}
			}
		}
		if c.visiting = false; c.earliest.After(c.end) {
			why = fmt.Sprintf("%v ended before a call began that it must follow", c.versions)
		}
		return c.earliest
	}
	for _, c := range calls {
		place(c)
	}
	return why
}

func TestTheCheckerFindsAStaleReadAndATornOne(t *testing.T) {
	at := func(start, end int64, writes bool, versions ...int64) *bankCall {
		c := &bankCall{start: time.Unix(start, 0), end: time.Unix(end, 0), writes: writes, versions: map[int]int64{}}
		for account, number := range versions {
			c.versions[account] = number
		}
		return c
	}
	if unserializable([]*bankCall{at(1, 2, true, 1, 1), at(3, 4, false, 0)}) == "" || unserializable([]*bankCall{at(1, 4, true, 1, 1), at(2, 3, false, 1, 0)}) == "" {
		t.Error("it passed a wrong history")
	}
}

// draw makes up a transaction, and names the account of each op. Half of the accounts that it picks are among four.
func (b *bank) draw(random *rand.Rand) (touched []int, txn side.Txn) {
	pick := func() int { return random.IntN([]int{4, len(b.ids)}[random.IntN(2)]) }
	switch from, to, kind := pick(), pick(), random.IntN(20); {
	case from == to:
		return []int{from}, side.Txn{b.add(from, 0)}
	case kind < 5:
		return []int{from}, side.Txn{b.get(from)}
	case kind < 8:
		return []int{from, to}, side.Txn{b.get(from), b.get(to)}
	case kind > 8:
		return []int{from, to}, side.Txn{b.add(from, -7), b.add(to, 7)}
	}
	for account := range b.ids {
		touched, txn = append(touched, account), append(txn, b.get(account))
	}
	return touched, txn
}

func TestTransfersAreStrictlySerializableWhileReplicasRestart(t *testing.T) {
	const shards, accounts, callers = 3, 60, 16
	b := openBank(t, shards, 3, accounts)
	var mu sync.Mutex
	var calls []*bankCall
	ctx, stop := context.WithCancel(b.ctx)
	var all sync.WaitGroup
	for caller := range callers {
		gateway, err := Open(ctx, b.cluster.Network, side.Config{URL: b.cluster.URL, Migration: "m1", Tables: b.tables})
		b.must(err)
		gateway.sequencesAll = caller%2 == 0 // The others do as they would on many shards.
		random := rand.New(rand.NewPCG(1, uint64(caller)))
		all.Go(func() {
			for ctx.Err() == nil {
				touched, txn := b.draw(random)
				c, sum := &bankCall{start: time.Now(), writes: txn.Writes(), versions: map[int]int64{}}, int64(0)
				outcome := gateway.Execute(ctx, 0, []side.Txn{txn})[0]
				if c.end = time.Now(); outcome.Err != nil {
					continue
				}
				for i, row := range outcome.Rows {
					c.versions[touched[i]], sum = columnOf(row, 2), sum+columnOf(row, 1)
				}
				if len(txn) == accounts && sum != 0 {
					t.Errorf("the balances add up to %d", sum)
				}
				mu.Lock()
				calls = append(calls, c)
				mu.Unlock()
			}
		})
	}
	progress := func() {
		mu.Lock()
		goal := len(calls) + 400
		mu.Unlock()
		b.eventually(func() error {
			mu.Lock()
			defer mu.Unlock()
			if len(calls) < goal {
				return errors.New("the transfers have stalled")
			}
			return nil
		})
	}
	for replica := range 3 {
		progress()
		for shard := range shards {
			b.cluster.Restart(shard, replica)
		}
		b.settled()
	}
	progress()
	stop()
	all.Wait()
	if why := unserializable(calls); why != "" {
		t.Errorf("of %d calls: %s", len(calls), why)
	}
}
