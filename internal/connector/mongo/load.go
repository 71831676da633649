package mongo

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
)

const (
	// A load is cut into transactions of at most this size.
	loadRows  = 2000
	loadBytes = 2 << 20
	// loadsInFlight bounds one process's transactions. All inserts meet at the
	// collection's last page, where more of them only spin.
	loadsInFlight = 16
	// minLoadRows is the size below which smaller transactions cost more than their conflicts.
	minLoadRows = 100
	// conflictsBeforeHalving is how often a transaction of any size loses to replay before it is cut in two.
	conflictsBeforeHalving = 3
	// A load waits for a lane in steps, and not for good: the lane's worker may be dead.
	yieldStep  = 5 * time.Millisecond
	yieldLimit = 500 * time.Millisecond
)

var (
	errHalve = errors.New("the load keeps meeting replay")
	buffers  = sync.Pool{New: func() any { return new([]byte) }}
)

// loadSize is how many rows a transaction should load. The more it has, the
// likelier it is to meet one of replay's, and so to be wasted.
type loadSize struct{ cut atomic.Int64 }

func (s *loadSize) rows() int { return loadRows - int(s.cut.Load()) }

// adapt settles where about one transaction in six has a conflict.
func (s *loadSize) adapt(conflict bool) {
	rows := s.rows()
	if conflict {
		rows = max(rows-rows/6, minLoadRows)
	} else {
		rows = min(rows+rows/28, loadRows)
	}
	s.cut.Store(int64(loadRows - rows))
}

// loadedRow is an entry and its document.
type loadedRow struct {
	side.Entry
	document []byte
}

// Load stores the rows whose keys replay has not written.
func (s *Side) Load(ctx context.Context, load side.Load) (int, error) {
	l := &loader{side: s, collection: s.collectionOf(load.Table), open: side.Gate{Generation: load.Generation, Step: side.GateOpen}}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	parts, err := l.encode(buffer, load.Entries)
	if err != nil {
		return 0, err
	}
	err = inParallel(ctx, parts, func(ctx context.Context, rows []loadedRow) error {
		if err := s.loads.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.loads.Release(1)
		return l.store(ctx, rows)
	})
	return int(l.discarded.Load()), asRejection(err)
}

type loader struct {
	side       *Side
	collection *collection
	open       side.Gate
	discarded  atomic.Int64
}

// encode makes every document, so that a rejection stores nothing, and cuts them into parts.
func (l *loader) encode(buffer *[]byte, entries []side.Entry) ([][]loadedRow, error) {
	ends, packed := make([]int, len(entries)), (*buffer)[:0]
	var rejected []side.Rejection
	for i, entry := range entries {
		var err error
		if packed, err = l.collection.appendDocument(packed, entry.Row); err != nil {
			rejected = append(rejected, l.collection.fault(entry.Key, err).Rejection)
		}
		ends[i] = len(packed)
	}
	if *buffer = packed; rejected != nil {
		return nil, &side.RejectedError{Rows: rejected}
	}
	rows := make([]loadedRow, len(entries))
	var parts [][]loadedRow
	first, firstByte, start, limit := 0, 0, 0, l.collection.loadSize.rows()
	for i, end := range ends {
		if i > first && (i-first == limit || end-firstByte > loadBytes) {
			parts, first, firstByte = append(parts, rows[first:i]), i, start
		}
		rows[i], start = loadedRow{Entry: entries[i], document: packed[start:end]}, end
	}
	return append(parts, rows[first:]), nil
}

func (l *loader) admit(v *view) error {
	if err := v.standingBy(l.side.config.Migration); err != nil {
		return err
	}
	g := v.gates[l.collection.table.Name]
	if order := g.at().Compare(l.open); order > 0 {
		return side.ErrGateClosed
	} else if order < 0 || !g.Done {
		return side.ErrLostData
	}
	return nil
}

