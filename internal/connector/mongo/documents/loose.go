package documents

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/record"
)

// looseWrite is a write to a collection whose shard key lies outside _id. A router
// would search every shard for each such write by itself, and takes a change
// of shard key only one to a command. So Send finds all the documents at once.
type looseWrite struct {
	key record.Key
	// document makes what the key is to hold. With patch, that is the stored row
	// with some columns changed. With neither, it is nothing.
	document appender
	patch    record.Row
}

// located is a document under some key. MongoDB lets each shard have one.
type located struct {
	// filter names it with its shard key.
	filter   []byte
	document bson.Raw
}

func (b *Bulk) looseKey(c *Collection) []string {
	if c.LooseKey != nil {
		return c.LooseKey
	}
	return b.Resharded[c.Table.Collection]
}

func (b *Bulk) postpone(c *Collection, w looseWrite) {
	if b.loose == nil {
		b.loose = map[*Collection][]looseWrite{}
	}
	b.loose[c] = append(b.loose[c], w)
}

// locate turns a collection's loose writes into writes that each name one shard.
func (b *Bulk) locate(ctx context.Context, c *Collection, writes []looseWrite) error {
	keys, projection := make([]record.Key, len(writes)), slices.Clone(IDOnly)
	for i, w := range writes {
		keys[i] = w.key
	}
	for _, path := range b.looseKey(c) {
		if !strings.HasPrefix(path+".", "_id.") {
			projection = append(projection, call.Doc(path, 1)...)
		}
	}
	if slices.ContainsFunc(writes, func(w looseWrite) bool { return w.patch != nil }) {
		projection = nil
	}
	stored, written := map[string][]located{}, map[string]bool{}
	keys = slices.CompactFunc(slices.SortedFunc(slices.Values(keys), CompareKeys), func(a, b record.Key) bool { return bytes.Equal(a, b) })
	err := c.FindKeys(ctx, keys, projection, func(key record.Key, document bson.Raw) {
		stored[string(key)] = append(stored[string(key)], located{filterOf(document, b.looseKey(c)), bytes.Clone(document)})
	})
	if err != nil {
		return err
	}
	// An equal _id of another type is found under a key that was not asked for.
	exact := true
	for key := range stored {
		_, asked := slices.BinarySearchFunc(keys, record.Key(key), CompareKeys)
		exact = exact && asked
	}
	for _, w := range writes {
		key := string(w.key)
		if w.patch != nil {
			if w.document = c.patched(stored[key], w.patch); w.document == nil {
				continue
			}
		}
		var next []located
		if w.document != nil {
			document, err := w.document(nil)
			if err != nil {
				return c.fault(w.key, err)
			}
			next = []located{{filterOf(document, b.looseKey(c)), document}}
		}
		b.move(c, w.key, stored[key], next, !written[key], exact)
		stored[key], written[key] = next, true
	}
	return nil
}

// patched returns nil unless the key holds one row. The proof reports anything else.
func (c *Collection) patched(stored []located, patch record.Row) appender {
	if len(stored) != 1 {
		return nil
	}
	row, err := c.Codec.AppendRow(nil, stored[0].document)
	if err != nil {
		return nil
	}
	return func(dst []byte) ([]byte, error) { return c.appendDocument(dst, record.Merge(row, patch)) }
}

// move replaces a key's documents with the next, of which there is one or none. With exact, its _id has no others.
func (b *Bulk) move(c *Collection, key record.Key, stored, next []located, first, exact bool) {
	update := func(from, to located) {
		b.add("update", c, key, func() {
			b.field(c, key, "filter", verbatim(from.filter))
			b.field(c, key, "updateMods", verbatim(to.document))
		})
	}
	// The way back may take a delete and an insert for a new row, a risk that only a planned key has been asked about.
	if c.LooseKey == nil && len(stored) == 1 && len(next) == 1 && (c.Table.EveryVersion || c.Table.Excludes()) {
		update(stored[0], next[0])
		return
	}
	for _, old := range stored {
		if len(next) > 0 && bytes.Equal(old.filter, next[0].filter) {
			continue
		}
		b.add("delete", c, key, func() { b.field(c, key, "filter", verbatim(old.filter)) })
		b.writes[len(b.writes)-1].early = first && !b.keepsOrder(c)
	}
	for _, to := range next {
		if !slices.ContainsFunc(stored, func(old located) bool { return bytes.Equal(old.filter, to.filter) }) {
			b.add("insert", c, key, func() { b.field(c, key, "document", verbatim(to.document)) })
			b.writes[len(b.writes)-1].vacant = exact
			continue
		}
		update(to, to)
	}
}

func verbatim(document []byte) appender {
	return func(dst []byte) ([]byte, error) { return append(dst, document...), nil }
}

// filterOf matches a document by _id and shard key. To MongoDB a field of the shard key that is absent is null.
func filterOf(document bson.Raw, shardKey []string) []byte {
	start, dst := bsoncore.AppendDocumentStart(nil)
	for i, path := range slices.Concat([]string{"_id"}, shardKey) {
		if i > 0 && path == "_id" {
			continue
		}
		value, err := bsoncore.Document(document).LookupErr(strings.Split(path, ".")...)
		if err != nil {
			value = bsoncore.Value{Type: bsoncore.TypeNull}
		}
		dst = bsoncore.BuildDocumentElement(dst, path, bsoncore.AppendValueElement(nil, "$eq", value))
	}
	return CloseDocument(dst, start)
}
