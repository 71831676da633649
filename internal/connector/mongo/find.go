package mongo

import (
	"bytes"
	"context"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
)

// One query names at most this many keys, or keys of this many bytes.
const (
	queryKeys  = 10_000
	queryBytes = 4 << 20
)

var idOnly = doc("_id", 1)

// visitor is given a document and its key, and must keep neither.
type visitor func(key record.Key, document bson.Raw)

// inIDOrder reads the _id index between two {_id: value} bounds, either of
// which may be nil. Unlike $gte and $lt, index bounds take in every BSON type.
// But a lower bound alone stops short of the one _id that is MaxKey.
func inIDOrder(from, to bson.Raw) *options.FindOptionsBuilder {
	find := options.Find().SetHint(idOnly).SetSort(idOnly)
	if from != nil {
		find.SetMin(from)
	}
	if to != nil {
		find.SetMax(to)
	}
	return find
}

func (c *collection) visit(ctx context.Context, cursor *mongo.Cursor, visit visitor) (count int, err error) {
	defer cursor.Close(ctx)
	var key record.Key
	for ; cursor.Next(ctx); count++ {
		key = c.codec.AppendKey(key[:0], cursor.Current.Lookup("_id"))
		visit(key, cursor.Current)
	}
	return count, cursor.Err()
}

// find asks for all its documents in one reply, if they fit.
func (c *collection) find(ctx context.Context, filter any, limit int, projection bson.D, visit visitor) (count int, err error) {
	find := options.Find().SetLimit(int64(limit)).SetBatchSize(int32(limit) + 1)
	if projection != nil {
		find.SetProjection(projection)
	}
	cursor, err := c.Find(ctx, filter, find)
	if err != nil {
		return 0, err
	}
	return c.visit(ctx, cursor, visit)
}

// findKeys visits the documents that the keys hold. A key that is no _id holds none.
func (c *collection) findKeys(ctx context.Context, keys []record.Key, projection bson.D, visit visitor) error {
	var element []byte
	for len(keys) > 0 {
		start, list := bsoncore.AppendArrayStart(nil)
		n := 0
		for ; len(keys) > 0 && n < queryKeys && len(list) < queryBytes; keys = keys[1:] {
			var err error
			if element, err = c.codec.AppendID(element[:0], keys[0]); err == nil {
				id := bsoncore.Element(element).Value()
				list, n = append(appendItemHeader(list, id.Type, n), id.Data...), n+1
			}
		}
		filter := doc("_id", doc("$in", bson.RawValue{Type: bson.TypeArray, Value: closeDocument(list, start)}))
		if _, err := c.find(ctx, filter, 2*n+1, projection, visit); err != nil {
			return err
		}
	}
	return nil
}

// findSpan visits the documents from the least of the keys to the greatest,
// which costs less than naming each. It is not complete if there are limit of
// them or more, or if the table's keys do not sort like their ids.
func (c *collection) findSpan(ctx context.Context, keys []record.Key, limit int, projection bson.D, visit visitor) (complete bool, err error) {
	if len(keys) == 0 || !c.keysSortLikeIDs() {
		return false, nil
	}
	var bounds [2]bson.RawValue
	for i, key := range []record.Key{slices.MinFunc(keys, compareKeys), slices.MaxFunc(keys, compareKeys)} {
		id, err := c.codec.AppendID(nil, key)
		if _, foreign := key.Foreign(); foreign || err != nil {
			return false, nil
		}
		bounds[i] = bson.RawElement(id).Value()
	}
	count, err := c.find(ctx, doc("_id", doc("$gte", bounds[0], "$lte", bounds[1])), limit, projection, visit)
	return count < limit, err
}

func compareKeys(a, b record.Key) int { return bytes.Compare(a, b) }

func (c *collection) keysSortLikeIDs() bool {
	return !slices.ContainsFunc(c.table.Key, func(i int) bool {
		column := c.table.Columns[i]
		return column.As != "" || !column.Type.IsInteger() && column.Type != record.Text && column.Type != record.UUID
	})
}

// entries returns what the keys hold, for those that hold anything.
func (c *collection) entries(ctx context.Context, keys []record.Key) (map[string]side.Entry, error) {
	entries := make(map[string]side.Entry, len(keys))
	var rows arena
	return entries, c.findKeys(ctx, keys, nil, func(key record.Key, document bson.Raw) {
		entry := side.Entry{Key: rows.keep(key)}
		entry.Row, entry.Problem = rows.decode(c, document, nil)
		entries[string(key)] = entry
	})
}

// arena gives keys and rows their memory in blocks.
type arena struct {
	block, scratch []byte
	blockBytes     int
}

func (a *arena) keep(b []byte) []byte {
	if a.block == nil || cap(a.block)-len(a.block) < len(b) {
		a.blockBytes = min(max(2*a.blockBytes, 1<<10), 64<<10)
		a.block = make([]byte, 0, max(a.blockBytes, len(b)))
	}
	start := len(a.block)
	a.block = append(a.block, b...)
	return a.block[start:len(a.block):len(a.block)]
}

// decode maps a document back to its row, or says why no row can hold it. A row
// that turns out equal to expect shares its memory.
func (a *arena) decode(c *collection, document bson.Raw, expect record.Row) (row record.Row, problem string) {
	row, err := c.codec.AppendRow(a.scratch[:0], document)
	if err != nil {
		return nil, err.Error()
	}
	if a.scratch = row; expect != nil && bytes.Equal(row, expect) {
		return expect, ""
	}
	return a.keep(row), ""
}
