package mongo

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/side"
)

const (
	replyEvents = 1024
	// repliesPerWindow is how many replies a window is meant to cover, and may queue.
	repliesPerWindow = 4
	maxWindows       = 12
	// feedBytes bounds the replies that are queued or awaited, but for one of
	// the first window's. An awaited one counts as the most that the server sends.
	feedBytes     = 128 << 20
	maxReplyBytes = 16 << 20
	// replyWait is how long the server holds a request that has no event to
	// return, and so how late Through can be on an idle stream.
	replyWait = 10 * time.Millisecond
)

// reply is a run of whole events. Nothing more will come before the cluster time passed.
type reply struct {
	events []event
	passed uint64
	bytes  int
	// backlog says that the number of events, not their size or supply, limited the reply.
	backlog bool
	err     error
}

// query is what a change stream is asked for.
type query struct {
	db       *mongo.Database
	pipeline bson.A
	// images asks for the server's post-images, and paths for what updates' dotted paths mean.
	images, paths bool
}

// feed reads change events in order. The server gives one thread to a change
// stream, so while there is a backlog the feed opens further streams at later
// cluster times, and reads each only up to the start of the next.
type feed struct {
	query
	// width is how many windows may be open.
	width   int
	ctx     context.Context
	stop    context.CancelFunc
	readers sync.WaitGroup
	pace    pace

	// mu guards the windows. changed is signaled when they change or the feed stops.
	mu      sync.Mutex
	changed sync.Cond
	// windows are in order, and the last has no end.
	windows []*window
}

// window is the events from one cluster time up to, but without, another.
type window struct {
	start, end uint64
	replies    []reply
	// bytes is the size of the replies, and of one that is awaited.
	bytes int
	// hungry says that the window lacks only room in order to read on.
	hungry bool
	// fullReplies counts those that have been taken.
	fullReplies int
	stop        context.CancelFunc
}

// openFeed starts to read at a cluster time. The feed outlasts ctx.
func openFeed(ctx context.Context, q query, start uint64, width int) (*feed, error) {
	f := &feed{query: q, width: width}
	stream, err := f.watch(ctx, start)
	if err != nil {
		return nil, err
	}
	f.changed.L = &f.mu
	f.ctx, f.stop = context.WithCancel(context.WithoutCancel(ctx))
	f.addWindow(start, stream)
	return f, nil
}

func (f *feed) watch(ctx context.Context, start uint64) (*mongo.ChangeStream, error) {
	settings := options.ChangeStream().SetStartAtOperationTime(new(timestampOf(start))).
		SetShowExpandedEvents(f.paths).SetMaxAwaitTime(replyWait).SetBatchSize(replyEvents)
	if f.images {
		settings.SetFullDocument(options.WhenAvailable)
	}
	stream, err := f.db.Watch(ctx, f.pipeline, settings)
	return stream, logError(err)
}

// change runs do under the lock, and wakes whoever waits.
func (f *feed) change(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
	f.changed.Broadcast()
}

// addWindow starts to read at a cluster time, from stream if that is open already.
func (f *feed) addWindow(start uint64, stream *mongo.ChangeStream) {
	ctx, stop := context.WithCancel(f.ctx)
	w := &window{start: start, end: math.MaxUint64, stop: stop}
	f.change(func() {
		if len(f.windows) > 0 {
			f.windows[len(f.windows)-1].end = start
		}
		f.windows = append(f.windows, w)
	})
	f.readers.Go(func() {
		var split fragments
		for r := (reply{}); r.err == nil && f.reserve(ctx, w, r.passed); {
			before := r.passed
			if stream == nil {
				stream, r.err = f.watch(ctx, start)
			}
			if r.err == nil {
				r = readReply(ctx, stream, &split)
			}
			f.change(func() {
				if w.bytes += r.bytes - maxReplyBytes; r.err != nil || len(r.events) > 0 || r.passed != before {
					w.replies = append(w.replies, r)
				}
			})
		}
		if stream != nil {
			closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
			defer cancel()
			_ = stream.Close(closing) // the server expires a cursor that is left
		}
	})
}

// reserve waits for room for one more reply, and reports whether the window needs one.
func (f *feed) reserve(ctx context.Context, w *window, passed uint64) (reserved bool) {
	f.change(func() {
		for ; ctx.Err() == nil && passed < w.end; f.changed.Wait() {
			if w.hungry = len(w.replies) <= repliesPerWindow; w.hungry && f.hasRoom(w) {
				w.bytes, reserved = w.bytes+maxReplyBytes, true
				break
			}
		}
		w.hungry = false
	})
	return reserved
}

// hasRoom serves earlier windows first, and never leaves the first with nothing.
func (f *feed) hasRoom(w *window) bool {
	total := maxReplyBytes
	for _, other := range f.windows {
		if total += other.bytes; other.hungry && other.start < w.start {
			total += maxReplyBytes
		}
	}
	return total <= feedBytes || w == f.windows[0] && len(w.replies) == 0
}

func readReply(ctx context.Context, stream *mongo.ChangeStream, split *fragments) (r reply) {
	for more := stream.TryNext(ctx); more; more = stream.RemainingBatchLength() > 0 && stream.TryNext(ctx) {
		whole := split.join(stream.Current)
		if whole == nil {
			continue
		}
		e, err := parseEvent(bytes.Clone(whole))
		if err != nil {
			return reply{err: err}
		}
		r.events, r.bytes = append(r.events, e), r.bytes+len(whole)
	}
	if err := stream.Err(); err != nil {
		return reply{err: logError(err)}
	}
	if stream.ID() == 0 && len(r.events) == 0 {
		return reply{err: fmt.Errorf("%w: the database was dropped", side.ErrHistoryLost)}
	}
	r.backlog = len(r.events) == replyEvents && r.bytes <= logBatchBytes
	r.passed, r.err = tokenCommit(stream.ResumeToken())
	return r
}

// next returns the next reply. Only its caller changes the list of windows.
func (f *feed) next(ctx context.Context) reply {
	w := f.windows[0]
	r := f.take(ctx, w)
	if r.backlog {
		f.plan(r)
	}
	if r.passed >= w.end {
		for r.passed = w.end; len(r.events) > 0 && r.events[len(r.events)-1].commit >= w.end; {
			r.events = r.events[:len(r.events)-1]
		}
		f.change(func() {
			w.stop()
			f.windows = slices.Delete(f.windows, 0, 1)
		})
	}
	return r
}

func (f *feed) take(ctx context.Context, w *window) (r reply) {
	defer context.AfterFunc(ctx, func() { f.change(func() {}) })()
	f.change(func() {
		for len(w.replies) == 0 {
			if r.err = ctx.Err(); r.err != nil {
				return
			}
			f.changed.Wait()
		}
		r = w.replies[0]
		w.replies, w.bytes = slices.Delete(w.replies, 0, 1), w.bytes-r.bytes
	})
	return r
}

func (f *feed) close() {
	f.change(f.stop)
	f.readers.Wait()
}

func logError(err error) error {
	if hasCode(err, codeHistoryLost, codeStreamFatal) {
		return fmt.Errorf("%w: %w", side.ErrHistoryLost, err)
	}
	return err
}

// tokenCommit reads a resume token's cluster time: hex digits after the type byte 0x82.
func tokenCommit(token bson.Raw) (uint64, error) {
	data, _ := token.Lookup("_data").StringValueOK()
	if len(data) < 18 || data[:2] != "82" {
		return 0, fmt.Errorf("the resume token %.18q has an unknown format", data)
	}
	return strconv.ParseUint(data[2:18], 16, 64)
}
