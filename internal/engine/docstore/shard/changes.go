package shard

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// MaxRetainedBytes caps a shard's change log. Past it, the older half goes,
// whether or not it has been released.
const MaxRetainedBytes = 64 << 30

const (
	runBytes        = 256 << 10
	runHeaderBytes  = 12
	changesPerReply = 2 << 20 // bytes
	maxChangesWait  = 500 * time.Millisecond
	gatherPerShard  = 500 * time.Microsecond
	maxGather       = 20 * time.Millisecond
	// A reply of gatheredBytes is worth its call.
	gatheredBytes = 64 << 10
)

// changeLog is the extent of the change log. It holds the effects of the
// application's and of tampering commands, and nothing of replay or loads.
type changeLog struct {
	// The log holds every change of the commits after Start. Last is the newest that has one.
	Start, Last uint64
	// Middle is the commit at which the log passed half its cap, if it has.
	Middle uint64
	// The bytes ever written to the log, and ever removed from it.
	WrittenBytes, RemovedBytes uint64
}

func (l changeLog) retainedBytes() uint64 { return l.WrittenBytes - l.RemovedBytes }

// logRun stores this command's changes from index first to last.
func (u *update) logRun(first, last int, items wire.Items) {
	log := &u.progress.Changes
	log.Last = u.progress.Applied
	log.WrittenBytes += uint64(runHeaderBytes + len(items))
	key := changeKey(side.Position{Commit: log.Last, Index: uint32(last)})
	op := u.batch.SetDeferred(len(key), runHeaderBytes+len(items))
	copy(op.Key, key)
	binary.BigEndian.PutUint64(op.Value, log.WrittenBytes)
	binary.BigEndian.PutUint32(op.Value[8:], uint32(first))
	copy(op.Value[runHeaderBytes:], items)
	u.note(op.Finish())
}

// packedBytes is about the room that some items take in a wire.Items.
func packedBytes(items []wire.Item) (size int) {
	const framingBytes = 8
	for _, item := range items {
		size += len(item.Collection) + len(item.Key) + len(item.Body) + framingBytes
	}
	return size
}

// raiseHorizon comes after a command's work.
func (u *update) raiseHorizon() {
	horizon := u.progress.Clock
	if len(u.pending.intended) > 0 {
		horizon--
	}
	for _, in := range u.shard.pending.intents {
		if !in.settled {
			horizon = min(horizon, max(in.Stamp, 1)-1)
		}
	}
	u.progress.Horizon = max(u.progress.Horizon, horizon)
}

// logChanges is given each change's stamp and transaction in a heading.
func (u *update) logChanges(changes []wire.Item, headings []wire.Heading) error {
	log := &u.progress.Changes
	if log.Middle <= log.Start && log.retainedBytes() > u.shard.maxRetainedBytes/2 {
		log.Middle = log.Last
	}
	if log.retainedBytes() > u.shard.maxRetainedBytes {
		if err := u.release(side.EndOf(log.Middle)); err != nil {
			return err
		}
	}
	run, first, next := make(wire.Items, 0, min(packedBytes(changes), runBytes+runBytes/4)), 0, 0
	for i, change := range changes {
		if heading := headings[i]; u.stamped && (len(run) == 0 || heading != headings[i-1]) {
			heading.Horizon = u.progress.Horizon
			run, next = run.Append(heading.Item()), next+1
		}
		if run, next = run.Append(change), next+1; len(run) >= runBytes || i == len(changes)-1 {
			u.logRun(first, next-1, run)
			run, first = run[:0], next
		}
	}
	return nil
}

// release removes the whole commits up to a position.
func (u *update) release(through side.Position) error {
	if through != side.EndOf(through.Commit) {
		through = side.Position{Commit: through.Commit}
	}
	released := bounds{changeSpace.first(), changeKey(through)}
	it, err := released.iterate(u.shard.db)
	if err != nil {
		return err
	}
	if it.Last() && len(it.Value()) >= runHeaderBytes {
		u.progress.Changes.Start = binary.BigEndian.Uint64(it.Key()[1:])
		u.progress.Changes.RemovedBytes = binary.BigEndian.Uint64(it.Value())
		u.note(u.batch.DeleteRange(released.lower, released.upper, nil))
	}
	return it.Close()
}

