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
	"github.com/tidemark/tidemark/internal/side"
)

const (
	// A load is cut into transactions of about this size.
	loadRows  = 2000
	loadBytes = 2 << 20
	// conflictsBeforeHalving is how often a transaction loses to replay before it is cut in two.
	conflictsBeforeHalving = 3
	// A load waits for a lane in steps, and not for good: the lane's worker may be dead.
	yieldStep  = 5 * time.Millisecond
	yieldLimit = 500 * time.Millisecond
)

var (
	errHalve = errors.New("the load keeps meeting replay")
	buffers  = sync.Pool{New: func() any { return new([]byte) }}
)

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
	err = inParallel(ctx, parts, l.store)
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
	first, firstByte, start := 0, 0, 0
	for i, end := range ends {
		if i > first && (i-first == loadRows || end-firstByte > loadBytes) {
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
	var discarded, duplicates int
	_, err := l.side.withTicket(ctx, ticketed{
		tables: []*record.Table{l.collection.table}, admit: l.admit,
		work: func(ctx context.Context, attempt int) (err error) {
			if attempt >= conflictsBeforeHalving && len(rows) > 1 {
				return errHalve
			}
			// Replay can write a key between the look and the insert. A key that
			// collides every time is held by something that no look finds.
			if discarded, err = l.write(ctx, rows, duplicates > 0); isDuplicate(err) && duplicates < conflictsBeforeHalving {
				duplicates++
				return errConflict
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

// write looks before it inserts, since one duplicate key ends a transaction.
func (l *loader) write(ctx context.Context, rows []loadedRow, byKey bool) (discarded int, err error) {
	c := l.collection
	keys := make([]record.Key, len(rows))
	for i, row := range rows {
		keys[i] = row.Key
	}
	held, complete := map[string]holding{}, false
	if !byKey {
		complete, err = c.findSpan(ctx, keys, len(keys)/4+16, idAndMark, func(key record.Key, document bson.Raw) {
			held[string(key)] = holdingOf(document)
		})
	}
	if err == nil && !complete {
		held, err = c.holdings(ctx, keys)
	}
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
	list, dst := bsoncore.AppendArrayElementStart(bsoncore.AppendStringElement(dst, "insert", c.Name()), "documents")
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
		if err := sleep(ctx, yieldStep); err != nil {
			return err
		}
	}
	return nil
}
