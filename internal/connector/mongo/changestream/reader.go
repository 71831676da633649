// Package changestream reads a MongoDB database's change stream, and applies
// the updates that it describes. It knows nothing of tables.
//
// The server gives one thread to a change stream. So while there is a backlog a
// Reader opens further streams at later cluster times, and reads each only up to
// the start of the next. Each such stretch is a window. On a sharded cluster a
// Merge has a Reader for each shard.
package changestream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// ReplyEvents is the most events that the server sends at once.
	ReplyEvents = 1024
	// joinedBytes is the most that small replies are joined to.
	joinedBytes = 4 << 20
	// backlogBytes is the size past which a full reply shows large documents, and no backlog.
	backlogBytes = 4 << 20
	// repliesPerWindow is how many replies a window is meant to cover, and may queue.
	repliesPerWindow = 4
	// shardWindowEvents is about how many events a window of one shard covers.
	shardWindowEvents = 12 * ReplyEvents
	// MaxWindows is the widest that a Reader may be.
	MaxWindows = 12
	// readerBytes bounds the replies that are queued or awaited, but for one of
	// the first window's. An awaited one counts as MaxReplyBytes.
	readerBytes = 128 << 20
	// A window of one shard also stops reading once it has queued shardWindowBytes.
	shardWindowBytes = 8 << 20
	// eventBytes is about what an event takes in memory beside its BSON.
	eventBytes = 256
	// MaxReplyBytes is the most that the server sends at once.
	MaxReplyBytes = 16 << 20
	closeTimeout  = time.Second
	// replyWait is how long the server holds a request that has no event to
	// return, and so how late Passed can be on an idle stream.
	replyWait = 10 * time.Millisecond
	// lullRest is how late the first change after a lull can be. A longer replyWait could not be cut short for a switch.
	lullRest = time.Second
)

// Reply is a run of whole events. Nothing more will come before the cluster time Passed.
type Reply struct {
	Events []Event
	Passed uint64
	Bytes  int
	// Backlog says that the number of events, not their size or supply, limited the reply.
	Backlog bool
	Err     error
}

// Query is what a change stream is asked for.
type Query struct {
	DB       *mongo.Database
	Pipeline bson.A
	// Images asks for the server's post-images.
	Images bool
	// OneByOne asks for an event only once the caller waits for it. Otherwise the server searches on, to the oplog's end, for enough to fill replies.
	OneByOne bool
	// FirstShards has a Merge read only the shards that there are at its start. It then waits for no config server.
	FirstShards bool
	// Lull, if set, spaces the requests. Any event ends it but one of the collection Control.
	Lull    *side.Lull
	Control string
	// RoutedShards, if set, names in order the shards that the routers can have written to so far.
	RoutedShards func(context.Context) ([]string, error)
	// Resumed, if set, has to accept a stream that the driver has opened again by itself.
	Resumed func(ctx context.Context, after side.Position) error
	// ReadEveryShard reads the watched collections as of a commit, wherever they then lay.
	ReadEveryShard func(ctx context.Context, commit uint64) error
}

// Stream is a Reader or a Merge.
type Stream interface {
	Next(context.Context) Reply
	Close()
}

// Reader reads change events in order, for one goroutine.
type Reader struct {
	query Query
	// shard, if set, is the only one that a router is to read.
	shard string
	// width is how many windows may be open.
	width   int
	ctx     context.Context
	stop    context.CancelFunc
	readers sync.WaitGroup
	pace    pace
	// run counts the events of one shard's latest full replies, from a cluster time on.
	run struct {
		start  uint64
		events int
	}

	// mu guards the windows. changed is signaled when they change or the reader stops.
	mu      sync.Mutex
	changed sync.Cond
	// windows are in order, and the last has no end.
	windows []*window
}

// window is the events from one cluster time up to, but without, another.
type window struct {
	start, end uint64
	replies    []Reply
	// bytes is the size of the replies, and of one that is awaited.
	bytes int
	// hungry says that the window lacks only room in order to read on.
	hungry bool
	// awaited says that the caller is in Next.
	awaited bool
	// fullReplies counts those that have been taken.
	fullReplies int
	stop        context.CancelFunc
}

// Open starts to read at a cluster time, with up to width windows. The Reader outlasts ctx.
func Open(ctx context.Context, q Query, start uint64, width int) (*Reader, error) {
	return open(ctx, q, "", start, width)
}

func open(ctx context.Context, q Query, shard string, start uint64, width int) (*Reader, error) {
	rd := &Reader{query: q, shard: shard, width: width}
	stream, err := rd.watch(ctx, start)
	if err != nil {
		return nil, err
	}
	rd.changed.L = &rd.mu
	rd.ctx, rd.stop = context.WithCancel(context.WithoutCancel(ctx))
	rd.addWindow(start, stream)
	return rd, nil
}

