package documents

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	maxDocumentBytes = 16 << 20
	// CommandBytes and commandWrites bound a command, unless it is one large write.
	CommandBytes  = 8 << 20
	commandWrites = 50_000
	// changeField is where a bulkWrite has an update's replacement, modifiers or pipeline.
	changeField = "updateMods"
)

// appendDocument appends a row's document, unless MongoDB cannot hold it.
func (c *Collection) appendDocument(dst []byte, row record.Row) ([]byte, error) {
	grown, err := c.Codec.AppendDocument(dst, row)
	if err != nil {
		return dst, err
	}
	if size := len(grown) - len(dst); size > maxDocumentBytes {
		return dst, fmt.Errorf("the document has %d bytes, over MongoDB's limit of 16 MiB", size)
	}
	return grown, nil
}

// Grow makes room for so many more writes, of about so many bytes.
func (b *Bulk) Grow(writes, bytes int) {
	b.buffer, b.writes = slices.Grow(b.buffer, bytes), slices.Grow(b.writes, writes)
}

// EstimateBytes is about the size of a row's document.
func (c *Collection) EstimateBytes(row record.Row) int { return len(row) + c.fieldBytes }

func (c *Collection) fault(key record.Key, err error) *Fault {
	failure, _ := errors.AsType[*WriteError](err)
	return &Fault{side.Rejection{Table: c.Table, Key: key, Reason: err.Error(), Collides: failure != nil && failure.code == codeDuplicateKey}}
}

// Bulk gathers writes to any collections, to be sent within a transaction. Those of one key keep their order.
type Bulk struct {
	// AnyOrder says that different keys may change places even where their values could collide.
	AnyOrder bool
	// Hopeful lets the rows of PutAgain and Replace share updates on a sharded cluster, and those of PutNew be inserted. Send may then give ErrHopeFailed.
	Hopeful bool
	// Singly sends each write in a command of its own. See WantsSingly.
	Singly bool
	// Resharded has, by collection, the fields of a shard key that was not planned. It is for Put, PutOver and Delete.
	Resharded map[string][]string

	loose  map[*Collection][]looseWrite
	buffer []byte
	writes []bulkWrite
	// err is the first row that could not be encoded.
	err error
}

// bulkWrite is one write, whose fields other than the first are in the buffer.
type bulkWrite struct {
	verb       string
	collection *Collection
	key        record.Key
	from, to   int
	// early marks a delete that can go before all other writes.
	early bool
	// expected marks an upsert whose key is likely to hold a document.
	expected bool
	// again marks an upsert of a whole row whose key may well hold a document.
	again bool
	// hoped marks an insert that stands in for an upsert.
	hoped bool
	// vacant marks an insert whose _id no read has found on any shard, or is deleted first.
	vacant bool
}

func (w bulkWrite) size() int { return w.to - w.from }

// fingerprint is equal for writes to one document.
func (w bulkWrite) fingerprint() uint64 {
	return xxh3.HashSeed(w.key, xxh3.HashString(w.collection.Name()))
}

type appender func(dst []byte) ([]byte, error)

func (b *Bulk) field(c *Collection, key record.Key, name string, value appender) {
	grown, err := value(bsoncore.AppendHeader(b.buffer, bsoncore.TypeEmbeddedDocument, name))
	if err == nil {
		b.buffer = grown
	} else if b.err == nil {
		b.err = c.fault(key, err)
	}
}

// add adds a write, whose fields are appended to the buffer by fields.
func (b *Bulk) add(verb string, c *Collection, key record.Key, fields func()) {
	from := len(b.buffer)
	fields()
	b.writes = append(b.writes, bulkWrite{verb: verb, collection: c, key: key, from: from, to: len(b.buffer)})
}

// write adds a delete of the key, or else an update of it by change.
func (b *Bulk) write(c *Collection, key record.Key, upsert bool, change appender) {
	if b.looseKey(c) != nil {
		b.postpone(c, looseWrite{key: key, document: change})
		return
	}
	verb := "delete"
	if change != nil {
		verb = "update"
	}
	b.add(verb, c, key, func() {
		b.field(c, key, "filter", func(dst []byte) ([]byte, error) { return c.Codec.AppendIDDocument(dst, key) })
		if change != nil {
			b.field(c, key, changeField, change)
			b.buffer = bsoncore.AppendBooleanElement(b.buffer, "upsert", upsert)
		}
	})
}

