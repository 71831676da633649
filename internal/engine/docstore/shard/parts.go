package shard

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

var (
	errParts   = fmt.Errorf("%w: the parts do not match the transactions", side.ErrInvalid)
	errExpired = fmt.Errorf("%w: by the shard's clock, the transaction began too long ago", side.ErrUnavailable)
)

// slotState is what running a part can change of a slot.
type slotState struct {
	document []byte
	written  bool
}

// runPart runs a part's transactions in order. If any is refused, none has an
// effect, and the outcomes of the others mean nothing. Otherwise it returns the
// keys that they touched, and a function that takes their effects back.
func (e *executor) runPart(part *pb.Part) (slots []*slot, undo func(), err error) {
	from, to := e.next, e.next
	for range part.Txns {
		if to == len(e.items) {
			return nil, nil, errParts
		}
		to = e.endOfTxn(to)
	}
	slots, e.heading.Txn = e.slotOf[from:to], wire.TxnID(part.Id).Txn()
	changes, was := len(e.changes), make([]slotState, len(slots))
	for i, s := range slots {
		was[i], s.tentative = slotState{s.document, s.written}, false
	}
	undo = func() {
		for i, s := range slots {
			s.document, s.written = was[i].document, was[i].written
		}
		e.changes = e.changes[:changes]
	}
	whole := true
	for e.next < to {
		ran, err := e.runNext()
		if err != nil {
			return nil, nil, err
		}
		whole = whole && ran
	}
	if !whole {
		undo()
		return nil, nil, nil
	}
	return slots, undo, nil
}

func (u *update) checkParts(parts []*pb.Part) error {
	for _, part := range parts {
		shards := uint32(u.shard.place.Shards)
		if len(part.Id) != len(wire.TxnID{}) || part.Txns == 0 || slices.Max(slices.Concat(part.Holders, part.Shards, []uint32{part.Decider})) >= shards {
			return errParts
		}
	}
	return nil
}

// admitUndecided is the fence's admission, for the part that id names at the time. It also refuses one that has been aborted.
func (u *update) admitUndecided(migration string, execute *pb.Execute, id *wire.TxnID) func([]wire.Item) error {
	admit := u.control.admission(migration, execute.KnownAttempt)
	return func(txn []wire.Item) error {
		switch err := admit(txn); {
		case err != nil:
			return err
		case u.decision(*id) != nil:
			return wire.ErrAborted
		case id.Micros() < u.control.ExpiredMicros:
			u.result.ExpiredMicros = u.control.ExpiredMicros
			return errExpired
		}
		return nil
	}
}

// intend runs parts, and keeps each one's effects and keys in an intent, in place of storing them.
func (u *update) intend(migration string, execute *pb.Execute) error {
	if err := u.checkParts(execute.Parts); err != nil {
		return err
	}
	var id wire.TxnID
	return u.runExecutor(execute, u.admitUndecided(migration, execute, &id), func(e *executor) error {
		e.inParts, e.intending, u.result.Stamp = true, true, u.progress.Clock
		for _, part := range execute.Parts {
			from := e.next
			id = wire.TxnID(part.Id)
			slots, undo, err := e.runPart(part)
			if err != nil {
				return err
			} else if slots == nil {
				continue
			}
			items := make(wire.Items, 0, packedBytes(e.changes))
			for _, change := range e.changes {
				items = items.Append(change)
			}
			for i, s := range slots {
				if op := e.items[from+i]; !s.written {
					items = items.Append(wire.Item{Kind: wire.Get, Collection: op.Collection, Key: op.Key})
				}
			}
			priors := slices.Clone(e.priors[:len(e.changes)])
			undo()
			in, err := newIntent(id, &pb.Intent{Decider: part.Decider, Index: u.progress.Applied, Items: items, Shards: part.Shards, Stamp: u.progress.Clock})
			if err != nil {
				return err
			}
			in.priors, in.upheavals = priors, u.shard.upheavals.Load()
			for _, s := range slots {
				s.lock = lock{intent: in}
			}
			u.setMessage(intentSpace.txn(in.id), in.Intent)
			u.pending.intended = append(u.pending.intended, in)
		}
		return nil
	})
}

// decide runs parts whose other shards hold intents. A part that runs has
// committed its whole transaction, and takes no lock here.
func (u *update) decide(migration string, execute *pb.Execute) error {
	if err := u.checkParts(execute.Parts); err != nil {
		return err
	}
	var id wire.TxnID
	u.forget(execute.Forget)
	return u.runExecutor(execute, u.admitUndecided(migration, execute, &id), func(e *executor) error {
		e.inParts, u.result.Stamp = true, u.progress.Clock
		for _, part := range execute.Parts {
			if id = wire.TxnID(part.Id); len(part.Holders) == 0 {
				return errParts
			}
			if slots, _, err := e.runPart(part); err != nil {
				return err
			} else if slots != nil {
				u.setDecision(id, &pb.Decision{Holders: part.Holders, Stamp: u.progress.Clock})
			}
		}
		return nil
	})
}
