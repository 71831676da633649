package read

import (
	"context"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// SpanOthers is how many documents a span may have beyond the number of keys that were asked for.
const SpanOthers = 4096

// afterType has, for each type of _id that spans are read of, the least value of the types that sort later.
var afterType = map[bson.Type]bson.RawValue{
	bson.TypeInt32:            {Type: bson.TypeString, Value: bsoncore.AppendString(nil, "")},
	bson.TypeInt64:            {Type: bson.TypeString, Value: bsoncore.AppendString(nil, "")},
	bson.TypeEmbeddedDocument: {Type: bson.TypeBinary, Value: bsoncore.AppendBinary(nil, 0, nil)},
	bson.TypeBinary:           {Type: bson.TypeObjectID, Value: bsoncore.AppendObjectID(nil, bson.NilObjectID)},
}

// ReadsSpans implements side.SpanReader.
func (s *Reader) ReadsSpans(t *record.Table) bool {
	return !slices.ContainsFunc(t.Key, func(i int) bool {
		column := t.Columns[i]
		return column.As != "" || !column.Type.IsInteger() && column.Type != record.UUID
	})
}

// Hashable implements side.SpanReader. The operators came with MongoDB 8.3, and
// with its feature compatibility version, which only a try shows through a router.
func (s *Reader) Hashable(ctx context.Context, t *record.Table, columns []uint32) ([]uint32, error) {
	const codeUnknownOperator, codeFeatureNotAllowed = 168, 224
	c := s.CollectionOf(t)
	if columns = slices.DeleteFunc(c.Codec.Hashable(), func(i uint32) bool { return !slices.Contains(columns, i) }); len(columns) == 0 {
		return nil, nil
	}
	_, err := c.Hashing(columns).Visit(ctx, store.Doc("_id", nil), 1, nil, func(record.Key, bson.Raw) {})
	if store.HasCode(err, codeUnknownOperator) || store.HasCode(err, codeFeatureNotAllowed) {
		return nil, nil
	}
	return columns, call.Lasting(err)
}

// ReadSpan implements side.SpanReader.
func (s *Reader) ReadSpan(ctx context.Context, request side.LookupRequest, bounds side.Range) (span side.Span, err error) {
	filter, own, err := spanOf(s.CollectionOf(request.Table), bounds)
	if err != nil {
		return span, err
	}
	_, err = s.atSnapshot(ctx, true, request.AsOf, func(ctx context.Context) error {
		r, err := s.newReader(ctx, request.Table, request.KeysOnly)
		if err != nil {
			return err
		}
		m, limit := r.matchRequest(request), len(request.Keys)+SpanOthers
		m.other = func(key record.Key, document bson.Raw) {
			if r.read(document, nil).Exists() {
				span.Others = append(span.Others, r.Keep(key))
			}
		}
		count, err := r.collection.Hashing(request.Hash).Visit(ctx, filter, limit, r.projection(), m.visit)
		if span.Entries = m.entries(); count == limit || m.room.Refusal() != nil {
			span = side.Span{Crowded: own}
		}
		return err
	})
	return span, err
}

// spanOf returns a filter for the ids after one key and up to another, and ranges
// that have all but the last. A comparison matches only its own type of value, so
// the span that starts the table takes the ids of every other type.
func spanOf(c *store.Collection, bounds side.Range) (filter bson.D, own []side.Range, err error) {
	var ids [2]bson.RawValue
	for i, key := range [][]byte{bounds.From, bounds.To} {
		if len(key) == 0 {
			continue
		}
		id, err := c.Codec.AppendID(nil, key)
		if err != nil {
			return nil, own, err
		}
		ids[i] = bson.RawElement(id).Value()
	}
	switch from, to := ids[0], ids[1]; {
	case from.IsZero() && to.IsZero():
		return store.Doc(), []side.Range{{}}, nil
	case from.IsZero():
		return store.Doc("_id", store.Doc("$not", store.Doc("$gt", to))), []side.Range{{To: boundOf(to)}, {From: boundOf(afterType[to.Type])}}, nil
	case to.IsZero():
		return store.Doc("_id", store.Doc("$gt", from)), []side.Range{{From: boundOf(from)}}, nil
	default:
		return store.Doc("_id", store.Doc("$gt", from, "$lte", to)), []side.Range{{From: boundOf(from), To: boundOf(to)}}, nil
	}
}
