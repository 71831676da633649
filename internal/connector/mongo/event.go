package mongo

import (
	"context"
	"fmt"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
)

// event is a change event.
type event struct {
	commit                uint64
	operation, collection string
	renamedTo             bson.Raw
	id                    bson.RawValue
	document, session     bson.Raw
	transaction           []byte
	// description is what an update changed.
	description bson.Raw
	// overtaken says that the event is left out, for a later one of its document.
	overtaken bool
}

func (e *event) changesRow() bool {
	return e.operation == "insert" || e.operation == "replace" || e.operation == "update" || e.operation == "delete"
}

// emptied names the collections of a database that a drop or a rename left without their documents.
func (e *event) emptied(database string) []string {
	if e.operation != "drop" && e.operation != "rename" {
		return nil
	}
	if db, _ := e.renamedTo.Lookup("db").StringValueOK(); db == database {
		return []string{e.collection, e.renamedTo.Lookup("coll").StringValue()}
	}
	return []string{e.collection}
}

func parseEvent(raw bson.Raw) (e event, err error) {
	for rest := []byte(raw[4 : len(raw)-1]); len(rest) > 0 && err == nil; {
		element, after, ok := bsoncore.ReadElement(rest)
		if !ok {
			return e, fmt.Errorf("%w: a change event", record.ErrMalformed)
		}
		value := bson.RawElement(element).Value()
		inner, _ := value.DocumentOK()
		switch rest = after; string(element.KeyBytes()) {
		case "_id":
			e.commit, err = tokenCommit(inner)
		case "operationType":
			e.operation, _ = value.StringValueOK()
		case "collection":
			e.collection, _ = value.StringValueOK()
		case "to":
			e.renamedTo = inner
		case "documentKey":
			e.id = inner.Lookup("_id")
		case "fullDocument":
			e.document = inner
		case "updateDescription":
			e.description = inner
		case "lsid":
			e.session = inner
		case "txnNumber":
			e.transaction = value.Value
		}
	}
	return e, err
}

// fragments holds the fields of a split event so far.
type fragments []byte

// join returns a whole event, or nil if this is a fragment and more will follow.
func (f *fragments) join(raw bson.Raw) bson.Raw {
	split, ok := raw.Lookup("splitEvent").DocumentOK()
	if !ok {
		return raw
	}
	fragment := split.Lookup("fragment").AsInt64()
	if fragment == 1 {
		_, *f = bsoncore.AppendDocumentStart(nil)
	}
	if *f = append(*f, raw[4:len(raw)-1]...); fragment < split.Lookup("of").AsInt64() {
		return nil
	}
	whole := closeDocument(*f, 0)
	*f = nil
	return whole
}

func (l *changeLog) add(ctx context.Context, batch *side.LogBatch, e event) error {
	s := l.side
	if e.collection == s.control.Name() {
		id, _ := e.id.StringValueOK()
		batch.Urgent = batch.Urgent || id == stateID && e.operation == "update"
		return nil
	}
	for _, name := range e.emptied(s.db.Name()) {
		l.truncate(batch, s.tables[name], e.commit)
	}
	if !e.changesRow() {
		return nil
	}
	position, wanted := l.advance(e.commit)
	if !wanted || e.overtaken {
		return nil
	}
	c := s.tables[e.collection]
	change, err := l.rowChange(ctx, c, e)
	if err != nil {
		return err
	}
	change.Position = position
	batch.Changes = append(batch.Changes, change)
	if l.request.Shards > 1 && l.spans.crosses(e, record.PartOf(c.table.Slot(change.Key), l.request.Shards)) {
		batch.Spanning = c.table.Name
	}
	return nil
}

// advance numbers the next change, and says whether it is after the request's position.
func (l *changeLog) advance(commit uint64) (side.Position, bool) {
	if l.last.Commit != commit {
		l.last = side.Position{Commit: commit}
	}
	l.last.Index++
	return l.last, l.request.After.Before(l.last)
}

func (l *changeLog) truncate(batch *side.LogBatch, c *collection, commit uint64) {
	if c == nil {
		return
	}
	if position, wanted := l.advance(commit); wanted {
		batch.Changes = append(batch.Changes, side.Change{Kind: side.Truncate, Table: c.table, Position: position})
	}
}

func (l *changeLog) rowChange(ctx context.Context, c *collection, e event) (side.Change, error) {
	var space [64]byte
	change := side.Change{Kind: side.Put, Table: c.table, Key: l.rows.keep(c.codec.AppendKey(space[:0], e.id))}
	if e.document != nil {
		change.Row, change.Problem = l.rows.decode(c, e.document, nil)
	} else if e.operation != "delete" && l.imager == nil {
		entry, err := l.side.withoutImage(ctx, c, change.Key, e.commit)
		if err != nil {
			return change, err
		}
		change.Row, change.Problem = entry.Row, entry.Problem
	}
	if change.Problem != "" {
		change.Kind = side.Unfit
	} else if change.Row == nil {
		change.Kind = side.Delete
	}
	return change, nil
}

// withoutImage stands in for an update's missing post-image. Before the seal the
// update is a foreign write, which is checked and never replayed, so what the
// key holds now will do.
func (s *Side) withoutImage(ctx context.Context, c *collection, key record.Key, commit uint64) (side.Entry, error) {
	if err := s.excuse(ctx, commit, fmt.Sprintf("an update in collection %q has no post-image", c.Name())); err != nil {
		return side.Entry{}, err
	}
	entries, _, err := s.Lookup(ctx, side.LookupRequest{Table: c.table, Keys: []record.Key{key}})
	if err != nil {
		return side.Entry{}, err
	}
	return entries[0], nil
}

// excuse accepts what is missing of a commit from before the seal. After it, that is lost history.
func (s *Side) excuse(ctx context.Context, commit uint64, missing string) error {
	v, err := s.view(ctx)
	if err == nil && v.ExactFrom != 0 && commit > uint64(v.ExactFrom) {
		return fmt.Errorf("%w: %s", side.ErrHistoryLost, missing)
	}
	return err
}

const maxSpans = 1 << 14

// spans holds, for recent transactions, a run of slots that each wrote to. The
// events of one that spans MongoDB's shards do not come together.
type spans map[string]int

func (s spans) crosses(e event, part int) bool {
	if e.session == nil {
		return false
	}
	if len(s) > maxSpans {
		clear(s)
	}
	transaction := string(e.session) + string(e.transaction)
	before, seen := s[transaction]
	s[transaction] = part
	return seen && before != part
}
