package raftlog

import (
	"context"
	"errors"
	"os"
)

// readRound is one confirmation of the leader's commit index. All who ask
// before it starts share it.
type readRound struct {
	done  chan struct{}
	index uint64
	err   error
}

func (r *readRound) finish(index uint64, err error) {
	r.index, r.err = index, err
	close(r.done)
}

// ReadIndex returns a committed index that is at or after every entry that was
// applied anywhere before the call. It works on any replica that has a leader,
// and rests on no clock.
func (l *Log) ReadIndex(ctx context.Context) (uint64, error) {
	if len(l.peers) == 0 {
		var index uint64
		err := l.await(ctx, func() bool {
			index = l.committed
			return l.leadTerm != 0
		})
		return index, err
	}
	l.mu.Lock()
	if l.leader == NoLeader {
		l.mu.Unlock()
		return 0, l.refusal(NoLeader)
	}
	if l.nextRead == nil {
		l.nextRead = &readRound{done: make(chan struct{})}
		l.wake.Raise()
	}
	round := l.nextRead
	l.mu.Unlock()
	select {
	case <-round.done:
		return round.index, round.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// WaitApplied returns once this replica has applied an index.
func (l *Log) WaitApplied(ctx context.Context, index uint64) error {
	return l.await(ctx, func() bool { return l.applied >= index })
}

// WaitNews waits until the replica has applied more than an earlier Status says, or has won or lost the lead.
func (l *Log) WaitNews(ctx context.Context, since Status) error {
	return l.await(ctx, func() bool { return l.applied > since.Applied || (l.leadTerm != 0) != since.Leading })
}

// Barrier is ReadIndex and then WaitApplied. A read of the engine that follows
// it is linearizable.
func (l *Log) Barrier(ctx context.Context) (uint64, error) {
	index, err := l.ReadIndex(ctx)
	if err != nil {
		return 0, err
	}
	return index, l.WaitApplied(ctx, index)
}

// Read returns entries that this replica has applied, from after+1 on. It
// waits for the first, and adds more up to about maxBytes. It fails with
// ErrTrimmed if the first is gone.
func (l *Log) Read(ctx context.Context, after uint64, maxBytes int) ([]Entry, error) {
	var last uint64
	err := l.await(ctx, func() bool {
		last = min(l.applied, l.committed)
		return last > after
	})
	if err != nil {
		return nil, err
	}
	entries, err := l.store.Read(after+1, last, maxBytes)
	if errors.Is(err, os.ErrClosed) {
		return nil, l.refusal(NoLeader)
	}
	return entries, err
}

// Trim lets this replica drop the entries up to and including upTo, which the
// engine must have made durable. It returns at once. Whole segments go soon
// after, unless a follower needs them: see Config.FollowerLagBytes.
func (l *Log) Trim(upTo uint64) { l.trimTo.Store(upTo) }

// BytesAfter returns the room that this replica's entries after an index take on disk.
func (l *Log) BytesAfter(index uint64) int64 { return l.store.BytesAfter(index) }
