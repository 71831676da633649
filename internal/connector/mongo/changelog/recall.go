package changelog

import (
	"context"
	"maps"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file works out the versions that no snapshot has any more, for the tables with every_version.
// The standby has each row as replay has left it, and the events say what became of it.

// recallKeys is how many rows are read from the standby at once.
const recallKeys = 512

// memory is a document as the standby has it, and the position of its lane. The document is nil if it is not known.
type memory struct {
	document bson.Raw
	at       side.Position
}

// recall takes the standby's rows through a run's events. The commit next may have further events.
func (m *imager) recall(ctx context.Context, r *run, next uint64) error {
	if m.replayed == nil {
		return nil
	}
	maps.DeleteFunc(m.torn, func(_ side.RowID, step side.Position) bool { return step.Commit < r.rows[0].Commit })
	events := slices.DeleteFunc(slices.Clone(r.rows), func(e *rowEvent) bool { return !e.collection.Table.EveryVersion })
	if err := eachCollection(ctx, events, func(ctx context.Context, events []*rowEvent) error {
		held, err := m.remember(ctx, r, lackingAmong(events))
		for _, e := range events {
			if known := held[e.row()]; known != nil && err == nil {
				known.follow(e)
				err = r.charge(len(e.recalled))
			}
		}
		return err
	}); err != nil {
		return err
	}
	for _, e := range events {
		if e.replayed && e.lacking && e.Commit >= next {
			m.torn[e.row()] = e.position
		}
	}
	return nil
}

// remember reads the keys of one collection's events from the standby.
func (m *imager) remember(ctx context.Context, r *run, events []*rowEvent) (map[side.RowID]*memory, error) {
	held := map[side.RowID]*memory{}
	events = slices.DeleteFunc(events, func(e *rowEvent) bool {
		repeated := held[e.row()] != nil
		held[e.row()] = &memory{}
		return repeated
	})
	for some := range slices.Chunk(events, recallKeys) {
		c, keys := some[0].collection, make([]record.Key, len(some))
		for i, e := range some {
			keys[i] = e.key
		}
		entries, positions, err := m.replayed(ctx, side.LookupRequest{Table: c.Table, Keys: keys})
		if err != nil {
			return nil, err
		}
		for i, entry := range entries {
			e := some[i]
			known, torn := held[e.row()], m.torn[e.row()]
			if known.at = positions[i]; entry.Row == nil || torn.Commit == e.Commit && torn.Before(e.position) && known.at.Commit == e.Commit {
				continue
			}
			if known.document, err = c.Codec.AppendDocument(nil, entry.Row); err != nil {
				return nil, err
			}
			if err := r.charge(len(known.document)); err != nil {
				return nil, err
			}
		}
	}
	return held, nil
}

// follow takes in the key's next event. A lane that stands within a commit may lack
// its earlier steps, which were left out for the last. So those are taken again.
func (m *memory) follow(e *rowEvent) {
	if e.replayed = !m.at.Before(e.position); !m.at.Before(side.EndOf(e.Commit)) {
		return
	}
	switch {
	case e.Loose && e.Operation != "insert" && m.document != nil && !e.meets(m.document):
		if e.Operation == "delete" || e.Overtaken { // it is of the shard that the document has left
			return
		}
		m.document = nil
	case e.Operation == "update" && e.Document == nil:
		m.document = changestream.Patched(m.document, e.Description)
	default:
		m.document = e.Document
	}
	if e.lacking && e.Operation == "update" {
		e.recalled = m.document
	}
}

// meets reports whether a document has the values of the event's shard key, however they are spelled.
func (e *rowEvent) meets(document bson.Raw) bool {
	setKey, _ := bson.Marshal(call.Doc("updatedFields", e.Key)) // the server sends only valid BSON
	moved := changestream.Patched(document, setKey)
	if moved == nil {
		return false
	}
	here, err := e.collection.Codec.AppendRow(nil, document)
	there, _ := e.collection.Codec.AppendRow(nil, moved)
	return err == nil && slices.Equal(here, there)
}

// giveRecalled gives an event that others follow its own version. If the scout has
// found some of its columns in the present document, that has the last word on them.
func (e *rowEvent) giveRecalled() {
	present := e.Row
	e.Document, e.Row, e.Overtaken = e.recalled, nil, false
	if row, err := e.collection.Codec.AppendRow(nil, e.recalled); err == nil && present != nil {
		e.Row = record.Merge(row, present)
	}
}
