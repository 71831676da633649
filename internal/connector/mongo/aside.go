package mongo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// asideCollection holds {collection, time, document} for each document that was set aside.
const asideCollection = mapping.ReservedPrefix + "_set_aside"

// asideRecords wraps a document. One that leaves no room for that is kept as its bytes, in parts.
func asideRecords(collection string, document bson.Raw) (records []bson.D) {
	const wholeBytes, wholeDepth, partBytes = 16<<20 - 1<<10, 170, 8 << 20
	head := doc("collection", collection, "time", time.Now())
	if len(document) <= wholeBytes && depthOf(document) <= wholeDepth {
		return []bson.D{append(head, doc("document", document)...)}
	}
	whole := bson.NewObjectID()
	for part := range slices.Chunk([]byte(document), partBytes) {
		records = append(records, slices.Concat(head, doc("part_of", whole, "part", len(records), "bytes", part)))
	}
	return records
}

func depthOf(document bson.Raw) (depth int) {
	values, _ := document.Values() // MongoDB has stored it.
	for _, v := range values {
		if v.Type == bson.TypeEmbeddedDocument || v.Type == bson.TypeArray {
			depth = max(depth, depthOf(v.Value))
		}
	}
	return depth + 1
}

// SetAside implements side.Schemaless.
func (s *Side) SetAside(ctx context.Context, t *record.Table, keys []record.Key, instead func(context.Context) ([]side.Entry, error)) (string, error) {
	c := s.collectionOf(t)
	read := func(ctx context.Context) (map[string]bson.Raw, error) {
		held := map[string]bson.Raw{}
		var twins error
		err := c.FindKeys(ctx, keys, nil, func(key record.Key, document bson.Raw) {
			// Only one of them would be kept, and the other perhaps overwritten.
			if other := held[string(key)]; other != nil && !bytes.Equal(other, document) {
				twins = fmt.Errorf("key %s: %s; delete all but one, or give them other ids", t.AppendKeyJSON(nil, key), documents.TwinProblem)
			}
			held[string(key)] = slices.Clone(document)
		})
		return held, errors.Join(err, twins)
	}
	before, err := read(ctx)
	if err != nil {
		return "", err
	}
	entries, err := instead(ctx)
	if err != nil {
		return "", err
	}
	if _, err := durably(ctx, s.db, doc("create", asideCollection)); ignoring(err, codeNamespaceExists) != nil {
		return "", err
	}
	var st *state
	_, err = s.withTicket(ctx, ticketed{
		purpose: forApplication,
		admit: func(v *view) error {
			st = &v.state
			return v.at(s.config.Migration, side.Fence{Attempt: v.fence().Attempt, Step: side.Live})
		},
		work: func(ctx context.Context) error {
			held, err := read(ctx)
			if err != nil {
				return err
			}
			if !maps.EqualFunc(before, held, func(a, b bson.Raw) bool { return bytes.Equal(a, b) }) {
				return errors.New("one of the documents was written meanwhile; look at it again")
			}
			for _, document := range held {
				if _, err := s.db.Collection(asideCollection).InsertMany(ctx, asideRecords(c.Name(), document)); err != nil {
					return err
				}
			}
			var writes documents.Bulk
			for _, entry := range entries {
				if entry.Row == nil {
					writes.Delete(c.Collection, entry.Key)
				} else {
					writes.Put(c.Collection, entry.Key, entry.Row)
				}
			}
			if err := writes.Send(st.bypassing(ctx), s.sharded()); err != nil { // the source's row may break the validator
				return err
			}
			return c.claimFor(ctx, entries)
		},
	})
	return "the collection " + asideCollection, err
}
