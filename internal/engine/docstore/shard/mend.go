package shard

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/core/record"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

// Mending holds up this replica's commands for one step of this size at a time.
const mendStepBytes = 1 << 20

func isWhole(span *pb.Span) bool { return len(span.GetFrom()) == 0 && len(span.GetTo()) == 0 }

// Accept brands each damaged or vanished document of a span, and makes a whole collection's sum agree with what it now holds.
func (s *Shard) Accept(span *pb.Span) error {
	_, err := read(s, func(v view) (any, error) {
		kept, err := readTally(v, span.Collection)
		if err != nil {
			return nil, err
		}
		if isWhole(span) {
			if err := s.keepGap(v, span.Collection); err != nil {
				return nil, err
			}
		}
		var counted tally
		brand := v.control.brand()
		_, walkErr := documentSpace.span(span).holdings(v, true, func(key []byte, f found) bool {
			sum, sound := f.check(key)
			if !f.vanished {
				counted.add(sum, f.document)
			}
			if !sound || f.vanished {
				err = s.commitLocally(func(u *update) error { return u.reseal(span.Collection, key, brand) })
			}
			return err == nil
		})
		if err = errors.Join(err, walkErr); err != nil {
			return nil, err
		}
		err = s.commitLocally(func(u *update) error {
			u.clear(damageSpace.span(span))
			// Writes since the view have kept the difference between the two tallies as it was.
			if t := u.tally(span.Collection); isWhole(span) && t.Gate.Generation == kept.Gate.Generation {
				t.Documents += counted.Documents - kept.Documents
				t.Bytes += counted.Bytes - kept.Bytes
				t.Sum += counted.Sum - kept.Sum
			}
			return nil
		})
		return nil, errors.Join(err, s.db.Flush())
	})
	return err
}

// Source is how a replica reaches the one that it copies from.
type Source struct {
	Replica int
	// Propose has the leader log a command.
	Propose    func(context.Context, *pb.Command) error
	ReadPinned func(context.Context, *pb.PinnedRequest) (*pb.PinnedReply, error)
}

// CopyStep replaces the first part of a span by what another replica holds, and
// returns the key to go on from, or nil. The two must be at the same command, so
// it logs a Pin: the other takes a snapshot there, and this one waits there.
// The step that ends a whole collection takes the other's tally too, and that
// which ends any span takes its sums, intents and decisions.
func (s *Shard) CopyStep(ctx context.Context, source Source, span *pb.Span, from []byte) (next []byte, err error) {
	var reply *pb.PinnedReply
	err = s.atPin(ctx, source, func(id uint64) (err error) {
		step := &pb.Span{Collection: span.Collection, From: from, To: span.To}
		if reply, err = source.ReadPinned(ctx, &pb.PinnedRequest{Id: id, Span: step}); err != nil {
			return err
		}
		return s.replace(step, reply, isWhole(span))
	})
	if err != nil {
		return nil, err
	} else if len(reply.Next) > 0 {
		return reply.Next, nil
	}
	return nil, s.changeLocally(func(*update) error { return nil })
}

// Differing returns the collections whose sums another replica did not share at one command.
func (s *Shard) Differing(ctx context.Context, source Source) (collections []string, _ error) {
	var own map[string]uint64
	request := new(pb.PinnedRequest)
	err := s.atPin(ctx, source, func(id uint64) (err error) {
		request.Id = id
		own, err = keptSums(s.db, s.control.Load())
		return err
	})
	if err != nil {
		return nil, err
	}
	reply, err := source.ReadPinned(ctx, request)
	for name, sum := range reply.GetSums() {
		if own[name] != sum {
			collections = append(collections, name)
		}
	}
	return collections, err
}

// atPin logs a Pin, and calls do under mu as it is applied.
func (s *Shard) atPin(ctx context.Context, source Source, do func(id uint64) error) error {
	id, done := rand.Uint64(), make(chan error, 1)
	s.pinned.Store(id, func() { done <- do(id) })
	defer s.pinned.Delete(id)
	pin := &pb.Command_Pin{Pin: &pb.Pin{Id: id, Replica: uint32(source.Replica)}}
	if err := source.Propose(ctx, &pb.Command{Kind: pin}); err != nil {
		return err
	}
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Shard) pin(pin *pb.Pin) {
	if int(pin.Replica) == s.place.Replica {
		s.held.hold(pin.Id, s.db.NewSnapshot())
	}
	if copyStep, found := s.pinned.LoadAndDelete(pin.Id); found {
		copyStep.(func())()
	}
}