// store commits rows in one transaction, or in smaller ones if replay keeps writing among them.
func (l *loader) store(ctx context.Context, rows []loadedRow) error {
	if err := l.side.yieldToReplay(ctx); err != nil {
		return err
	}
	var discarded, conflicts int
	size := &l.collection.loadSize
	_, err := l.side.withTicket(ctx, ticketed{
		tables: []*record.Table{l.collection.table}, admit: l.admit,
		work: func(inside context.Context) error {
			if len(rows) > 2*size.rows() || conflicts >= conflictsBeforeHalving && len(rows) > 1 {
				return errHalve
			}
			suspects := keysOf(rows)
			if conflicts < conflictsBeforeHalving {
				suspects = l.suspects(ctx, suspects)
			}
			var err error
			discarded, err = l.write(inside, rows, suspects)
			if isDuplicate(err) && conflicts < conflictsBeforeHalving { // the guess may have been wrong
				err = errConflict
			}
			if size.adapt(transient(err)); transient(err) {
				conflicts++
			}
			return err
		},
	})
	if errors.Is(err, errHalve) {
		if err := l.store(ctx, rows[:len(rows)/2]); err != nil {
			return err
		}
		return l.store(ctx, rows[len(rows)/2:])
	}
	if err == nil {
		l.discarded.Add(int64(discarded))
	}
	return err
}

func keysOf(rows []loadedRow) []record.Key {
	keys := make([]record.Key, len(rows))
	for i, row := range rows {
		keys[i] = row.Key
	}
	return keys
}

// suspects guesses which of the keys hold something, since one duplicate
// key ends a transaction. It reads outside the transaction, where the edge of
// the span does not wait for a neighbouring load to commit across shards.
func (l *loader) suspects(ctx context.Context, keys []record.Key) []record.Key {
	var found []record.Key
	complete, err := l.collection.findSpan(ctx, keys, len(keys)/4+16, idOnly, func(key record.Key, _ bson.Raw) {
		found = append(found, slices.Clone(key))
	})
	if !complete || err != nil {
		return keys
	}
	return found
}

// write inserts the rows, but for those of the suspects' keys that do hold something.
func (l *loader) write(ctx context.Context, rows []loadedRow, suspects []record.Key) (discarded int, err error) {
	c := l.collection
	held, err := c.holdings(ctx, suspects)
	if err != nil {
		return 0, err
	}
	var completions bulk
	if len(held) > 0 {
		rows = slices.DeleteFunc(slices.Clone(rows), func(row loadedRow) bool {
			h, taken := held[string(row.Key)]
			if h.stub != nil {
				completions.put(c, row.Key, record.Merge(row.Row, h.stub))
			} else if taken {
				discarded++
			}
			return taken
		})
	}
	if err := l.side.send(ctx, &completions); err != nil {
		return 0, err
	}
	return discarded, c.insert(ctx, rows)
}

func (c *collection) insert(ctx context.Context, rows []loadedRow) error {
	if len(rows) == 0 {
		return nil
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	start, dst := bsoncore.AppendDocumentStart((*buffer)[:0])
	dst = bsoncore.AppendBooleanElement(bsoncore.AppendStringElement(dst, "insert", c.Name()), "ordered", false)
	list, dst := bsoncore.AppendArrayElementStart(dst, "documents")
	for i, row := range rows {
		dst = append(appendItemHeader(dst, bsoncore.TypeEmbeddedDocument, i), row.document...)
	}
	*buffer = closeDocument(closeDocument(dst, list), start)
	reply, err := c.Database().RunCommand(ctx, bson.Raw(*buffer)).Raw()
	if failure := firstFailure(reply.Lookup("writeErrors", "0"), "index"); failure != nil && !aborted(err) {
		err = failure
	}
	if i, ok := blamed(err, len(rows)); ok {
		return c.fault(rows[i].Key, asWriteError(err))
	}
	return withoutValues(err)
}

// yieldToReplay waits while a lane is losing its conflicts with loads.
func (s *Side) yieldToReplay(ctx context.Context) error {
	for range yieldLimit / yieldStep {
		waiting, err := s.control.CountDocuments(ctx, doc("_id", under(s.id("guard/lane", "")), "waiting", true))
		if err != nil || waiting == 0 {
			return err
		}
		if err := retry.Sleep(ctx, yieldStep); err != nil {
			return err
		}
	}
	return nil
}