// Delete removes whatever the key holds.
func (b *Bulk) Delete(c *Collection, key record.Key) { b.write(c, key, false, nil) }

// Vacate is Delete as a key's first write, and goes before the writes of all other keys.
func (b *Bulk) Vacate(c *Collection, key record.Key) {
	if b.Delete(c, key); c.LooseKey == nil {
		b.writes[len(b.writes)-1].early = true
	}
}

// Put stores a whole row, in place of whatever the key holds.
func (b *Bulk) Put(c *Collection, key record.Key, row record.Row) {
	b.write(c, key, true, func(dst []byte) ([]byte, error) { return c.appendDocument(dst, row) })
}

// PutOver is Put of the row that an op has made of a stored document. It returns what the key then holds.
func (b *Bulk) PutOver(c *Collection, stored mapping.Stored, op record.Op, row record.Row) mapping.Stored {
	document, err := c.Codec.AppendOver(make([]byte, 0, len(stored.Document)+len(op.Row)), stored, op, row)
	if len(document) > maxDocumentBytes {
		err = errors.New(rowFaults[codeTooLarge])
	}
	if err == nil && b.Patches(c, stored) {
		b.write(c, op.Key, false, func(dst []byte) ([]byte, error) { return appendDifference(dst, stored.Document, document) })
	} else {
		b.write(c, op.Key, true, func(dst []byte) ([]byte, error) { return append(dst, document...), err })
	}
	return mapping.Stored{Document: document, Row: row, Open: stored.Open}
}

// Replace is Put for a key that is likely to hold a document, which makes it cheaper.
func (b *Bulk) Replace(c *Collection, key record.Key, row record.Row) {
	if b.PutAgain(c, key, row); c.LooseKey == nil {
		b.writes[len(b.writes)-1].expected = true
	}
}

// Patch sets the columns that a partial row knows, if the key holds a document.
func (b *Bulk) Patch(c *Collection, key record.Key, row record.Row) {
	if c.LooseKey != nil {
		b.postpone(c, looseWrite{key: key, patch: row})
		return
	}
	b.write(c, key, false, func(dst []byte) ([]byte, error) {
		start, dst := bsoncore.AppendDocumentStart(dst)
		dst, err := c.Codec.AppendModifiers(dst, row)
		if err != nil {
			return nil, err
		} else if len(row) > pipelineBytes && c.Table.Embeds() {
			dst[int(start)-len(changeField)-2] = byte(bsoncore.TypeArray)
			return appendPipeline(dst[:start], slices.Clone(CloseDocument(dst, start)[start:]))
		}
		return endDocument(dst, start)
	})
}

// Mark stores a marker of a round, or a stub if there is a partial row.
func (b *Bulk) Mark(c *Collection, key record.Key, partial record.Row, round int64) {
	b.write(c, key, true, func(dst []byte) ([]byte, error) {
		start, dst := bsoncore.AppendDocumentStart(dst)
		dst, err := c.Codec.AppendID(dst, key)
		if err != nil {
			return nil, err
		}
		switch {
		case partial != nil:
			dst = appendStub(dst, c.Table, partial)
		case round > 0:
			dst = bsoncore.AppendInt64Element(dst, MarkField, round)
		default:
			dst = bsoncore.AppendBooleanElement(dst, MarkField, true)
		}
		return endDocument(dst, start)
	})
}

func endDocument(dst []byte, start int32) ([]byte, error) {
	if len(dst)-int(start) >= maxDocumentBytes {
		return nil, errors.New(rowFaults[codeTooLarge])
	}
	return CloseDocument(dst, start), nil
}

// CloseDocument ends a document or an array that starts at an offset.
func CloseDocument(dst []byte, start int32) []byte {
	return bsoncore.UpdateLength(append(dst, 0), start, int32(len(dst))+1-start)
}

// appendItemHeader starts element i of an array.
func appendItemHeader(dst []byte, typ bsoncore.Type, i int) []byte {
	return append(strconv.AppendInt(append(dst, byte(typ)), int64(i), 10), 0)
}
