package documents

import (
	"bytes"
	"context"
	"math"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/base/knob"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// One query names at most this many keys, or keys of this many bytes.
const (
	queryKeys  = 10_000
	queryBytes = 4 << 20
)

// IDOnly is a projection, and the key of the _id index.
var IDOnly = call.Doc("_id", 1)

// Visitor is given a document and its key, and must Keep neither.
type Visitor func(key record.Key, document bson.Raw)

// InIDOrder reads the _id index between two {_id: value} bounds, either of
// which may be nil. Unlike $gte and $lt, index bounds take in every BSON type.
// But a lower bound alone stops short of the one _id that is MaxKey.
func InIDOrder(from, to bson.Raw) *options.FindOptionsBuilder {
	find := options.Find().SetHint(IDOnly).SetSort(IDOnly)
	if from != nil {
		find.SetMin(from)
	}
	if to != nil {
		find.SetMax(to)
	}
	return find
}

func (c *Collection) visit(ctx context.Context, cursor *mongo.Cursor, limit int, visit Visitor) (count int, err error) {
	defer cursor.Close(ctx)
	var key record.Key
	for ; count < limit && cursor.Next(ctx); count++ {
		key = c.Codec.AppendKey(key[:0], cursor.Current.Lookup("_id"))
		visit(key, cursor.Current)
	}
	return count, cursor.Err()
}

// Visit asks for all its documents in one reply, if they fit.
func (c *Collection) Visit(ctx context.Context, filter any, limit int, projection bson.D, visit Visitor) (count int, err error) {
	return c.find(ctx, nil, filter, limit, projection, visit)
}

func (c *Collection) find(ctx context.Context, hint, filter any, limit int, projection bson.D, visit Visitor) (count int, err error) {
	var cursor *mongo.Cursor
	switch find := options.Find().SetHint(hint).SetLimit(int64(limit)).SetBatchSize(int32(limit) + 1); {
	case projection != nil:
		cursor, err = c.Find(ctx, filter, find.SetProjection(projection))
	case c.hashes != nil:
		cursor, err = c.findHashed(ctx, filter, hint, int32(limit)+1)
	default:
		cursor, err = c.Find(ctx, filter, find)
	}
	if err != nil {
		return 0, err
	}
	return c.visit(ctx, cursor, limit, visit)
}

// FindKeys visits the documents that the keys hold. A key that is no _id holds none.
func (c *Collection) FindKeys(ctx context.Context, keys []record.Key, projection bson.D, visit Visitor) error {
	return c.findKeysWhere(ctx, keys, nil, projection, visit)
}

func (c *Collection) findKeysWhere(ctx context.Context, keys []record.Key, where, projection bson.D, visit Visitor) error {
	for len(keys) > 0 {
		list, n, foreign, rest := c.listIDs(keys)
		keys = rest
		filter, hint := withIDIn(list), any(nil)
		if c.Route != "" && !foreign {
			filter, hint = append(filter, call.Doc(c.Route, call.Doc("$in", c.routes(list)))...), IDOnly
		}
		if knob.On("hint") && n > 1 {
			hint = IDOnly
		}
		limit := 2*n + 1
		if c.LooseKey != nil { // each shard may have a document of one _id
			limit = math.MaxInt32 - 1
		}
		if _, err := c.find(ctx, hint, append(filter, where...), limit, projection, visit); err != nil {
			return err
		}
	}
	return nil
}

// listIDs returns the n ids of as many keys as suit one query, whether any of those is foreign, and the other keys.
func (c *Collection) listIDs(keys []record.Key) (_ bson.RawArray, n int, foreign bool, rest []record.Key) {
	var element []byte
	start, list := bsoncore.AppendArrayStart(nil)
	for ; len(keys) > 0 && n < queryKeys && len(list) < queryBytes; keys = keys[1:] {
		_, other := keys[0].Foreign()
		foreign = foreign || other
		var err error
		if element, err = c.Codec.AppendID(element[:0], keys[0]); err == nil {
			id := bsoncore.Element(element).Value()
			list, n = append(appendItemHeader(list, id.Type, n), id.Data...), n+1
		}
	}
	return CloseDocument(list, start), n, foreign, keys
}

func withIDIn(ids bson.RawArray) bson.D {
	return call.Doc("_id", call.Doc("$in", bson.RawValue{Type: bson.TypeArray, Value: ids}))
}

// routes returns the Route of each id. A router does not look inside the ids of a list, and would ask every shard.
func (c *Collection) routes(ids bson.RawArray) bson.A {
	values, _ := ids.Values() // The list has just been made.
	routes, path := make(bson.A, len(values)), strings.Split(c.Route, ".")[1:]
	for i, id := range values {
		routes[i] = id.Document().Lookup(path...)
	}
	return routes
}

// FindSpan visits the documents from the least of the keys to the greatest,
// which costs less than naming each. It is not complete if there are limit of
// them or more, or if the table's keys do not sort like their ids.
func (c *Collection) FindSpan(ctx context.Context, keys []record.Key, limit int, projection bson.D, visit Visitor) (complete bool, err error) {
	if len(keys) == 0 || !c.keysSortLikeIDs() {
		return false, nil
	}
	var bounds [2]bson.RawValue
	for i, key := range []record.Key{slices.MinFunc(keys, CompareKeys), slices.MaxFunc(keys, CompareKeys)} {
		id, err := c.Codec.AppendID(nil, key)
		if _, foreign := key.Foreign(); foreign || err != nil {
			return false, nil
		}
		bounds[i] = bson.RawElement(id).Value()
	}
	count, err := c.Visit(ctx, call.Doc("_id", call.Doc("$gte", bounds[0], "$lte", bounds[1])), limit, projection, visit)
	return count < limit, err
}

// CompareKeys orders keys by their bytes.
func CompareKeys(a, b record.Key) int { return bytes.Compare(a, b) }

func (c *Collection) keysSortLikeIDs() bool {
	return !slices.ContainsFunc(c.Table.Key, func(i int) bool {
		column := c.Table.Columns[i]
		return column.As != "" || !column.Type.IsInteger() && column.Type != record.Text && column.Type != record.UUID
	})
}

// Entries returns what the keys hold, for those that hold anything.
func (c *Collection) Entries(ctx context.Context, keys []record.Key) (map[string]side.Entry, error) {
	entries := make(map[string]side.Entry, len(keys))
	var rows Arena
	return entries, c.FindKeys(ctx, keys, nil, func(key record.Key, document bson.Raw) {
		entry := rows.Decode(c, document, nil)
		entry.Key = rows.Keep(key)
		entries[string(key)] = entry
	})
}

// Arena gives keys and rows their memory in blocks.
type Arena struct {
	block, scratch []byte
	blockBytes     int
}

// Keep returns a copy of b.
func (a *Arena) Keep(b []byte) []byte {
	if a.block == nil || cap(a.block)-len(a.block) < len(b) {
		a.blockBytes = min(max(2*a.blockBytes, 1<<10), 64<<10)
		a.block = make([]byte, 0, max(a.blockBytes, len(b)))
	}
	start := len(a.block)
	a.block = append(a.block, b...)
	return a.block[start:len(a.block):len(a.block)]
}

// Decode maps a document back to its row, or says why no row can hold it. A row
// that turns out equal to expect shares its memory.
func (a *Arena) Decode(c *Collection, document bson.Raw, expect record.Row) side.Entry {
	row, err := c.Codec.AppendRow(a.scratch[:0], document)
	if err != nil {
		return side.Unreadable(err)
	}
	if a.scratch = row; expect != nil && bytes.Equal(row, expect) {
		return side.Entry{Row: expect}
	}
	return side.Entry{Row: a.Keep(row)}
}
