package documents

import (
	"context"
	"slices"
	"sync"

	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// optionBytes is room for what an insert has beside its documents.
const optionBytes = 512

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Insertion is an insert command, into which rows are encoded directly.
type Insertion struct {
	Entries []side.Entry
	command *[]byte
}

// EncodeInsertion leaves out the rows that MongoDB cannot hold, and names them.
func (c *Collection) EncodeInsertion(entries []side.Entry) (_ Insertion, rejected []side.Rejection) {
	buffer, size := buffers.Get().(*[]byte), optionBytes
	for _, entry := range entries {
		size += c.EstimateBytes(entry.Row)
	}
	start, dst := bsoncore.AppendDocumentStart(slices.Grow((*buffer)[:0], size))
	dst = bsoncore.AppendBooleanElement(bsoncore.AppendStringElement(dst, "insert", c.Name()), "ordered", false)
	list, dst := bsoncore.AppendArrayElementStart(dst, "documents")
	for i, entry := range entries {
		grown, err := c.appendDocument(appendItemHeader(dst, bsoncore.TypeEmbeddedDocument, i), entry.Row)
		if err != nil {
			rejected = append(rejected, c.fault(entry.Key, err).Rejection)
			continue
		}
		dst = grown
	}
	*buffer = CloseDocument(CloseDocument(dst, list), start)
	return Insertion{Entries: entries, command: buffer}, rejected
}

// Unfit names the rows that EncodeInsertion would, and holds only one document at a time.
func (c *Collection) Unfit(entries []side.Entry) (rejected []side.Rejection) {
	var document []byte
	for _, entry := range entries {
		var err error
		if document, err = c.appendDocument(document[:0], entry.Row); err != nil {
			rejected = append(rejected, c.fault(entry.Key, err).Rejection)
		}
	}
	return rejected
}

// InsertionOf encodes rows that have been encoded before, and so are known to fit.
func (c *Collection) InsertionOf(entries []side.Entry) Insertion {
	part, _ := c.EncodeInsertion(entries)
	return part
}

// Release gives up the command's memory.
func (in Insertion) Release() { buffers.Put(in.command) }

// Insert sends the command. A row that MongoDB cannot hold gives a *Fault.
func (c *Collection) Insert(ctx context.Context, in Insertion) error {
	if len(in.Entries) == 0 {
		return nil
	}
	_, err := c.runWrites(ctx, *in.command)
	if i, ok := blamed(err, len(in.Entries)); ok {
		return c.fault(in.Entries[i].Key, asWriteError(err))
	}
	if err != nil || !c.proofreads(ctx) {
		return call.WithoutValues(err)
	}
	keys := make([]record.Key, len(in.Entries))
	for i, entry := range in.Entries {
		keys[i] = entry.Key
	}
	return c.proofread(ctx, keys)
}
