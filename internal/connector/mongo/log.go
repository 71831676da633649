package mongo

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"

	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
)

const (
	logBatchBytes = 4 << 20
	// nudgeInterval is the longest that an idle shard may hold back the others' events.
	nudgeInterval = 100 * time.Millisecond
)

// changeLog reads the database's change stream. A change's position is its
// cluster time and its number among the changes of that time, so the stream is
// always opened at the start of a cluster time.
type changeLog struct {
	side    *Side
	request side.LogRequest
	feed    *feed

	// last is the position of the last change read, and through the last Through.
	last, through side.Position
	// unread is what the last batch left of a reply.
	unread reply
	spans  spans
	rows   arena
}

// OpenLog opens the change stream of Config.Tables.
func (s *Side) OpenLog(ctx context.Context, request side.LogRequest) (side.Log, error) {
	now, err := s.clock.now(ctx)
	if err != nil {
		return nil, err
	}
	if request.After.Commit > now {
		return nil, side.ErrAhead
	}
	start := request.After.Commit
	if request.After.Index == math.MaxUint32 || start == 0 {
		start++
	}
	db := s.client.Database(s.db.Name(), options.Database().SetReadConcern(readconcern.Majority()))
	width := maxWindows
	if s.sharded() {
		// A router already reads its shards at once, and takes over a second to start each stream.
		width = 1
	}
	f, err := openFeed(ctx, db, s.logPipeline(request.Shards > 1), start, width)
	if err != nil {
		return nil, err
	}
	if s.sharded() {
		f.readers.Go(func() { s.nudge(f.ctx) })
	}
	return &changeLog{side: s, request: request, feed: f, through: request.After, spans: spans{}}, nil
}

func (s *Side) nudge(ctx context.Context) {
	for retry.Sleep(ctx, nudgeInterval) == nil {
		_ = s.advanceOplogs(ctx) // the stream's own reads report an outage
	}
}

func (s *Side) logPipeline(withSessions bool) bson.A {
	names := slices.AppendSeq([]string{s.control.Name()}, maps.Keys(s.tables))
	// The name is computed so that its test stays where it is. The server would
	// move it to the oplog scan, where it costs time for each table.
	wanted := doc("operationType", 1, "collection", doc("$ifNull", bson.A{"$ns.coll", ""}), "to", 1, "documentKey._id", 1, "fullDocument", 1)
	if withSessions {
		wanted = append(wanted, doc("lsid.id", 1, "txnNumber", 1)...)
	}
	return bson.A{
		doc("$match", doc("lsid.id", doc("$not", s.sessionsUpTo(forMigration)))),
		doc("$project", wanted),
		doc("$match", doc("$or", bson.A{doc("collection", doc("$in", names)), doc("operationType", "rename")})),
		doc("$changeStreamSplitLargeEvent", doc()),
	}
}

// RenewLog turns post-images back on, in case they are what was lost.
func (s *Side) RenewLog(ctx context.Context, _ int) error {
	v, err := s.view(ctx)
	if err != nil || v.ExactFrom == 0 || v.in(s.config.Migration) != nil {
		return err
	}
	return s.setImages(ctx, true)
}

// DropLog does nothing: the oplog's size decides what is kept.
func (s *Side) DropLog(context.Context, int) error { return nil }

// Release does nothing: the oplog's size decides what is kept.
func (l *changeLog) Release(side.Position) {}

func (l *changeLog) Close() { l.feed.close() }

func (l *changeLog) Next(ctx context.Context) (side.LogBatch, error) {
	for {
		if err := ctx.Err(); err != nil {
			return side.LogBatch{}, err
		}
		var batch side.LogBatch
		passed, err := l.fill(ctx, &batch)
		if err != nil {
			return side.LogBatch{}, err
		}
		batch.Through = slices.MaxFunc([]side.Position{l.through, l.last, side.EndOf(max(passed, 1) - 1)}, side.Position.Compare)
		if batch.Urgent || l.through.Before(batch.Through) {
			l.through = batch.Through
			return batch, nil
		}
	}
}

// fill takes changes from at most one reply. It returns a cluster time before
// which nothing more will come.
func (l *changeLog) fill(ctx context.Context, batch *side.LogBatch) (passed uint64, err error) {
	if len(l.unread.events) == 0 {
		l.unread = l.feed.next(ctx)
	}
	batch.Changes = make([]side.Change, 0, len(l.unread.events))
	for size := 0; len(l.unread.events) > 0; l.unread.events = l.unread.events[1:] {
		e := l.unread.events[0]
		if size += len(e.document); size > logBatchBytes && len(batch.Changes) > 0 {
			return e.commit, nil
		}
		if err := l.add(ctx, batch, e); err != nil {
			return 0, err
		}
	}
	return l.unread.passed, l.unread.err
}
