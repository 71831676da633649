package mongo

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"

	"github.com/tidemark/tidemark/internal/side"
)

const (
	logBatchBytes  = 4 << 20
	logBatchEvents = 16384
	// logWait is how long the server holds a request that has no event to
	// return, and so how late Through can be on an idle stream.
	logWait = 10 * time.Millisecond
	// nudgeInterval is the longest that an idle shard may hold back the others' events.
	nudgeInterval = 100 * time.Millisecond
)

// changeLog reads the database's change stream. A change's position is its
// cluster time and its number among the changes of that time, so the stream is
// always opened at the start of a cluster time.
type changeLog struct {
	side    *Side
	request side.LogRequest
	stream  *mongo.ChangeStream
	stop    context.CancelFunc

	// last is the position of the last change read, and through the last Through.
	last, through side.Position
	// pending is an event that did not fit in the last batch.
	pending bson.Raw
	// fragments holds the fields of a split event so far.
	fragments []byte
	spans     spans
	rows      arena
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
	stream, err := db.Watch(ctx, s.logPipeline(request.Shards > 1), options.ChangeStream().
		SetStartAtOperationTime(new(timestampOf(start))).SetFullDocument(options.WhenAvailable).
		SetMaxAwaitTime(logWait).SetBatchSize(logBatchEvents))
	if err != nil {
		return nil, logError(err)
	}
	nudging, stop := context.WithCancel(context.WithoutCancel(ctx))
	if s.sharded() {
		go s.nudge(nudging)
	}
	return &changeLog{side: s, request: request, stream: stream, stop: stop, through: request.After, spans: spans{}}, nil
}

func (s *Side) nudge(ctx context.Context) {
	for sleep(ctx, nudgeInterval) == nil {
		_ = s.advanceOplogs(ctx) // the stream's own reads report an outage
	}
}

func (s *Side) logPipeline(withSessions bool) bson.A {
	// Whole namespaces become one cheap test of each oplog entry. Names alone do not.
	namespaces := bson.A{doc("db", s.db.Name(), "coll", s.control.Name())}
	for name := range s.tables {
		namespaces = append(namespaces, doc("db", s.db.Name(), "coll", name))
	}
	wanted := doc("operationType", 1, "ns.coll", 1, "to", 1, "documentKey._id", 1, "fullDocument", 1)
	if withSessions {
		wanted = append(wanted, doc("lsid.id", 1, "txnNumber", 1)...)
	}
	return bson.A{
		doc("$match", doc("$or", bson.A{doc("ns", doc("$in", namespaces)), doc("operationType", "rename")})),
		doc("$match", doc("lsid.id", doc("$not", s.sessionsOf(forMigration, forMigration)))),
		doc("$project", wanted),
		doc("$changeStreamSplitLargeEvent", doc()),
	}
}

func logError(err error) error {
	if hasCode(err, codeHistoryLost, codeStreamFatal) {
		return fmt.Errorf("%w: %w", side.ErrHistoryLost, err)
	}
	return err
}

// RenewLog turns post-images back on, in case they are what was lost.
func (s *Side) RenewLog(ctx context.Context, _ int) error {
	v, err := s.view(ctx)
	if err != nil || v.ExactFrom == 0 || v.in(s.config.Migration) != nil {
		return err
	}
	return s.setImages(ctx, true)
}

// Release does nothing: the oplog's size decides what is kept.
func (l *changeLog) Release(side.Position) {}

func (l *changeLog) Close() {
	l.stop()
	ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
	defer cancel()
	_ = l.stream.Close(ctx) // the server expires a cursor that is left
}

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

// fill reads at most one reply of the server. It returns a cluster time before
// which nothing more will come.
func (l *changeLog) fill(ctx context.Context, batch *side.LogBatch) (passed uint64, err error) {
	for size := 0; ; {
		raw := l.pending
		if l.pending = nil; raw == nil {
			if !l.stream.TryNext(ctx) {
				return l.idle()
			}
			if raw = l.join(l.stream.Current); raw == nil {
				continue
			}
		}
		e, err := parseEvent(raw)
		if err != nil {
			return 0, err
		}
		if size += len(raw); size > logBatchBytes && len(batch.Changes) > 0 {
			l.pending = bytes.Clone(raw)
			return e.commit, nil
		}
		if err := l.add(ctx, batch, e); err != nil {
			return 0, err
		}
		if l.stream.RemainingBatchLength() == 0 {
			return tokenCommit(l.stream.ResumeToken())
		}
	}
}

func (l *changeLog) idle() (uint64, error) {
	if err := l.stream.Err(); err != nil {
		return 0, logError(err)
	}
	if l.stream.ID() == 0 {
		return 0, fmt.Errorf("%w: the database was dropped", side.ErrHistoryLost)
	}
	return tokenCommit(l.stream.ResumeToken())
}

// tokenCommit reads a resume token's cluster time: hex digits after the type byte 0x82.
func tokenCommit(token bson.Raw) (uint64, error) {
	data, _ := token.Lookup("_data").StringValueOK()
	if len(data) < 18 || data[:2] != "82" {
		return 0, fmt.Errorf("the resume token %.18q has an unknown format", data)
	}
	return strconv.ParseUint(data[2:18], 16, 64)
}
