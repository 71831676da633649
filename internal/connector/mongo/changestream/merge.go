package changestream

import (
	"bytes"
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

const (
	// mergedEvents is the most events in one merged reply.
	mergedEvents = 8 * ReplyEvents
	// mergedWindows is about how many windows all the shards' readers have between them.
	mergedWindows = 24
)

// Merge reads each shard's events apart, and gives them in the order of their resume
// tokens. That is the order of a router's own stream, which merges on one thread of the
// router and asks each shard only when it has used up that shard's last reply.
type Merge struct {
	roll   roll
	shards []*shardEvents
	passed uint64
	// fixed is Query.FirstShards.
	fixed bool
}

// shardEvents is one shard's reader, and what is left of its last reply.
type shardEvents struct {
	name   string
	reader *Reader
	Reply
}

// next returns a cluster time before which the shard has nothing more to give.
func (s *shardEvents) next() uint64 {
	if len(s.Events) > 0 {
		return s.Events[0].Commit
	}
	return s.Passed
}

// OpenMerge starts to read every shard at a cluster time. It needs to find in config.shards,
// and a router that can pass a stream through to one shard, which MongoDB does not document.
func OpenMerge(ctx context.Context, q Query, start uint64) (*Merge, error) {
	config := q.DB.Client().Database("config")
	first := list(ctx, config, start)
	if first.err != nil {
		return nil, first.err
	}
	names := first.names
	m := &Merge{roll: roll{config: config, routed: q.RoutedShards, known: first}, passed: start, fixed: q.FirstShards}
	if err := requireNoneTakenAlong(ctx, q, config, first, start); err != nil {
		return nil, err
	}
	for _, name := range names {
		m.shards = append(m.shards, &shardEvents{name: name})
	}
	width := min(max(mergedWindows/len(names), 1), MaxWindows/2)
	err := call.InParallel(ctx, m.shards, func(ctx context.Context, s *shardEvents) (err error) {
		s.reader, err = open(ctx, q, s.name, start, width)
		return err
	})
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Next returns the events that no shard can come before, once there are some or time has passed.
func (m *Merge) Next(ctx context.Context) Reply {
	for {
		r, slowest := m.merge(ctx)
		if r.Err == nil && len(r.Events) == 0 && r.Passed <= m.passed {
			if slowest.Reply = slowest.reader.Next(ctx); slowest.Err == nil {
				continue
			}
			r.Err = slowest.Err
		}
		// A shard that has been added may have events in this stretch.
		if r.Err == nil && !m.fixed {
			r.Err = m.roll.requireSame(ctx, r.Passed)
		}
		if r.Err != nil {
			return Reply{Err: r.Err}
		}
		m.passed = max(m.passed, r.Passed)
		return r
	}
}

// merge takes events without waiting. It also returns the shard that it stopped at.
func (m *Merge) merge(ctx context.Context) (r Reply, first *shardEvents) {
	for {
		first = slices.MinFunc(m.shards, compareShards)
		switch r.Passed = first.next(); {
		case len(r.Events) == mergedEvents || r.Bytes >= MaxReplyBytes:
			r.Backlog = true
			return r, first
		case len(first.Events) > 0:
			r.Events, r.Bytes = append(r.Events, first.Events[0]), r.Bytes+first.Events[0].bytes
			first.Events[0], first.Events = Event{}, first.Events[1:]
		case !first.reader.ready():
			return r, first
		default:
			if first.Reply = first.reader.Next(ctx); first.Err != nil {
				return Reply{Err: first.Err}, first
			}
		}
	}
}

// compareShards puts a shard that has no event at hand, and so no token, before one that has.
func compareShards(a, b *shardEvents) int {
	switch x, y := a.next(), b.next(); {
	case x < y:
		return -1
	case x > y:
		return 1
	case len(a.Events) == 0 || len(b.Events) == 0:
		return len(a.Events) - len(b.Events)
	}
	return bytes.Compare(a.Events[0].token, b.Events[0].token)
}

// Close ends every stream.
func (m *Merge) Close() {
	opened := slices.DeleteFunc(m.shards, func(s *shardEvents) bool { return s.reader == nil })
	for _, s := range opened {
		s.reader.change(s.reader.stop)
	}
	for _, s := range opened {
		s.reader.Close()
	}
}
