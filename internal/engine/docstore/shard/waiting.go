package shard

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// IntentPatience is the age up to which an intent is waited for. By then its decision
// has been demanded, so the decider must be down or out of reach.
const IntentPatience = 750 * time.Millisecond

// AwaitWritable waits a while for the intents that now hold a command's keys, but for those that
// skip picks. It need not wait for the command that settles them, since a write follows that in the log.
// It returns the intents that it gave up on.
func (s *Shard) AwaitWritable(ctx context.Context, execute *pb.Execute, skip func(wire.TxnID) bool) (overdue []*pb.Part) {
	return s.await(ctx, execute, func(l lock) bool { return len(l.Shards) == 0 || !skip(l.id) })
}

// AwaitReadable is AwaitWritable for a Read with a horizon, which takes the effects of an intent that is being settled.
func (s *Shard) AwaitReadable(ctx context.Context, execute *pb.Execute, horizon uint64) (overdue []*pb.Part) {
	several := false
	for item := range wire.Items(execute.Items).All() {
		several = several || item.Joined
	}
	return s.await(ctx, execute, func(l lock) bool { return l.written && (several || l.Index <= horizon) })
}

func (s *Shard) await(ctx context.Context, execute *pb.Execute, inTheWay func(lock) bool) (overdue []*pb.Part) {
	s.pending.mu.RLock()
	locks := s.pending.among(execute.Items)
	s.pending.mu.RUnlock()
	intents := map[*intent]bool{}
	for _, l := range locks {
		if !intents[l.intent] && inTheWay(l) {
			intents[l.intent] = true
			s.pending.want(l.intent, execute)
		}
	}
	for in := range intents {
		select {
		case <-in.settling:
		case <-time.After(IntentPatience - time.Since(in.since)):
			overdue = append(overdue, &pb.Part{Id: in.id[:], Decider: in.Decider})
		case <-ctx.Done():
		}
	}
	return overdue
}

// AwaitSettled waits a while until the intents that the shard now has are gone.
func (s *Shard) AwaitSettled(ctx context.Context) {
	s.pending.mu.RLock()
	intents := slices.Collect(maps.Values(s.pending.intents))
	s.pending.mu.RUnlock()
	for _, in := range intents {
		select {
		case <-in.gone:
		case <-time.After(IntentPatience - time.Since(in.since)):
		case <-ctx.Done():
		}
	}
}

// oldestIntent returns the command that made the oldest intent, or 0 if there is none.
func (p *pending) oldestIntent() (index uint64) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, in := range p.intents {
		if index == 0 || in.Index < index {
			index = in.Index
		}
	}
	return index
}

// Want notes that a command waits for an intent, if the shard has that.
func (s *Shard) Want(id wire.TxnID, by *pb.Execute) {
	s.pending.mu.RLock()
	defer s.pending.mu.RUnlock()
	if in := s.pending.intents[id]; in != nil {
		s.pending.want(in, by)
	}
}

// want makes an intent urgent for a sequencer. Of two sequencers' groups only the older is in a hurry, so that one gets through.
func (p *pending) want(in *intent, by *pb.Execute) {
	if !in.wanted.Swap(true) {
		p.wanted.Store(in.id, nil)
	}
	older := func(part *pb.Part) bool { return bytes.Compare(part.Id, in.id[:]) < 0 }
	if by.Urgent && (len(in.Shards) == 0 || slices.ContainsFunc(by.Parts, older)) {
		in.urgent.Store(true)
	}
}
