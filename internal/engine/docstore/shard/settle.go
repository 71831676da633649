package shard

import (
	"maps"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// decision returns a transaction's decision as this update leaves it, or nil.
func (u *update) decision(id wire.TxnID) *pb.Decision {
	if d, changed := u.pending.decided[id]; changed {
		return d
	}
	return u.shard.pending.decisions[id].Decision
}

// setDecision stores a decision, or with nil removes it.
func (u *update) setDecision(id wire.TxnID, d *pb.Decision) {
	if u.pending.decided == nil {
		u.pending.decided = map[wire.TxnID]*pb.Decision{}
	}
	if u.pending.decided[id] = d; d == nil {
		u.note(u.batch.Delete(decisionSpace.txn(id), nil))
	} else {
		u.setMessage(decisionSpace.txn(id), d)
	}
}

// forget drops commits that every holder has settled. Whoever asks about one
// later is told that it aborted, and has no intent left to abort.
func (u *update) forget(ids wire.TxnIDs) {
	for id := range ids.All() {
		if len(u.decision(id).GetHolders()) > 0 {
			u.setDecision(id, nil)
		}
	}
}

// demand reports on some transactions, and aborts for good those of which the shard has neither a decision nor an intent.
func (u *update) demand(ids wire.TxnIDs) {
	for id := range ids.All() {
		switch d, in := u.decision(id), u.shard.pending.intents[id]; {
		case len(d.GetHolders()) > 0:
			u.result.Committed, u.result.Stamps = wire.TxnIDs(u.result.Committed).Append(id), append(u.result.Stamps, d.Stamp)
		case in != nil && !in.settled:
			u.result.Undecided = append(u.result.Undecided, &pb.Part{Id: in.id[:], Shards: in.Shards, Stamp: in.Stamp})
		case in != nil || d.GetDropped():
			u.setDecision(id, &pb.Decision{Dropped: true})
			u.result.Dropped = wire.TxnIDs(u.result.Dropped).Append(id)
		case d == nil && id.Micros() >= u.control.ExpiredMicros:
			u.setDecision(id, new(pb.Decision))
		}
	}
}

// expire drops the aborts from before a time. From then on no transaction as old as one of them can commit.
func (u *update) expire(beforeMicros uint64) {
	expired := u.control.ExpiredMicros
	for id, d := range u.shard.pending.decisions {
		if len(d.Holders) == 0 && id.Micros() < beforeMicros {
			u.setDecision(id, nil)
			expired = max(expired, id.Micros()+1)
		}
	}
	u.changeControl(func(c *control) { c.ExpiredMicros = expired })
}

// settle carries out decisions. No fence refuses it: the transactions were admitted
// when they ran, and a freeze gives no position while one of them is left.
func (u *update) settle(settle *pb.Settle) error {
	u.forget(settle.Forget)
	if settle.ExpireBeforeMicros > 0 {
		u.expire(settle.ExpireBeforeMicros)
	}
	u.takeIntents(settle.Abort)
	var effects []wire.Item
	var priors []prior
	var headings []wire.Heading
	stamps := maps.Collect(wire.TxnIDs(settle.Commit).With(settle.Stamps))
	for _, in := range u.takeIntents(settle.Commit) {
		heading := wire.Heading{Stamp: max(stamps[in.id], in.Stamp), Txn: in.id.Txn()}
		u.progress.Clock = max(u.progress.Clock, heading.Stamp)
		if len(in.Shards) > 0 { // The intent was this shard's part of the proof that the transaction committed.
			u.setDecision(in.id, &pb.Decision{Holders: in.Shards, Stamp: heading.Stamp})
		}
		if in.upheavals == u.shard.upheavals.Load() { // Its keys have been locked since it read them.
			priors = append(priors, in.priors...)
		}
		for _, item := range in.items {
			if writes(item) {
				effects, headings = append(effects, item), append(headings, heading)
			}
		}
		priors = append(priors, make([]prior, len(effects)-len(priors))...)
	}
	if u.demand(settle.Demand); len(settle.Demand) > 0 {
		u.result.Claim = u.shard.noteFates(u.result)
	}
	w, err := layOut(u.control, effects)
	if err != nil {
		return err
	}
	for i, s := range w.slotOf {
		s.prior = priors[i]
	}
	if err := w.fetch(u.shard.db, math.MaxInt); err != nil {
		return err
	}
	var changes []wire.Item
	for i, effect := range effects {
		s := w.slotOf[i]
		if s.document, s.written = effect.Body, true; u.control.covers(s.declared) {
			headings[len(changes)], changes = headings[i], append(changes, effect)
		}
	}
	u.store(w)
	return u.logChanges(changes, headings)
}

// takeIntents removes those of some intents that the shard still has, and returns them.
func (u *update) takeIntents(ids wire.TxnIDs) []*intent {
	first := len(u.pending.settled)
	for id := range ids.All() {
		if in := u.shard.pending.intents[id]; in != nil && !in.settled {
			in.settled, u.pending.settled = true, append(u.pending.settled, in)
			u.note(u.batch.Delete(intentSpace.txn(id), nil))
		}
	}
	return u.pending.settled[first:]
}

// mustSettle reports whether an intent has to be settled before a fence gives its
// position. A freeze needs the writes. A seal and a closing need the reads too, which replay or the other side may outdate.
func (c *control) mustSettle(in *intent, step side.FenceStep) bool {
	return slices.ContainsFunc(in.items, func(item wire.Item) bool {
		return (writes(item) || step != side.Frozen) && c.covers(c.collections[string(item.Collection)])
	})
}
