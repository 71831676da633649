package docstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/witness"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/spanning"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// gateway is the bank as a gateway has it, with what that has seen.
type gateway struct {
	*bank
	seen *witness.Witnesses
}

// startGateway starts one that has heard so much from the control nodes.
func (b *bank) startGateway(heard witness.Knowledge) gateway {
	seen := new(witness.Witnesses)
	seen.Hear(heard)
	return b.openGateway(seen, func() error { return nil })
}

func (b *bank) openGateway(seen *witness.Witnesses, refresh func() error) gateway {
	f, config := *b.fixture, side.Config{URL: b.cluster.URL, Migration: "m1", Tables: b.tables, Place: "the target"}
	var err error
	f.Side, err = Open(b.ctx, b.cluster.Network, seen.Consulting(config, func(context.Context) error { return refresh() }))
	b.must(err)
	b.t.Cleanup(f.Close)
	return gateway{&bank{&f, b.ids}, seen}
}

// readsOrRefuses fails if an account is served with another balance.
func (g gateway) readsOrRefuses(account int, want int64) error {
	var outcome side.Outcome
	g.eventually(func() error {
		if outcome = g.do(g.get(account)); errors.Is(outcome.Err, side.ErrLostData) {
			return nil
		}
		return outcome.Err
	})
	if outcome.Err == nil && columnOf(outcome.Rows[0], 1) != want {
		return fmt.Errorf("account %d is served with %d, and was acknowledged with %d", account, columnOf(outcome.Rows[0], 1), want)
	}
	return nil
}

// The backup has the shard's intent, and so the last commit that any call has seen there. The decider then forgets the transfer.
func TestShardThatIsPutBackToTheMiddleOfATransferIsNotServed(t *testing.T) {
	b := openBank(t, 2, 1, 2)
	g, backedUp := b.startGateway(nil), make(chan struct{})
	g.coordinator = spanning.NewCoordinator(2, func(_ context.Context, shard int, repeat raftlog.Retry, command *pb.Command) (*pb.Result, error) {
		<-backedUp
		return b.write(b.ctx, shard, repeat, command)
	})
	heal := b.cluster.Cut(0, 1) // or the shard would settle an old intent by itself
	b.eventually(func() error { return g.ExecuteClass(b.ctx, cold, 0, []side.Txn{{b.add(0, -5), b.add(1, 5)}})[0].Err })
	putBack := b.cluster.BackUp(0, 0)
	close(backedUp)
	heal()
	b.wantBalances(-5, 5)
	b.eventually(func() error { return b.markSettled(0) }) // a read sees the transfer before the log has its settling
	store, err := g.Identify(b.ctx)
	b.must(err)
	restarted, err := b.Show(b.ctx, 0, side.Mark{})
	b.must(err)
	b.eventually(func() error {
		if mark := g.seen.Known()[store].Marks[0]; mark.Epoch != restarted.Epoch {
			return fmt.Errorf("the gateway's mark %v is from before the transfer was settled", mark)
		}
		return nil
	})
	putBack()
	b.eventually(func() error {
		if err := g.do(g.get(0)).Err; !errors.Is(err, side.ErrLostData) {
			return fmt.Errorf("a read of the shard that has lost its half gave %v", err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
}

// In each case another gateway's write is lost, and no word of it has reached the one that is asked.
func TestRestoredShardIsNotServedByAGatewayThatMissedItsLastWrite(t *testing.T) {
	for name, asked := range map[string]func(b *bank, running gateway) gateway{
		"the writer restarted before its mark was saved": func(b *bank, running gateway) gateway { return b.startGateway(running.seen.Known()) },
		"the control nodes have lost their disks too":    func(b *bank, _ gateway) gateway { return b.startGateway(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			b := openBank(t, 1, 1, 1)
			running, writer := b.startGateway(nil), b.startGateway(nil)
			running.wantBalances(0)
			putBack := b.cluster.BackUp(0, 0)
			five := b.op(record.Update, 0, b.partial("balance", record.IntValue(5)))
			b.eventually(func() error { return writer.do(five).Err })
			putBack()
			b.must(writer.readsOrRefuses(0, 5))
			knownbug.Expect(t, "a restore that leaves no trace", "is served with 0", asked(b, running).readsOrRefuses(0, 5))
		})
	}
}

// cutOff starts a gateway that has read the shard, and hears the control nodes only once they are stored.
func (b *bank) cutOff(control *atomic.Pointer[witness.Witnesses]) gateway {
	seen := witness.Alone()
	g := b.openGateway(seen, func() error {
		if control.Load() == nil {
			return errors.New("cut off")
		}
		seen.Hear(control.Load().Known())
		return nil
	})
	g.wantBalances(0)
	return g
}

func TestGatewayThatIsCutOffServesARestartedShardOnlyAfterAWordFromTheControlNodes(t *testing.T) {
	for _, restored := range []bool{true, false} {
		t.Run(fmt.Sprint("restored ", restored), func(t *testing.T) {
			b := openBank(t, 1, 1, 1)
			var control atomic.Pointer[witness.Witnesses]
			g, writer := b.cutOff(&control), b.startGateway(nil)
			restart := func() { b.cluster.Restart(0, 0) }
			if restored {
				restart = b.cluster.BackUp(0, 0)
			}
			five := b.op(record.Update, 0, b.partial("balance", record.IntValue(5)))
			b.eventually(func() error { return writer.do(five).Err })
			saved := b.startGateway(writer.seen.Known()).seen
			restart()
			b.eventually(func() error { return b.do(b.get(0)).Err })
			if outcome := g.do(g.get(0)); outcome.Err == nil {
				t.Fatalf("the account is served with %d", columnOf(outcome.Rows[0], 1))
			}
			if err := g.do(five).Err; err == nil {
				t.Fatal("a write was acknowledged")
			}
			control.Store(saved)
			if b.must(g.readsOrRefuses(0, 5)); !restored {
				g.wantBalances(5)
			}
		})
	}
}

func TestGatewayThatIsCutOffServesAShardThatHasOnlyChangedItsLeader(t *testing.T) {
	b := openBank(t, 1, 3, 1)
	standings := b.groups[0].Standings(b.ctx)
	b.eventually(func() error { return b.do(b.add(0, 0)).Err })
	g := b.cutOff(new(atomic.Pointer[witness.Witnesses]))
	b.cluster.Stop(0, max(0, slices.IndexFunc(standings, func(s raftlog.Standing) bool { return s.Leading })))
	b.eventually(func() error { return g.do(g.add(0, 0)).Err })
}
