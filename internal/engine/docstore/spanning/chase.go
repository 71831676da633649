package spanning

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

const chaseTimeout = 5 * time.Second

// Settle logs a Settle command on a shard.
func (write Write) Settle(ctx context.Context, shard int, settle *pb.Settle) (*pb.Result, error) {
	return write(ctx, shard, raftlog.Repeatable, &pb.Command{Kind: &pb.Command_Settle{Settle: settle}})
}

// Chase has a shard decide some transactions now, and settles their intents on a holder.
// Anybody may do that at any time. It settles those that it can, and fails if any is left.
func Chase(ctx context.Context, write Write, holder, decider int, ids wire.TxnIDs) error {
	ctx, cancel := context.WithTimeout(ctx, chaseTimeout)
	defer cancel()
	result, err := write.Settle(ctx, decider, &pb.Settle{Demand: ids})
	if err != nil {
		return err
	}
	var unpolled error
	if len(result.Undecided) > 0 {
		settle := &pb.Settle{Demand: ids}
		for _, part := range result.Undecided {
			unpolled = errors.Join(unpolled, poll(ctx, write, decider, part, settle))
		}
		// The coordinator may have aborted one meanwhile, so it is the decider's answer that counts.
		if result, err = write.Settle(ctx, decider, settle); err != nil {
			return err
		}
	}
	stamps, undecided := maps.Collect(wire.TxnIDs(result.Committed).With(result.Stamps)), map[wire.TxnID]bool{}
	for _, part := range result.Undecided {
		undecided[wire.TxnID(part.Id)] = true
	}
	settle := new(pb.Settle)
	for id := range ids.All() {
		if stamp, committed := stamps[id]; !undecided[id] {
			settle.Add(id, committed, stamp)
		}
	}
	_, err = write.Settle(ctx, holder, settle)
	return errors.Join(err, unpolled)
}

// errLacking stops a poll at a shard that has no intent, and now never will.
var errLacking = errors.New("a shard has aborted the transaction")

// poll asks the other shards of a transaction of one round whether they have taken it, and adds its fate to a command.
func poll(ctx context.Context, write Write, decider int, part *pb.Part, into *pb.Settle) error {
	others := slices.DeleteFunc(slices.Clone(part.Shards), func(shard uint32) bool { return int(shard) == decider })
	stamps := make([]uint64, len(others))
	err := fanout.Run(ctx, len(others), fanout.NoLimit, func(ctx context.Context, i int) error {
		result, err := write.Settle(ctx, int(others[i]), &pb.Settle{Demand: part.Id})
		stamps[i] = cmp.Or(result.GetStamps()...)
		for _, theirs := range result.GetUndecided() {
			stamps[i] = theirs.Stamp
		}
		if err == nil && len(result.Committed)+len(result.Undecided) == 0 {
			return errLacking
		}
		return err
	})
	if err != nil && !errors.Is(err, errLacking) {
		return err
	}
	into.Add(wire.TxnID(part.Id), err == nil, slices.Max(append(stamps, part.Stamp)))
	return nil
}

// ChaseOverdue starts to chase the intents that a holder's answer calls overdue. The holder
// has tried that itself, so this is for one that cannot reach a shard which the caller can.
func (c *Coordinator) ChaseOverdue(holder int, result *pb.Result) {
	if chasing := &c.outboxes[holder].chasing; len(result.GetOverdue()) > 0 && chasing.CompareAndSwap(false, true) {
		byDecider := map[int]wire.TxnIDs{}
		for _, part := range result.Overdue {
			byDecider[int(part.Decider)] = append(byDecider[int(part.Decider)], part.Id...)
		}
		go func() {
			defer chasing.Store(false)
			deciders := slices.Collect(maps.Keys(byDecider))
			fanout.All(len(deciders), fanout.NoLimit, func(i int) error { // They are still overdue next time.
				return Chase(context.Background(), c.write, holder, deciders[i], byDecider[deciders[i]])
			})
		}()
	}
}
