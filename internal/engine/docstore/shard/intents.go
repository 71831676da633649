package shard

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// intent is this shard's part of a transaction that spans shards. It
// has been run, and holds its keys and its effects until it is settled.
type intent struct {
	id wire.TxnID
	*pb.Intent
	items []wire.Item
	// settled is set by the command that settles it.
	settled bool

	// The rest is this replica's own. It decides who waits and who asks, and no outcome.
	// priors has what was stored under each effect's key, after so many upheavals. A restart loses it.
	priors         []prior
	upheavals      uint64
	since          time.Time
	wanted, urgent atomic.Bool
	// settling is closed once a command that settles it is on its way, and gone once that has been applied.
	settling, gone chan struct{}
	settlingOnce   sync.Once
	// committed says that this replica has been told so. Word of an abort proves nothing
	// to a replica that is behind, since a commit that has been forgotten looks the same.
	committed atomic.Bool
}

func newIntent(id wire.TxnID, stored *pb.Intent) (*intent, error) {
	items, err := wire.Items(stored.Items).Decode(nil)
	return &intent{id: id, Intent: stored, items: items, since: time.Now(), settling: make(chan struct{}), gone: make(chan struct{})}, err
}

func (in *intent) beginSettling() { in.settlingOnce.Do(func() { close(in.settling) }) }

// lock is an intent's hold on a key. The zero lock is none.
type lock struct {
	*intent
	written bool
	// document is what the intent leaves under the key, if it is written.
	document []byte
	// visible says that the intent was known to have committed when the lock was looked up.
	visible bool
}

// decision is the fate of a transaction that this shard decides. It has
// committed if it has Holders, and is otherwise aborted.
type decision struct {
	*pb.Decision
	since time.Time
}

// pending is the stored intents and decisions, in memory. Only the holder of
// Shard.mu changes it, and so reads it without mu. A lock is in it from before
// its command shows in Pebble until after the command that settles it does.
type pending struct {
	mu        sync.RWMutex
	intents   map[wire.TxnID]*intent
	locks     map[string]lock // by stored key
	decisions map[wire.TxnID]decision

	// wanted has the intents that a call has waited for, and some that are gone. Any goroutine may change it.
	wanted sync.Map // of wire.TxnID to nothing
}

// readPending returns the stored key and value of each intent and decision. It is never nil.
func readPending(r pebble.Reader) (record.Pack, error) {
	stored := record.Pack{}
	take := func(key, value []byte) bool {
		stored = stored.Append(key).Append(value)
		return true
	}
	_, intentsErr := intentSpace.all().walk(r, true, take)
	_, decisionsErr := decisionSpace.all().walk(r, true, take)
	return stored, errors.Join(intentsErr, decisionsErr)
}

// reset replaces everything by what readPending has returned.
func (p *pending) reset(stored record.Pack) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.intents, p.locks, p.decisions = map[wire.TxnID]*intent{}, map[string]lock{}, map[wire.TxnID]decision{}
	for len(stored) > 0 && err == nil {
		var key, value []byte
		if key, value, stored, err = stored.NextPair(); err == nil {
			err = p.addStored(key, value)
		}
	}
	return err
}

func (p *pending) addStored(key, value []byte) error {
	id := wire.TxnID(key[1:])
	if space(key[0]) == decisionSpace {
		p.decisions[id] = decision{new(pb.Decision), time.Now()}
		return proto.Unmarshal(value, p.decisions[id].Decision)
	}
	stored := new(pb.Intent)
	if err := proto.Unmarshal(value, stored); err != nil {
		return err
	}
	in, err := newIntent(id, stored)
	p.add(in)
	return err
}

func (p *pending) reload(r pebble.Reader) error {
	stored, err := readPending(r)
	return errors.Join(err, p.reset(stored))
}

func (p *pending) add(in *intent) {
	p.intents[in.id] = in
	var key []byte
	for _, item := range in.items {
		key = appendKey(key[:0], documentSpace, item.Collection, item.Key)
		p.locks[string(key)] = lock{intent: in, written: writes(item), document: item.Body}
	}
}

func (p *pending) remove(in *intent) {
	delete(p.intents, in.id)
	var key []byte
	for _, item := range in.items {
		key = appendKey(key[:0], documentSpace, item.Collection, item.Key)
		delete(p.locks, string(key))
	}
	in.beginSettling()
	close(in.gone)
}

// pendingChanges is what one command does to pending.
type pendingChanges struct {
	intended, settled []*intent
	// decided has nil for a decision that is forgotten.
	decided map[wire.TxnID]*pb.Decision
}

func (p *pending) beforeCommit(c *pendingChanges) {
	if len(c.intended) == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, in := range c.intended {
		p.add(in)
	}
}

