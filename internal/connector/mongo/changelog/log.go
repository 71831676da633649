package changelog

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	logBatchBytes = 4 << 20
	// nudgeInterval is the longest that an idle shard may hold back the others' events.
	nudgeInterval = 100 * time.Millisecond
)

const codeFailedToParse, codeUnauthorized, codeInvalidOptions, codeAtlasError, codeUnknownField = 9, 13, 72, 8000, 40415

// byShardRefused are the codes of a user who may not list the shards, and of a router that
// does not know, or does not allow, a stream of one shard.
var byShardRefused = []int{codeUnauthorized, codeFailedToParse, codeInvalidOptions, codeUnknownField, codeAtlasError}

// txnFields tell one transaction from another.
var txnFields = call.Doc("lsid.id", 1, "lsid.txnUUID", 1, "txnNumber", 1)

// Log reads the database's change stream. A change's position is its
// cluster time and its number among the changes of that time, so the stream is
// always opened at the start of a cluster time.
type Log struct {
	db          *Database
	request     side.LogRequest
	stream      changestream.Stream
	stopNudging func()

	// last is the position of the last change read, and through the last Through.
	last, through side.Position
	// unread is what the last batch left of a reply.
	unread changestream.Reply
	// imager is nil where the server gives post-images. Otherwise it has completed the first imaged unread events.
	imager *imager
	imaged int
	// These are set if a sharded cluster is asked for stamps.
	stamper *stamper
	settler *settler
	// loose has the collections that are known to have had a shard key outside _id. It is nil on a replica set.
	loose   map[string]bool
	rowless rowless
	rows    documents.Arena
	// decoded has the rows of some large documents, by where those start. An event may yet be given another document.
	decoded map[*byte]side.Entry
	// scratch is where a partial row is made.
	scratch record.Row
}

// Open opens the change stream of the tables.
func (d *Database) Open(ctx context.Context, request side.LogRequest) (side.Log, error) {
	now, err := d.Now(ctx)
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
	l := &Log{db: d, request: request, through: request.After}
	fields := call.Doc("fullDocument", 1)
	if d.Sharded {
		if l.loose, err = d.looseCollections(ctx); err != nil {
			return nil, err
		}
		if l.imager = newImager(d); request.Replayed != nil {
			l.imager.replayed = func(ctx context.Context, keys side.LookupRequest) ([]side.Entry, []side.Position, error) {
				return request.Replayed(ctx, l.through, keys)
			}
		}
		fields = append(fields, call.Doc("updateDescription", 1)...)
	} else {
		fields = append(fields, call.Doc("updateDescription", call.Doc("$cond", bson.A{"$fullDocument", "$$REMOVE", "$updateDescription"}))...)
	}
	stamping := d.Sharded && request.Stamps != nil
	if stamping {
		fields = append(fields, txnFields...)
	}
	q := d.logQuery(fields)
	q.Images, q.Resumed = !d.Sharded, d.Unbroken
	q.Lull, q.Control = request.Lull, d.Control
	if l.stream, err = d.openStream(ctx, q, start); err != nil {
		return nil, err
	}
	if l.stopNudging = d.nudge(l.stream, request.Lull); stamping {
		l.startStamping(request.Stamps.Ended)
	}
	return l, nil
}

// nudge keeps a sharded cluster's stream moving until stop.
func (d *Database) nudge(stream changestream.Stream, lull *side.Lull) (stop func()) {
	if _, merges := stream.(*changestream.Merge); merges {
		return keepNudging(d.AdvanceShards, lull)
	} else if d.Sharded {
		return keepNudging(d.Advance, nil) // A router gives no event, and so would end no lull, without it.
	}
	return func() {}
}

// openStream reads a sharded cluster's shards apart, unless its router refuses that.
// Either way the events come in one order, and so have the same positions.
func (d *Database) openStream(ctx context.Context, q changestream.Query, start uint64) (changestream.Stream, error) {
	width := changestream.MaxWindows
	if d.Sharded {
		merge, err := changestream.OpenMerge(ctx, q, start)
		if err == nil {
			return merge, nil
		} else if !call.HasCode(err, byShardRefused...) {
			return nil, err
		}
		slog.Warn("reading MongoDB's changes through one stream, which is several times slower than one for each shard", "error", err)
		// A router takes over a second to start each stream.
		width = 1
	}
	reader, err := changestream.Open(ctx, q, start, width)
	if err != nil {
		return nil, err
	}
	return reader, nil
}

// keepNudging moves idle shards' logs on until stop.
func keepNudging(advance func(context.Context) error, lull *side.Lull) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var nudging sync.WaitGroup
	nudging.Go(func() {
		for retry.Sleep(ctx, nudgeInterval) == nil {
			if lull.Rests() == nil {
				_ = advance(ctx) // the stream's own reads report an outage
			}
		}
	})
	return func() { cancel(); nudging.Wait() }
}