// replace takes another replica's values. The caller holds mu.
func (s *Shard) replace(step *pb.Span, reply *pb.PinnedReply, whole bool) error {
	if len(reply.Next) > 0 {
		step.To = reply.Next
	}
	if err := s.dissolveAll(documentSpace.span(step)); err != nil {
		return err
	}
	u := s.newUpdate(s.progress.Applied, 0)
	u.taintChanges()
	u.clear(documentSpace.span(step))
	u.clear(rollSpace.span(step))
	u.clear(damageSpace.span(step))
	t := u.tally(step.Collection)
	if !whole {
		// The rest of the collection keeps its say in whether the sum is right.
		_, err := documentSpace.span(step).walk(s.db, true, func(_, value []byte) bool {
			t.Sum -= foundIn(value).sum
			return true
		})
		u.note(err)
	}
	for rest := record.Pack(reply.Entries); len(rest) > 0 && u.err == nil; {
		var key, value []byte
		key, value, rest, u.err = rest.NextPair()
		key = documentSpace.key(step.Collection, key)
		u.set(key, value)
		u.enrol(key)
		if !whole {
			t.Sum += foundIn(value).sum
		}
	}
	if whole && len(reply.Next) == 0 {
		t.Documents, t.Bytes, t.Sum = reply.Size.GetDocuments(), reply.Size.GetBytes(), reply.Sum
		g, err := decodeGap(reply.Gap)
		u.note(err)
		u.setGap(step.Collection, g)
	}
	// The damage may have changed what commands did to other documents, under good checksums.
	// With the other replica's sums, the next scrub finds each collection where it has.
	for name, sum := range reply.Sums {
		if t := u.tally(name); t.Sum != sum {
			t.Sum = sum
			u.set(adoptedSpace.key(name, nil), binary.BigEndian.AppendUint64(nil, s.progress.Applied))
		}
	}
	if reply.Pending != nil {
		u.note(u.takePending(reply.Pending))
	}
	return u.commit()
}

// takePending takes another replica's intents and decisions. The damage may have
// had this one refuse a part that its peers took, or take one that they refused.
func (u *update) takePending(stored record.Pack) error {
	own, theirs := &u.shard.pending, new(pending)
	if err := theirs.reset(stored); err != nil {
		return err
	}
	for id, in := range own.intents {
		if other := theirs.intents[id]; other != nil && proto.Equal(in.Intent, other.Intent) {
			delete(theirs.intents, id)
		} else {
			u.takeIntents(id[:])
		}
	}
	for id, in := range theirs.intents {
		u.setMessage(intentSpace.txn(id), in.Intent)
		u.pending.intended = append(u.pending.intended, in)
	}
	for _, p := range [...]*pending{own, theirs} {
		for id := range p.decisions {
			if d := theirs.decisions[id].Decision; !proto.Equal(d, own.decisions[id].Decision) {
				u.setDecision(id, d)
			}
		}
	}
	return nil
}

// endAdoption is for a collection whose sum a scrub of a snapshot has found right.
func (s *Shard) endAdoption(scrubbed pebble.Reader, collection string) error {
	key := adoptedSpace.key(collection, nil)
	then, err := get(scrubbed, key)
	if then == nil {
		return err
	}
	return s.commitLocally(func(u *update) error {
		now, err := get(s.db, key)
		if err != nil || !bytes.Equal(now, then) {
			return err
		}
		return u.batch.Delete(key, nil)
	})
}

// ReadPinned waits for a Pin to be applied here, and reads a span as it was then.
func (s *Shard) ReadPinned(ctx context.Context, request *pb.PinnedRequest) (*pb.PinnedReply, error) {
	for {
		advanced := *s.advanced.Load()
		reply, err := read(s, func(v view) (*pb.PinnedReply, error) { return s.readHeld(v.control, request) })
		if reply != nil || err != nil {
			return reply, err
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *Shard) readHeld(c *control, request *pb.PinnedRequest) (*pb.PinnedReply, error) {
	snapshot := s.held.take(request.Id)
	if snapshot == nil {
		return nil, nil
	}
	defer snapshot.Close()
	name := request.Span.GetCollection()
	t, err := readTally(snapshot, name)
	var entries record.Pack
	next, walkErr := documentSpace.span(request.Span).holdings(snapshot, true, func(key []byte, f found) bool {
		if len(entries) >= mendStepBytes {
			return false
		}
		entries = entries.Append(ownKey(name, key)).Append(f.appendValue(nil, key))
		return true
	})
	reply := &pb.PinnedReply{
		Entries: entries, Next: bytes.Clone(ownKey(name, next)),
		Sum: t.Sum, Size: &pb.Size{Documents: t.Documents, Bytes: t.Bytes},
	}
	var gapErr error
	reply.Gap, gapErr = get(snapshot, gapSpace.key(name, nil))
	if err = errors.Join(err, walkErr, gapErr); err == nil && next == nil {
		if reply.Sums, err = keptSums(snapshot, c); err == nil {
			reply.Pending, err = readPending(snapshot)
		}
	}
	return reply, err
}

// keptSums returns the sum of each declared collection.
func keptSums(r pebble.Reader, c *control) (map[string]uint64, error) {
	sums := make(map[string]uint64, len(c.collections))
	for name := range c.collections {
		t, err := readTally(r, name)
		if err != nil {
			return nil, err
		}
		sums[name] = t.Sum
	}
	return sums, nil
}
