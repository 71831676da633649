package docstore

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

const releaseInterval = time.Second

// Head returns the position of a shard's last command.
func (s *Side) Head(ctx context.Context, stream int) (side.Position, error) {
	reply, err := ask(ctx, s, stream, pb.ShardClient.Status, &pb.StatusRequest{Migration: s.migration, Settled: true})
	if err != nil {
		return side.Position{}, err
	}
	return side.EndOf(reply.Index), nil
}

// RenewLog takes in the tables that have joined since a backup. A log that passes
// its cap loses its older half and goes on, so it can always be read from its head.
func (s *Side) RenewLog(ctx context.Context, stream int) error {
	declare, err := s.declarations()
	if err != nil {
		return err
	}
	return s.settle(ctx, stream, &pb.Command{Kind: &pb.Command_Reshape{Reshape: declare}})
}

type changeLog struct {
	side    *Side
	request side.LogRequest // After moves on as the log is read
	first   *pb.ChangesReply
	items   []wire.Item

	// seen ties the reader to one life of the shard, whose next may give out the same positions.
	seen atomic.Pointer[pb.Mark]

	stop    context.CancelFunc
	running sync.WaitGroup
	// fenced is raised when the log reaches a fence record.
	fenced chansync.Signal

	mu sync.Mutex
	// No reader needs the log up to releasable. This one has seen nothing in it after newest.
	releasable, newest side.Position
}

// OpenLog opens a shard's change log. Any number of readers may do so.
func (s *Side) OpenLog(ctx context.Context, request side.LogRequest) (side.Log, error) {
	l := &changeLog{side: s, request: request, newest: request.After, fenced: chansync.NewSignal()}
	var err error
	if l.first, err = l.fetch(ctx, false); err != nil {
		return nil, err
	}
	ctx, l.stop = context.WithCancel(context.WithoutCancel(ctx))
	if l.running.Go(func() { l.sendReleases(ctx) }); request.Stamps != nil {
		l.running.Go(func() { l.keepTicking(ctx) })
	}
	return l, nil
}

func (l *changeLog) fetch(ctx context.Context, wait bool) (*pb.ChangesReply, error) {
	request := &pb.ChangesRequest{Migration: l.side.migration, After: wire.PositionMessage(l.request.After), Wait: wait, Seen: l.seen.Load()}
	reply, err := ask(ctx, l.side, l.request.Stream, pb.ShardClient.ReadChanges, request)
	if err == nil {
		l.seen.Store(reply.Reached)
	}
	return reply, err
}

func (l *changeLog) Next(ctx context.Context) (batch side.LogBatch, err error) {
	reply := l.first
	l.first = nil
	for !l.request.After.Before(wire.Position(reply.GetThrough())) {
		if reply, err = l.fetch(ctx, true); err != nil {
			return batch, err
		}
	}
	batch = side.LogBatch{Through: wire.Position(reply.Through), Urgent: reply.Urgent, Horizon: side.Stamp(reply.Horizon)}
	if reply.Urgent {
		l.fenced.Raise()
	}
	room := batchRowBytes
	for _, run := range reply.Runs {
		if room, err = l.decode(run, &batch, room); err != nil {
			return side.LogBatch{}, err
		} else if room < 0 {
			batch.Through, batch.Urgent = batch.Changes[len(batch.Changes)-1].Position, false
			break
		}
	}
	if l.request.After = batch.Through; len(reply.Runs) > 0 || reply.Urgent {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.newest = side.EndOf(batch.Through.Commit)
	}
	return batch, nil
}

// batchRowBytes ends a batch of documents whose rows are far larger than they are.
const batchRowBytes = 64 << 20

// decode returns the room that its rows leave. It stops once that is negative.
func (l *changeLog) decode(run *pb.ChangesReply_Run, batch *side.LogBatch, room int) (_ int, err error) {
	if l.items, err = wire.Items(run.Items).Decode(l.items[:0]); err != nil {
		return 0, err
	}
	rows := newRowReader(len(run.Items))
	var heading wire.Heading
	for i, item := range l.items {
		if next, heads := item.Heading(); heads && l.request.Stamps != nil {
			heading, batch.Horizon = next, max(batch.Horizon, side.Stamp(next.Horizon))
		}
		t := l.side.byCollection[string(item.Collection)]
		if t == nil {
			continue
		}
		position := side.Position{Commit: run.First.GetCommit(), Index: run.First.GetIndex() + uint32(i)}
		if !l.request.After.Before(position) {
			continue
		}
		entry := rows.entry(t, item.Key, item.Body)
		change := side.Change{Kind: side.Put, Table: t.Table, Key: item.Key, Row: entry.Row, Position: position, Problem: entry.Problem}
		if change.Order, change.Txn = side.Stamp(heading.Stamp), heading.Txn; entry.Problem != "" {
			change.Kind, change.Stored = side.Unfit, mapping.DocumentJSON(item.Body)
		} else if entry.Row == nil {
			change.Kind = side.Delete
		}
		batch.Changes = append(batch.Changes, change)
		if room -= len(entry.Row); room < 0 {
			break
		}
	}
	return room, nil
}

func (l *changeLog) Release(p side.Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.releasable = side.Later(l.releasable, p)
}

// sendReleases is silent while there is nothing to remove, since a release is
// itself a command, and moves the log on.
func (l *changeLog) sendReleases(ctx context.Context) {
	var released side.Position
	for retry.Sleep(ctx, releaseInterval) == nil {
		l.mu.Lock()
		through := side.Earlier(l.releasable, l.newest)
		l.mu.Unlock()
		if !released.Before(through) {
			continue
		}
		err := l.release(ctx, through)
		if err == nil {
			released = through
		} else if ctx.Err() == nil {
			slog.Debug("releasing the document store's log", "error", err)
		}
	}
}

func (l *changeLog) release(ctx context.Context, through side.Position) error {
	return l.side.settle(ctx, l.request.Stream, &pb.Command{Seen: l.seen.Load(), Kind: &pb.Command_Release{Release: wire.PositionMessage(through)}})
}

func (l *changeLog) Close() {
	l.stop()
	l.running.Wait()
}

// DropLog releases a shard's change log up to its head.
func (s *Side) DropLog(ctx context.Context, stream int) error {
	head, err := s.Head(ctx, stream)
	if err != nil {
		return err
	}
	return s.settle(ctx, stream, &pb.Command{Kind: &pb.Command_Release{Release: wire.PositionMessage(head)}})
}
