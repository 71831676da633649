package mongo

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/side"
)

const (
	replyEvents = 1024
	// repliesPerWindow is how many replies a window is meant to cover, and may buffer.
	repliesPerWindow = 4
	maxWindows       = 12
	// replyWait is how long the server holds a request that has no event to
	// return, and so how late Through can be on an idle stream.
	replyWait = 10 * time.Millisecond
)

// reply is a run of whole events. Nothing more will come before the cluster time passed.
type reply struct {
	events []event
	passed uint64
	// backlog says that the number of events, not their size or supply, limited the reply.
	backlog bool
	err     error
}

// feed reads change events in order. The server gives one thread to a change
// stream, so while there is a backlog the feed opens further streams at later
// cluster times, and reads each only up to the start of the next.
type feed struct {
	db       *mongo.Database
	pipeline bson.A
	ctx      context.Context
	stop     context.CancelFunc
	readers  sync.WaitGroup
	// windows are in order, and the last has no end.
	windows []*window
	pace    pace
}

// window is the events from one cluster time up to, but without, another.
type window struct {
	start   uint64
	end     atomic.Uint64
	replies chan reply
	stop    context.CancelFunc
}

func (f *feed) watch(ctx context.Context, start uint64) (*mongo.ChangeStream, error) {
	stream, err := f.db.Watch(ctx, f.pipeline, options.ChangeStream().SetStartAtOperationTime(new(timestampOf(start))).
		SetFullDocument(options.WhenAvailable).SetMaxAwaitTime(replyWait).SetBatchSize(replyEvents))
	return stream, logError(err)
}

// addWindow starts to read at a cluster time, from stream if that is open already.
func (f *feed) addWindow(start uint64, stream *mongo.ChangeStream) {
	ctx, stop := context.WithCancel(f.ctx)
	w := &window{start: start, replies: make(chan reply, repliesPerWindow), stop: stop}
	w.end.Store(math.MaxUint64)
	if len(f.windows) > 0 {
		f.windows[len(f.windows)-1].end.Store(start)
	}
	f.windows = append(f.windows, w)
	f.readers.Go(func() {
		var err error
		if stream == nil {
			if stream, err = f.watch(ctx, start); err != nil {
				w.replies <- reply{err: err}
				return
			}
		}
		w.read(ctx, stream)
		closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		_ = stream.Close(closing) // the server expires a cursor that is left
	})
}

func (w *window) read(ctx context.Context, stream *mongo.ChangeStream) {
	var split fragments
	for r := (reply{}); r.err == nil && r.passed < w.end.Load(); {
		before := r.passed
		if r = readReply(ctx, stream, &split); r.err == nil && len(r.events) == 0 && r.passed == before {
			continue
		}
		select {
		case w.replies <- r:
		case <-ctx.Done():
			return
		}
	}
}

func readReply(ctx context.Context, stream *mongo.ChangeStream, split *fragments) (r reply) {
	size := 0
	for more := stream.TryNext(ctx); more; more = stream.RemainingBatchLength() > 0 && stream.TryNext(ctx) {
		whole := split.join(stream.Current)
		if whole == nil {
			continue
		}
		e, err := parseEvent(bytes.Clone(whole))
		if err != nil {
			return reply{err: err}
		}
		r.events, size = append(r.events, e), size+len(whole)
	}
	if err := stream.Err(); err != nil {
		return reply{err: logError(err)}
	}
	if stream.ID() == 0 && len(r.events) == 0 {
		return reply{err: fmt.Errorf("%w: the database was dropped", side.ErrHistoryLost)}
	}
	r.backlog = len(r.events) == replyEvents && size <= logBatchBytes
	r.passed, r.err = tokenCommit(stream.ResumeToken())
	return r
}

func (f *feed) next(ctx context.Context) (r reply) {
	w := f.windows[0]
	select {
	case <-ctx.Done():
		return reply{err: ctx.Err()}
	case r = <-w.replies:
	}
	if r.backlog {
		f.pace.observe(r.events[0].commit, r.passed)
		for len(f.windows) < maxWindows {
			f.addWindow(f.pace.windowAfter(max(f.windows[len(f.windows)-1].start, r.passed)), nil)
		}
	}
	if end := w.end.Load(); r.passed >= end {
		for r.passed = end; len(r.events) > 0 && r.events[len(r.events)-1].commit >= end; {
			r.events = r.events[:len(r.events)-1]
		}
		w.stop()
		f.windows = f.windows[1:]
	}
	return r
}

// pace guesses how much cluster time makes a window. Any guess is correct.
type pace struct {
	// A reply spans this many seconds, or else this many counts within a second.
	seconds, counts uint32
	// reach is about how far the counter gets in one second.
	reach uint32
}

// observe takes the cluster times that a full reply spanned.
func (p *pace) observe(first, last uint64) {
	a, b := timestampOf(first), timestampOf(last)
	if p.seconds = b.T - a.T; p.seconds == 0 {
		if p.counts = max(b.I-a.I, 1); b.I >= p.reach {
			p.reach = 2*b.I + 4*maxWindows*repliesPerWindow*p.counts
		}
	} else if p.seconds == 1 {
		p.counts = cmp.Or(p.counts, replyEvents)
		p.seconds, p.reach = 0, a.I+p.counts
	}
}

func (p *pace) windowAfter(from uint64) uint64 {
	at, width := timestampOf(from), p.counts*repliesPerWindow
	if p.seconds == 0 && at.I+width < p.reach {
		return from + uint64(width)
	}
	return commitOf(at.T+max(p.seconds*repliesPerWindow, 1), 0)
}

func (f *feed) close() {
	f.stop()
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