func (rd *Reader) watch(ctx context.Context, start uint64) (stream *mongo.ChangeStream, err error) {
	// Only expanded events say what an update's dotted paths mean.
	settings := options.ChangeStream().SetStartAtOperationTime(new(TimestampOf(start))).
		SetShowExpandedEvents(true).SetMaxAwaitTime(replyWait).SetBatchSize(ReplyEvents)
	if rd.query.OneByOne {
		settings.SetBatchSize(1)
	}
	if rd.query.Images {
		settings.SetFullDocument(options.WhenAvailable)
	}
	if rd.shard != "" {
		settings.SetCustom(bson.M{"$_passthroughToShard": bson.M{"shard": rd.shard}})
	}
	err = call.Limited(ctx, func(ctx context.Context) (err error) {
		stream, err = rd.query.DB.Watch(ctx, rd.query.Pipeline, settings)
		return logError(err)
	})
	return stream, err
}

// change runs do under the lock, and wakes whoever waits.
func (rd *Reader) change(do func()) {
	rd.mu.Lock()
	defer rd.mu.Unlock()
	do()
	rd.changed.Broadcast()
}

// addWindow starts to read at a cluster time, from stream if that is open already.
func (rd *Reader) addWindow(start uint64, stream *mongo.ChangeStream) {
	ctx, stop := context.WithCancel(rd.ctx)
	w := &window{start: start, end: math.MaxUint64, stop: stop}
	rd.change(func() {
		if len(rd.windows) > 0 {
			rd.windows[len(rd.windows)-1].end = start
		}
		rd.windows = append(rd.windows, w)
	})
	rd.readers.Go(func() {
		var split fragments
		var cursor int64
		for r := (Reply{}); r.Err == nil && rd.reserve(ctx, w, r.Passed); {
			before := r.Passed
			if stream == nil {
				stream, r.Err = rd.watch(ctx, start)
			}
			if r.Err == nil {
				cursor = stream.ID()
				r = rd.readAfter(ctx, stream, &split, max(before, start))
			}
			if slices.ContainsFunc(r.Events, func(e Event) bool { return e.Collection != rd.query.Control }) {
				rd.query.Lull.Stir() // The other shards must pass it before it can be given.
			}
			rd.change(func() {
				if w.bytes += r.Bytes - MaxReplyBytes; r.Err != nil || len(r.Events) > 0 || r.Passed != before {
					w.queue(r)
				}
			})
			if r.Err == nil && len(r.Events) == 0 {
				side.Rest(ctx, rd.query.Lull.Rests(), lullRest)
			}
		}
		rd.closeStream(ctx, stream, cursor)
	})
}

// readAfter reads the next reply of a stream that has passed a cluster time, and tells the query if the driver had to resume it.
func (rd *Reader) readAfter(ctx context.Context, stream *mongo.ChangeStream, split *fragments, passed uint64) (r Reply) {
	cursor := stream.ID()
	err := call.Limited(ctx, func(ctx context.Context) error {
		r = readReply(ctx, stream, split)
		return r.Err
	})
	if err == nil && rd.query.Resumed != nil && stream.ID() != cursor && stream.ID() != 0 {
		err = rd.query.Resumed(ctx, side.Position{Commit: passed})
	}
	if err != nil {
		return Reply{Err: err}
	}
	return r
}

// closeStream ends a stream, if any, whose last request was sent under a cursor.
func (rd *Reader) closeStream(ctx context.Context, stream *mongo.ChangeStream, cursor int64) {
	if stream == nil {
		return
	}
	if stream.ID() == 0 && cursor != 0 {
		go rd.kill(ctx, cursor)
	}
	closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	_ = stream.Close(closing) // the server expires a cursor that is left
}

// kill ends a cursor that the driver has forgotten, as it does when a request is cut off.
// The server would go on with that request, to the oplog's end if nothing matches.
func (rd *Reader) kill(ctx context.Context, cursor int64) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	_ = rd.query.DB.RunCommand(ctx, call.Doc("killCursors", "$cmd.aggregate", "cursors", bson.A{cursor})).Err() // the server expires one that is left
}

// queue joins a small reply to the one that waits before it. Otherwise a caller
// that spends a fixed time on each reply would stay a queue's length of such times behind.
func (w *window) queue(r Reply) {
	if n := len(w.replies); n > 0 && r.Err == nil && !r.Backlog {
		if last := &w.replies[n-1]; !last.Backlog && last.Bytes+r.Bytes <= joinedBytes {
			last.Events, last.Passed, last.Bytes = append(last.Events, r.Events...), r.Passed, last.Bytes+r.Bytes
			return
		}
	}
	w.replies = append(w.replies, r)
}

