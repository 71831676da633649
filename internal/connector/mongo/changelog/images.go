package changelog

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	runEvents = 8 * changestream.ReplyEvents
	// runBytes bounds the documents that are read and made for one run of events, unless it has just one.
	runBytes = 64 << 20
)

var errLongRun = errors.New("the events' documents take too much memory")

// imager gives a document to each update that has no partial row, on a sharded cluster.
// There the server's own post-images stay off: a member that crashes with them on, while
// it holds a prepared transaction, may never start again.
//
// It reads the updated documents as they were at the start of a run of events,
// and applies each update to them. That snapshot can already hold a document's
// next transaction, which is visible from its commit time and logged later.
// Applying such a transaction twice gives the same result, but not the same
// steps. So of the documents that a transaction's updates leave under one key, only the last is given.
type imager struct {
	db *Database
	// length is how many events the next run may have.
	length int
	// settled is the latest commit whose result has been given for an update. If
	// more of that commit's events follow, they must not give anything earlier.
	settled uint64
	// ahead has the keys that were given a version which may be logged later, and a commit by which it has been.
	ahead map[side.RowID]uint64
	scout scout
	// replayed, unless nil, is that of the log's request, for all that the log has given.
	replayed func(context.Context, side.LookupRequest) ([]side.Entry, []side.Position, error)
	// torn has the steps that the standby may lack although its lane has passed them, and whose commit may go on in a later run.
	torn map[side.RowID]side.Position
}

func newImager(d *Database) *imager {
	return &imager{
		db: d, length: cmp.Or(d.RunEvents, runEvents), ahead: map[side.RowID]uint64{}, torn: map[side.RowID]side.Position{},
		scout: scout{db: d, maxKeys: cmp.Or(d.ScoutKeys, scoutKeys)},
	}
}

// run is some successive events, while their documents are found.
type run struct {
	db   *Database
	rows []*rowEvent
	// bytes counts the documents that have been read and made.
	bytes atomic.Int64
	// twins, if not nil, gets the keys that a read finds on several shards.
	twins map[side.RowID]bool
	// mu guards twins, and what each read has found so far.
	mu sync.Mutex
}

// rowEvent is an event that changed a document of a table.
type rowEvent struct {
	changestream.Event
	at         int
	position   side.Position
	collection *documents.Collection
	key        record.Key
	// lacking says that the event needs a document, and has none so far.
	lacking bool
	// undone marks a delete whose key held a document at a later time.
	undone bool
	// recalled is an update's document as worked out from the standby's row, and replayed says that its lane has passed it.
	recalled bson.Raw
	replayed bool
}

func (e *rowEvent) row() side.RowID { return side.IDOf(e.collection.Table, e.key) }

// give ends the search for the event's document, unless there is none where one must be.
func (e *rowEvent) give(document bson.Raw) {
	e.Document, e.lacking = document, document == nil && e.Operation != "delete"
}

// complete fills in the documents of the first n of a reply's events, which follow a position, or marks them as overtaken.
func (m *imager) complete(ctx context.Context, r changestream.Reply, last side.Position) (n int, err error) {
	for {
		n = min(m.length, len(r.Events))
		next := r.Passed
		if n < len(r.Events) {
			next = r.Events[n].Commit
		}
		if !slices.ContainsFunc(r.Events[:n], m.concerns) {
			m.rest(next)
			return n, nil
		}
		found := m.newRun(r.Events[:n], last)
		if err = m.settle(ctx, found, next); errors.Is(err, errLongRun) {
			m.length = n / 2
			continue
		} else if err != nil {
			return 0, err
		}
		for _, e := range found.rows {
			if r.Events[e.at] = e.Event; e.Operation == "update" && e.Row == nil {
				m.settled = e.Commit
			}
		}
		if found.bytes.Load() < runBytes/4 {
			m.length = min(2*m.length, cmp.Or(m.db.RunEvents, runEvents))
		}
		return n, nil
	}
}

// settle gives a run its documents. The commit next may have further events.
func (m *imager) settle(ctx context.Context, r *run, next uint64) error {
	if err := r.find(ctx, next); err != nil {
		return err
	}
	if err := r.settleMoves(ctx); err != nil {
		return err
	}
	if err := m.orderVersions(ctx, r, next); err != nil {
		return err
	}
	// The others are right as they stand, if no snapshot can say more.
	unread := slices.DeleteFunc(lackingAmong(r.rows), func(e *rowEvent) bool { return e.Operation != "update" && !e.undone })
	if len(unread) == 0 {
		m.rest(next)
		return nil
	}
	if err := m.recall(ctx, r, next); err != nil {
		return err
	}
	return m.scout.settle(ctx, r, unread)
}

// lacks reports whether an event of a row needs a document that it does not have.
func (m *imager) lacks(e *changestream.Event) bool {
	return e.Row == nil && (e.Operation == "update" || e.Commit == m.settled)
}

// concerns reports whether the imager may have anything to do for an event.
func (m *imager) concerns(e changestream.Event) bool {
	c := m.db.Tables[e.Collection]
	return c != nil && e.ChangesRow() && (m.lacks(&e) || mayMeetAnother(&e) || e.Loose && c.Table.EveryVersion)
}

// rest closes the scout once the log has caught up with it.
func (m *imager) rest(next uint64) {
	if next > m.scout.passed {
		m.scout.close()
	}
}

