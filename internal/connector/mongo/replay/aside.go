package replay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/claims"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// AsideCollection holds {collection, time, document} for each document that was set aside.
const AsideCollection = mapping.ReservedPrefix + "_set_aside"

// asideRecords wraps a document. One that leaves no room for that is kept as its bytes, in parts.
func asideRecords(collection string, document bson.Raw) (records []bson.D) {
	const wholeBytes, wholeDepth, partBytes = 16<<20 - 1<<10, 170, 8 << 20
	head := store.Doc("collection", collection, "time", time.Now())
	if len(document) <= wholeBytes && depthOf(document) <= wholeDepth {
		return []bson.D{append(head, store.Doc("document", document)...)}
	}
	whole := bson.NewObjectID()
	for part := range slices.Chunk([]byte(document), partBytes) {
		records = append(records, slices.Concat(head, store.Doc("part_of", whole, "part", len(records), "bytes", part)))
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
func (s *Receiver) SetAside(ctx context.Context, t *record.Table, keys []record.Key, instead func(context.Context) ([]side.Entry, error)) (string, error) {
	c := s.CollectionOf(t)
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
	if _, err := store.Durably(ctx, s.DB, store.Doc("create", AsideCollection)); store.Ignoring(err, store.CodeNamespaceExists) != nil {
		return "", err
	}
	var st *store.State
	_, err = s.WithTicket(ctx, store.Ticketed{
		Purpose: store.ForApplication,
		Admit: func(v *store.View) error {
			st = &v.State
			return v.At(s.Config.Migration, side.Fence{Attempt: v.Fence().Attempt, Step: side.Live})
		},
		Work: func(ctx context.Context) error {
			held, err := read(ctx)
			if err != nil {
				return err
			}
			if !maps.EqualFunc(before, held, func(a, b bson.Raw) bool { return bytes.Equal(a, b) }) {
				return errors.New("one of the documents was written meanwhile; look at it again")
			}
			for _, document := range held {
				if _, err := s.DB.Collection(AsideCollection).InsertMany(ctx, asideRecords(c.Name(), document)); err != nil {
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
			if err := writes.Send(st.Bypassing(ctx), s.Sharded()); err != nil { // the source's row may break the validator
				return err
			}
			return claimFor(ctx, c, entries)
		},
	})
	return "the collection " + AsideCollection, err
}

// claimFor takes the claims of some rows that the context's transaction has written.
func claimFor(ctx context.Context, c *store.Collection, entries []side.Entry) error {
	var ids []bson.RawValue
	for _, entry := range entries {
		if id, err := c.Codec.AppendID(nil, entry.Key); err == nil { // A key that is no _id holds no value.
			ids = append(ids, bson.RawElement(id).Value())
		}
	}
	for _, r := range c.Rules() {
		if complete, err := r.Complete(ctx); err != nil || !complete {
			return cmp.Or(err, r.Incomplete())
		}
		for some := range slices.Chunk(ids, claims.ListLength) {
			if _, duplicates, err := r.TakeOver(ctx, some); err != nil {
				return err
			} else if len(duplicates) > 0 {
				return fmt.Errorf("table %q: another document has the row's value under the rule %q", c.Table.Name, r.Name)
			}
		}
	}
	return nil
}