// taintChanges is for a replica that finds itself damaged.
func (u *update) taintChanges() {
	u.set(taintSpace.first(), binary.BigEndian.AppendUint64(nil, u.progress.Applied))
}

// TaintedAfter reports whether the changes after a position may include what this replica made of damage.
func (s *Shard) TaintedAfter(after side.Position) (bool, error) {
	return read(s, func(v view) (bool, error) {
		var through uint64
		err := getStruct(v, taintSpace.first(), &through)
		return through > 0 && after.Before(side.EndOf(through)), err
	})
}

// ReadChanges returns the next part of the change log.
func (s *Shard) ReadChanges(ctx context.Context, request *pb.ChangesRequest) (*pb.ChangesReply, error) {
	after := wire.Position(request.After)
	next := func(v view) (*pb.ChangesReply, error) { return v.changesAfter(request.Migration, after) }
	advanced, control, gathered := *s.advanced.Load(), s.control.Load(), time.Now().Add(s.gatherFor)
	reply, err := read(s, next)
	if err != nil || !request.Wait || reply.Urgent {
		return reply, err
	}
	if !after.Before(wire.Position(reply.Through)) {
		select {
		case <-advanced:
		case <-time.After(maxChangesWait):
		case <-ctx.Done():
		}
	} else if s.gatherFor == 0 || proto.Size(reply) >= gatheredBytes {
		return reply, nil
	}
	s.gather(ctx, gathered, control)
	return read(s, next)
}

// gatherTime is the least time that a reader which is up with the log spends on
// a call. Its lanes wait longer between their batches, so without this it would make a call for each write in vain.
func gatherTime(shards int) time.Duration {
	return min(time.Duration(shards)*gatherPerShard, maxGather).Truncate(time.Millisecond)
}

// gather lets changes add up until a time, or until the control state, which has the fence, is another.
func (s *Shard) gather(ctx context.Context, until time.Time, known *control) {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	for advanced := *s.advanced.Load(); ctx.Err() == nil && s.control.Load() == known; advanced = *s.advanced.Load() {
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}

func (v view) changesAfter(migration string, after side.Position) (*pb.ChangesReply, error) {
	through, log := side.EndOf(v.progress.Applied), v.progress.Changes
	switch {
	case !v.control.in(migration):
		return nil, side.ErrNotPrepared
	case after.Before(side.EndOf(log.Start)):
		return nil, side.ErrHistoryLost
	case through.Before(after):
		return nil, side.ErrAhead
	case !after.Before(side.EndOf(log.Last)):
		return &pb.ChangesReply{Through: wire.PositionMessage(through), Horizon: v.progress.Horizon}, nil
	}
	reply := &pb.ChangesReply{Horizon: v.progress.Horizon}
	var last side.Position
	var size int
	var err error
	unread := bounds{successor(changeKey(after)), changeSpace.all().upper}
	stoppedAt, walkErr := unread.walk(v, true, func(key, value []byte) bool {
		if len(value) < runHeaderBytes {
			err = errors.New("the change log is damaged")
		}
		if err != nil || size >= changesPerReply {
			return false
		}
		last = side.Position{Commit: binary.BigEndian.Uint64(key[1:]), Index: binary.BigEndian.Uint32(key[9:])}
		if size += len(value); len(value) == runHeaderBytes {
			reply.Urgent, last = true, side.EndOf(last.Commit)
			return true
		}
		reply.Runs = append(reply.Runs, &pb.ChangesReply_Run{
			First: &pb.Position{Commit: last.Commit, Index: binary.BigEndian.Uint32(value[8:])},
			Items: bytes.Clone(value[runHeaderBytes:]),
		})
		return true
	})
	if stoppedAt != nil {
		through, reply.Horizon = last, 0
	}
	reply.Through = wire.PositionMessage(through)
	return reply, errors.Join(err, walkErr)
}