// logQuery asks for the key of each change that Tidemark did not make, and for some further fields.
func (d *Database) logQuery(fields bson.D) changestream.Query {
	names := slices.AppendSeq([]string{d.Control}, maps.Keys(d.Tables))
	// The name is computed so that its test stays where it is. The server would
	// move it to the oplog scan, where it costs time for each table.
	wanted := call.Doc("operationType", 1, "collection", call.Doc("$ifNull", bson.A{"$ns.coll", ""}), "to", 1, "documentKey", 1)
	wanted = append(wanted, fields...)
	return d.query(
		call.Doc("$match", call.Doc("lsid.id", call.Doc("$not", d.OwnSessions))),
		// The drop of a view, which has no UUID, removes no document.
		call.Doc("$match", call.Doc("$or", bson.A{call.Doc("operationType", call.Doc("$ne", "drop")), call.Doc("collectionUUID", call.Doc("$exists", true))})),
		call.Doc("$project", wanted),
		call.Doc("$match", call.Doc("$or", bson.A{call.Doc("collection", call.Doc("$in", names)), call.Doc("operationType", "rename")})),
		call.Doc("$changeStreamSplitLargeEvent", call.Doc()),
	)
}

func (d *Database) query(pipeline ...any) changestream.Query {
	db := d.DB.Client().Database(d.DB.Name(), options.Database().SetReadConcern(readconcern.Majority()))
	return changestream.Query{DB: db, RoutedShards: d.RoutedShards, ReadEveryShard: d.readEveryShard, Pipeline: pipeline}
}

// ByShard reports whether the log reads each shard apart.
func (l *Log) ByShard() bool {
	_, merges := l.stream.(*changestream.Merge)
	return merges
}

// Release does nothing: the oplog's size decides what is kept.
func (l *Log) Release(side.Position) {}

// Close implements side.Log.
func (l *Log) Close() {
	l.stream.Close()
	l.stopNudging()
	if l.imager != nil {
		l.imager.scout.close()
	}
	if l.settler != nil {
		l.settler.close()
	}
}

// Next implements side.Log.
func (l *Log) Next(ctx context.Context) (side.LogBatch, error) {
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
		if l.request.Stamps != nil {
			if batch.Horizon, err = l.horizon(ctx, batch.Through); err != nil {
				return side.LogBatch{}, err
			}
		}
		if batch.Urgent || l.through.Before(batch.Through) {
			l.through = batch.Through
			return batch, nil
		}
	}
}

// nextReply joins several of a backlog's replies while the scout is out, since
// each of its turns waits for the stream to reach the present.
func (l *Log) nextReply(ctx context.Context) changestream.Reply {
	r := l.stream.Next(ctx)
	for l.imager != nil && l.imager.scout.stream != nil && r.Backlog && len(r.Events) < runEvents && r.Bytes < changestream.MaxReplyBytes {
		more := l.stream.Next(ctx)
		if more.Err != nil {
			return more
		}
		more.Events, more.Bytes = append(r.Events, more.Events...), r.Bytes+more.Bytes
		r = more
	}
	return r
}

// fill takes changes from at most one reply. It returns a cluster time before
// which nothing more will come.
func (l *Log) fill(ctx context.Context, batch *side.LogBatch) (passed uint64, err error) {
	if len(l.unread.Events) == 0 {
		l.unread = l.nextReply(ctx)
		l.describe(l.unread.Events)
		if l.markLoose(l.unread.Events); l.stamper != nil {
			l.stamper.stamp(l.unread.Events)
		}
	}
	batch.Changes = make([]side.Change, 0, len(l.unread.Events))
	for size := 0; len(l.unread.Events) > 0; l.unread.Events = l.unread.Events[1:] {
		if l.imager != nil && l.imaged == 0 {
			if len(batch.Changes) > 0 { // The imager may wait for the standby to have them.
				return l.unread.Events[0].Commit, nil
			}
			if l.imaged, err = l.imager.complete(ctx, l.unread, l.last); err != nil {
				return 0, err
			}
		}
		e := l.unread.Events[0]
		if size += len(e.Document) + len(e.Row); size > logBatchBytes && len(batch.Changes) > 0 {
			return e.Commit, nil
		}
		before := len(batch.Changes)
		if err := l.add(ctx, batch, e); err != nil {
			return 0, err
		}
		for _, change := range batch.Changes[before:] { // a row can be far larger than its document
			size += max(len(change.Row)-len(e.Document)-len(e.Row), 0)
		}
		l.unread.Events[0], l.imaged = changestream.Event{}, max(l.imaged-1, 0)
	}
	return l.unread.Passed, l.unread.Err
}
