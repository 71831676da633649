package changelog

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A change of shard key moves a document by a transaction that deletes it on one shard and
// inserts it on another. Each shard logs its part at a time of its own, so the delete may come
// last. Both are visible from the earlier time, so a snapshot tells such a delete from a real one.
// Nor does the server keep such a collection from having twins: one _id on several shards.

// looseCollections returns those whose shard key, as planned or as it now is, has a field outside _id.
func (d *Database) looseCollections(ctx context.Context) (map[string]bool, error) {
	unplanned, err := d.UnplannedKeys(ctx)
	loose := map[string]bool{}
	for name, c := range d.Tables {
		loose[name] = unplanned[name] != nil || !c.Table.KeyHolds(c.Table.ShardKey)
	}
	return loose, err
}

// markLoose follows a collection that is resharded while it is read. An event shows the key
// only if its document has the field, so one that does stands for all of its collection's.
func (l *Log) markLoose(events []changestream.Event) {
	if l.loose == nil {
		return
	}
	for i := range events {
		if events[i].Loose {
			l.loose[events[i].Collection] = true
		}
	}
	for i := range events {
		events[i].Loose = l.loose[events[i].Collection]
	}
}

// mayMeetAnother reports whether an event inserts or deletes a document whose _id may be on another shard too.
func mayMeetAnother(e *changestream.Event) bool {
	return (e.Operation == "delete" || e.Operation == "insert") && e.Loose
}

// settleMoves marks each insert that made a twin, and undoes each delete whose key holds a document afterwards.
// If an insert follows, it gives that document, and the delete is overtaken. Otherwise the delete gives what it left,
// which also makes up for any earlier step that was logged with it. If that snapshot is gone, it is left to the scout.
func (r *run) settleMoves(ctx context.Context) error {
	events := slices.DeleteFunc(slices.Clone(r.rows), func(e *rowEvent) bool { return !mayMeetAnother(&e.Event) })
	if len(events) == 0 {
		return nil
	}
	r.twins = map[side.RowID]bool{}
	return eachCollection(ctx, events, r.settleMovesOf)
}

// settleMovesOf takes the inserts and deletes of one collection.
func (r *run) settleMovesOf(ctx context.Context, events []*rowEvent) error {
	at := events[len(events)-1].Commit
	held, err := r.readAt(ctx, at, events, documents.IDOnly)
	if call.HasCode(err, changestream.SnapshotGone...) {
		if at, err = r.db.Now(ctx); err == nil {
			held, err = r.readAt(ctx, at, events, documents.IDOnly)
		}
	}
	if err != nil {
		return err
	}
	unfollowed, inserted, deleted := &run{db: r.db}, map[side.RowID]*rowEvent{}, map[side.RowID]bool{}
	for _, e := range slices.Backward(events) {
		id, minds := e.row(), MindsDeletes(e.collection.Table)
		switch {
		case e.Operation == "insert":
			r.mu.Lock()
			e.Twin, inserted[id] = r.twins[id], e
			r.mu.Unlock()
			continue
		case held[id] == nil && (!minds || !deleted[id]):
		case inserted[id] != nil && !minds:
			e.Overtaken, e.Until = true, inserted[id].Stamp
			r.db.skipFor(at)
		default:
			e.Until = e.Commit
			e.lacking, e.undone, unfollowed.rows = true, held[id] != nil, append(unfollowed.rows, e)
		}
		deleted[id] = true
	}
	return unfollowed.readEach(ctx, unfollowed.rows)
}

// MindsDeletes reports whether a table must tell a real delete from a move even though an insert or a delete follows it.
func MindsDeletes(t *record.Table) bool {
	return t.EveryVersion || t.Excludes()
}

// leftDocument reports whether an event is a delete after which its key still held a document.
func (e *rowEvent) leftDocument() bool {
	return e.Operation == "delete" && e.Loose && (e.Document != nil || e.lacking && e.undone)
}