func (m *imager) newRun(events []changestream.Event, last side.Position) *run {
	r := &run{db: m.db}
	var keys documents.Arena
	var space [64]byte
	latest := make(map[side.RowID]*rowEvent, len(events))
	for i, e := range events {
		for range m.db.emptiedBy(&e) {
			last = following(last, e.Commit)
		}
		c := m.db.Tables[e.Collection]
		if c == nil || !e.ChangesRow() {
			continue
		}
		last = following(last, e.Commit)
		row := &rowEvent{Event: e, at: i, position: last, collection: c, key: keys.Keep(c.Codec.AppendKey(space[:0], e.ID))}
		if row.lacking, r.rows = m.lacks(&e), append(r.rows, row); e.Row != nil {
			continue
		}
		if before := latest[row.row()]; before != nil && before.Commit == e.Commit && before.lacking {
			before.Overtaken = true
		}
		latest[row.row()] = row
	}
	return r
}

// charge counts memory, and fails once the run has taken too much.
func (r *run) charge(bytes int) error {
	if r.bytes.Add(int64(bytes)) > runBytes && len(r.rows) > 1 {
		return errLongRun
	}
	return nil
}

func lackingAmong(events []*rowEvent) []*rowEvent {
	return slices.DeleteFunc(slices.Clone(events), func(e *rowEvent) bool { return !e.lacking || e.Overtaken })
}

// find gives the events that lack a document those that a snapshot still has.
func (r *run) find(ctx context.Context, next uint64) error {
	return eachCollection(ctx, r.rows, func(ctx context.Context, rows []*rowEvent) error {
		wanted := lackingAmong(rows)
		if len(wanted) == 0 {
			return nil
		}
		held, err := r.readAt(ctx, rows[0].Commit, wanted, nil)
		if err != nil {
			return unlessGone(err)
		}
		if err := r.advance(rows, held, next); err != nil {
			return err
		}
		return r.readEach(ctx, rows)
	})
}

// eachCollection calls do with the events of each collection, in their order.
// A collection that is moved or resharded loses its snapshots, and the others keep theirs.
func eachCollection(ctx context.Context, events []*rowEvent, do func(context.Context, []*rowEvent) error) error {
	parts := map[*documents.Collection][]*rowEvent{}
	for _, e := range events {
		parts[e.collection] = append(parts[e.collection], e)
	}
	return call.InParallel(ctx, slices.Collect(maps.Values(parts)), do)
}

// unlessGone drops the error of a read whose snapshot is no longer kept.
func unlessGone(err error) error { return call.Ignoring(err, changestream.SnapshotGone...) }

// advance takes the documents that were held after the first commit of some events through the rest.
func (r *run) advance(rows []*rowEvent, held map[side.RowID]bson.Raw, next uint64) error {
	for _, e := range rows {
		switch id := e.row(); {
		case e.Commit == rows[0].Commit:
			if e.lacking {
				e.give(held[id])
			}
		case e.Description == nil && !e.lacking:
			held[id] = e.Document
		case e.Row != nil && held[id] == nil:
		default:
			held[id] = changestream.Patched(held[id], e.Description)
			if err := r.charge(len(held[id])); err != nil {
				return err
			}
			if e.lacking && e.Commit < next { // otherwise its transaction may not be over
				e.give(held[id])
			}
		}
	}
	return nil
}

// readEach reads the documents that one collection's events still lack, each as its own commit left it, until a snapshot is gone.
func (r *run) readEach(ctx context.Context, events []*rowEvent) error {
	byCommit := map[uint64][]*rowEvent{}
	for _, e := range lackingAmong(events) {
		byCommit[e.Commit] = append(byCommit[e.Commit], e)
	}
	err := call.InParallel(ctx, slices.Collect(maps.Keys(byCommit)), func(ctx context.Context, commit uint64) error {
		held, err := r.readAt(ctx, commit, byCommit[commit], nil)
		if err != nil {
			return err
		}
		for _, e := range byCommit[commit] {
			e.give(held[e.row()])
		}
		return nil
	})
	return unlessGone(err)
}

// readAt returns what the events' keys held after a commit.
func (r *run) readAt(ctx context.Context, commit uint64, events []*rowEvent, projection bson.D) (map[side.RowID]bson.Raw, error) {
	held := make(map[side.RowID]bson.Raw, len(events))
	keys := map[*documents.Collection][]record.Key{}
	for _, e := range events {
		if _, named := held[e.row()]; !named {
			held[e.row()], keys[e.collection] = nil, append(keys[e.collection], e.key)
		}
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	err := call.InParallel(ctx, slices.Collect(maps.Keys(keys)), func(ctx context.Context, c *documents.Collection) error {
		var kept documents.Arena
		return r.db.AtCommit(ctx, commit, func(ctx context.Context) error {
			return c.FindKeys(ctx, keys[c], projection, func(key record.Key, document bson.Raw) {
				if err := r.charge(len(document)); err != nil {
					stop(err)
					return
				}
				r.mu.Lock()
				defer r.mu.Unlock()
				id := side.IDOf(c.Table, kept.Keep(key))
				if r.twins != nil && held[id] != nil {
					r.twins[id] = true
				}
				held[id] = kept.Keep(document)
			})
		})
	})
	if cause := context.Cause(ctx); cause != nil {
		return nil, cause
	}
	return held, err
}
