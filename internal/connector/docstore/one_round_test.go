package docstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/spanning"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// meddler stands between a coordinator and one of its calls.
type meddler func(shard int, command *pb.Command, send func() (*pb.Result, error)) (*pb.Result, error)

var errLost = errors.New("the call was lost")

// payInOneRound moves 2 from account 0, whose shard decides, to accounts 1 and 2.
func (b *bank) payInOneRound(meddle meddler) error {
	write := func(_ context.Context, shard int, repeat raftlog.Retry, command *pb.Command) (*pb.Result, error) {
		return meddle(shard, command, func() (*pb.Result, error) { return b.write(b.ctx, shard, repeat, command) })
	}
	pieces, err := b.splitByShard(new(txnEncoder), side.Txn{b.add(0, -2), b.add(1, 1), b.add(2, 1)})
	b.must(err)
	group := &spanning.Group{Txns: []*spanning.Txn{{Pieces: pieces}}, OneRound: true}
	spanning.NewCoordinator(len(b.groups), write).Run(b.ctx, spanning.Terms{RoomBytes: 1 << 20, Write: write}, group).Wait()
	return group.Txns[0].Err
}

// Each bit of a mask loses one of the coordinator's calls: a shard's intent, or all that would settle it.
func TestATransferOfOneRoundIsWholeWhicheverCallsAreLost(t *testing.T) {
	const masks = 1 << 6
	store := openBank(t, 3, 1, 2*3*masks)
	var all sync.WaitGroup
	for n := range 2 * masks {
		mask, arrives := n/2, n%2 == 1
		all.Go(func() {
			t.Run(fmt.Sprintf("%06b, and a lost intent arrives: %t", mask, arrives), func(t *testing.T) {
				b := &bank{new(*store.fixture), store.ids[3*n:]}
				b.t = t
				b.eventually(func() error { return b.payAndLose(mask, arrives) })
			})
		})
	}
	all.Wait()
}

// timesPaid returns how often payInOneRound has taken effect, which must have been on every shard.
func (b *bank) timesPaid() int64 {
	var first side.Outcome
	b.eventually(func() error { first = b.do(b.get(0)); return first.Err })
	paid := -columnOf(first.Rows[0], 1) / 2
	b.wantBalances(-2*paid, paid, paid)
	return paid
}

// payAndLose returns an error if it was too slow to judge the coordinator by itself.
func (b *bank) payAndLose(mask int, arrives bool) error {
	before := b.timesPaid()
	began := time.Now()
	err := b.payInOneRound(func(shard int, command *pb.Command, send func() (*pb.Result, error)) (*pb.Result, error) {
		switch {
		case command.GetIntend() == nil && mask>>(3+shard)&1 == 1:
			return nil, errLost
		case command.GetIntend() == nil || mask>>shard&1 == 0:
			return send()
		case arrives:
			_, _ = send()
		}
		return nil, errLost
	})
	took := time.Since(began)
	paid := b.timesPaid() - before
	if err == nil && paid != 1 || side.Refused(err) && paid != 0 {
		b.t.Errorf("it was paid %d times, and the coordinator said %v", paid, err)
	}
	if took >= 2*time.Second { // After 3 s the shards take it out of the coordinator's hands.
		return fmt.Errorf("the coordinator took %v", took)
	}
	heard, withdrawn := mask&0b111 == 0, mask&0b1000 == 0 && (arrives || mask&1 == 0)
	if (err == nil) != heard || side.Refused(err) != (!heard && withdrawn) || (paid == 1) != (heard || arrives && !withdrawn) {
		b.t.Errorf("with no chase in its way it was paid %d times, and the coordinator said %v", paid, err)
	}
	return nil
}

func TestAnIntentThatComesAfterItsChaseIsRefused(t *testing.T) {
	b := openBank(t, 3, 1, 3)
	var others sync.WaitGroup
	others.Add(2)
	err := b.payInOneRound(func(shard int, command *pb.Command, send func() (*pb.Result, error)) (*pb.Result, error) {
		if command.GetIntend() != nil && shard == 2 {
			others.Wait()
			b.wantBalances(0, 0)
		} else if command.GetIntend() != nil {
			defer others.Done()
		}
		return send()
	})
	if !errors.Is(err, wire.ErrAborted) || !side.Refused(err) {
		t.Errorf("the coordinator woke to %v", err)
	}
	b.wantBalances(0, 0, 0)
}

func TestACoordinatorThatIsTooLateToWithdrawDoesNotCallACommitRefused(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		t.Run(fmt.Sprint("forgotten: ", forgotten), func(t *testing.T) {
			b := openBank(t, 3, 1, 3)
			err := b.payInOneRound(func(shard int, command *pb.Command, send func() (*pb.Result, error)) (*pb.Result, error) {
				if command.GetIntend() != nil && shard == 2 {
					_, _ = send()
					return nil, errLost
				}
				if id := command.GetSettle().GetDemand(); id != nil {
					b.must(b.do(b.add(0, 0), b.add(1, 0), b.add(2, 0)).Err)
					if forgotten {
						b.must(b.settle(b.ctx, 0, &pb.Command{Kind: &pb.Command_Settle{Settle: &pb.Settle{Forget: id}}}))
					}
				}
				return send()
			})
			if err == nil || side.Refused(err) {
				t.Errorf("the coordinator said %v", err)
			}
			b.wantBalances(-2, 1, 1)
		})
	}
}

func TestAFreezeSettlesATransferOfOneRoundThatNobodyHasBeenToldOf(t *testing.T) {
	b := openBank(t, 3, 3, 3)
	b.must(b.payInOneRound(func(_ int, command *pb.Command, send func() (*pb.Result, error)) (*pb.Result, error) {
		if command.GetSettle() != nil {
			return nil, errLost
		}
		return send()
	}))
	for shard := range 3 {
		b.cluster.Erase(shard, shard)
		b.cluster.Restart(shard, shard)
	}
	for _, shard := range []int{2, 0, 1} {
		b.eventually(func() error {
			_, err := b.MoveFence(b.ctx, shard, side.Fence{Attempt: 2, Step: side.Frozen})
			return err
		})
		if got, want := columnOf(b.row(b.get(shard).Key), 1), []int64{-2, 1, 1}[shard]; got != want {
			t.Errorf("shard %d gave its position with a balance of %d stored, not %d", shard, got, want)
		}
	}
}