func (p *pending) afterCommit(c *pendingChanges) {
	if len(c.settled)+len(c.decided) == 0 {
		return
	}
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, in := range c.settled {
		p.remove(in)
	}
	for _, in := range c.intended { // A mend may have replaced an intent by one with the same id or keys.
		p.add(in)
	}
	for id, d := range c.decided {
		if d == nil {
			delete(p.decisions, id)
		} else {
			p.decisions[id] = decision{d, now}
		}
	}
}

// among returns the locks on some items' keys. The caller holds mu for reading.
func (p *pending) among(items wire.Items) (found map[string]lock) {
	if len(p.locks) == 0 {
		return nil
	}
	var key []byte
	for item := range items.All() {
		key = appendKey(key[:0], documentSpace, item.Collection, item.Key)
		if l := p.locks[string(key)]; l.intent != nil {
			if found == nil {
				found = map[string]lock{}
			}
			l.visible = l.committed.Load()
			found[string(key)] = l
		}
	}
	return found
}

// BeginSettling lets the calls that wait for some intents go into the log. A commit that comes with
// a demand is only proposed: an abort may be ahead of it, so no read may take its effects yet.
func (s *Shard) BeginSettling(settle *pb.Settle) {
	s.pending.mu.RLock()
	defer s.pending.mu.RUnlock()
	for committed, ids := range map[bool]wire.TxnIDs{true: settle.Commit, false: settle.Abort} {
		for id := range ids.All() {
			if in := s.pending.intents[id]; in != nil {
				in.committed.CompareAndSwap(false, committed && len(settle.Demand) == 0)
				in.beginSettling()
			}
		}
	}
}

// WantedIntents returns the intents that calls have waited for, and that have reached
// an age, or another if one of the calls was urgent. They are by the shard that decides them.
func (s *Shard) WantedIntents(age, urgentAge time.Duration) (byDecider map[int]wire.TxnIDs) {
	byDecider = map[int]wire.TxnIDs{}
	s.pending.mu.RLock()
	defer s.pending.mu.RUnlock()
	for id := range s.pending.wanted.Range {
		if in := s.pending.intents[id.(wire.TxnID)]; in == nil {
			s.pending.wanted.Delete(id)
		} else if waited := time.Since(in.since); waited > age || waited > urgentAge && in.urgent.Load() && !in.committed.Load() {
			byDecider[int(in.Decider)] = byDecider[int(in.Decider)].Append(in.id)
		}
	}
	return byDecider
}

// HasIntents reports whether any transaction awaits its decision here.
func (s *Shard) HasIntents() bool {
	s.pending.mu.RLock()
	defer s.pending.mu.RUnlock()
	return len(s.pending.intents) > 0
}

// OldIntents is WantedIntents for all that have reached an age.
func (s *Shard) OldIntents(age time.Duration) map[int]wire.TxnIDs {
	before := time.Now().Add(-age)
	return s.pending.intentsWhere(func(in *intent) bool { return in.since.Before(before) })
}

// Unsettled returns the intents that a fence's position must come after, by the shard that decides them.
func (s *Shard) Unsettled(step side.FenceStep) map[int]wire.TxnIDs {
	c := s.control.Load()
	return s.pending.intentsWhere(func(in *intent) bool { return c != nil && c.mustSettle(in, step) })
}

func (p *pending) intentsWhere(chosen func(*intent) bool) (byDecider map[int]wire.TxnIDs) {
	byDecider = map[int]wire.TxnIDs{}
	p.mu.RLock()
	defer p.mu.RUnlock()
	for id, in := range p.intents {
		if chosen(in) {
			byDecider[int(in.Decider)] = byDecider[int(in.Decider)].Append(id)
		}
	}
	return byDecider
}

// Decisions returns the commits that have been kept for over an age, with their
// holders. It also reports whether any abort is of a transaction from before a time.
func (s *Shard) Decisions(age time.Duration, beforeMicros uint64) (commits map[wire.TxnID][]uint32, oldAborts bool) {
	now := time.Now()
	commits = map[wire.TxnID][]uint32{}
	s.pending.mu.RLock()
	defer s.pending.mu.RUnlock()
	for id, d := range s.pending.decisions {
		if len(d.Holders) == 0 {
			oldAborts = oldAborts || id.Micros() < beforeMicros
		} else if now.Sub(d.since) > age {
			commits[id] = d.Holders
		}
	}
	return commits, oldAborts
}

// ExpiredMicros returns the time before which no transaction that began can commit here.
func (s *Shard) ExpiredMicros() uint64 {
	if c := s.control.Load(); c != nil {
		return c.ExpiredMicros
	}
	return 0
}