// reserve waits for room for one more reply, and reports whether the window needs one.
func (rd *Reader) reserve(ctx context.Context, w *window, passed uint64) (reserved bool) {
	rd.change(func() {
		for ; ctx.Err() == nil && passed < w.end; rd.changed.Wait() {
			if w.hungry = rd.wantsMore(w); w.hungry && rd.hasRoom(w) {
				w.bytes, reserved = w.bytes+MaxReplyBytes, true
				break
			}
		}
		w.hungry = false
	})
	return reserved
}

func (rd *Reader) wantsMore(w *window) bool {
	if rd.query.OneByOne {
		return w.awaited && len(w.replies) == 0
	} else if rd.shard != "" {
		return w.bytes < shardWindowBytes
	}
	return len(w.replies) <= repliesPerWindow
}

// hasRoom serves earlier windows first, and never leaves the first with nothing.
func (rd *Reader) hasRoom(w *window) bool {
	total := MaxReplyBytes
	for _, other := range rd.windows {
		if total += other.bytes; other.hungry && other.start < w.start {
			total += MaxReplyBytes
		}
	}
	return total <= readerBytes || w == rd.windows[0] && len(w.replies) == 0
}

func readReply(ctx context.Context, stream *mongo.ChangeStream, split *fragments) (r Reply) {
	for more := stream.TryNext(ctx); more; more = stream.RemainingBatchLength() > 0 && stream.TryNext(ctx) {
		whole := split.join(stream.Current)
		if whole == nil {
			continue
		}
		e, err := parseEvent(bytes.Clone(whole))
		if err != nil {
			return Reply{Err: err}
		}
		r.Events, r.Bytes = append(r.Events, e), r.Bytes+e.bytes
	}
	if err := stream.Err(); err != nil {
		return Reply{Err: logError(err)}
	}
	if stream.ID() == 0 && len(r.Events) == 0 {
		return Reply{Err: fmt.Errorf("%w: the database was dropped", side.ErrHistoryLost)}
	}
	r.Backlog = len(r.Events) == ReplyEvents && r.Bytes <= backlogBytes
	r.Passed, r.Err = tokenCommit(stream.ResumeToken())
	return r
}

// Next returns the next reply. Only its caller changes the list of windows.
func (rd *Reader) Next(ctx context.Context) Reply {
	w := rd.windows[0]
	r := rd.take(ctx, w)
	if r.Backlog {
		rd.plan(r)
	}
	if r.Passed >= w.end {
		for r.Passed = w.end; len(r.Events) > 0 && r.Events[len(r.Events)-1].Commit >= w.end; {
			r.Events = r.Events[:len(r.Events)-1]
		}
		rd.change(func() {
			w.stop()
			rd.windows = slices.Delete(rd.windows, 0, 1)
		})
	}
	return r
}

func (rd *Reader) take(ctx context.Context, w *window) (r Reply) {
	defer context.AfterFunc(ctx, func() { rd.change(func() {}) })()
	rd.change(func() { w.awaited = true })
	rd.change(func() {
		defer func() { w.awaited = false }()
		for len(w.replies) == 0 {
			if r.Err = ctx.Err(); r.Err != nil {
				return
			}
			rd.changed.Wait()
		}
		r = w.replies[0]
		w.replies, w.bytes = slices.Delete(w.replies, 0, 1), w.bytes-r.Bytes
	})
	return r
}

// ready reports whether Next would not wait.
func (rd *Reader) ready() bool {
	rd.mu.Lock()
	defer rd.mu.Unlock()
	return len(rd.windows[0].replies) > 0
}

// Close ends every stream.
func (rd *Reader) Close() {
	rd.change(rd.stop)
	rd.readers.Wait()
}

// CodeHistoryLost is the server's error for a stream whose start has left the oplog.
const CodeHistoryLost = 286

func logError(err error) error {
	const codeStreamFatal, codeTooLarge, codeCannotSplit = 280, 10334, 7182500
	if call.HasCode(err, codeTooLarge, codeCannotSplit) {
		return &side.MigrationError{Cause: "an update was made whose description is over MongoDB's limit of 16 MiB, and the log cannot be read past it", Recopy: true, Err: err}
	}
	if failure, ok := errors.AsType[mongo.ServerError](err); ok && (failure.HasErrorCode(CodeHistoryLost) || failure.HasErrorCode(codeStreamFatal)) {
		return fmt.Errorf("%w: %w", side.ErrHistoryLost, err)
	}
	return call.Lasting(err)
}
