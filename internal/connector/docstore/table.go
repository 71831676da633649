package docstore

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// table is a mapped table with what it takes to convert its rows.
type table struct {
	*record.Table
	codec      *mapping.Codec
	collection string
	nameBytes  []byte // of the collection
	// ruled says that what a write stores depends on the document before it.
	ruled bool
}

func newTable(shape *record.Table) *table {
	name := collectionOf(shape)
	return &table{Table: shape, codec: mapping.NewCodec(shape), collection: name, nameBytes: []byte(name), ruled: shape.KeepsKeySpelling() || shape.KeepsValues()}
}

// note is what the connector keeps with a collection, so that Tamper needs no
// migration file.
type note struct {
	Version int           `json:"version"`
	Table   *record.Table `json:"table"`
}

const noteVersion = 1

func (t *table) declaration() (*pb.Collection, error) {
	text, err := json.Marshal(note{Version: noteVersion, Table: t.Table})
	declared := &pb.Collection{Name: t.collection, Alias: t.Name, Note: text}
	for i, column := range t.Key {
		declared.IdTypes = append(declared.IdTypes, string(t.Columns[column].Type))
		if slices.Contains(t.ShardKey, column) {
			declared.ShardKey = append(declared.ShardKey, uint32(i))
		}
	}
	return declared, err
}

func declaredTable(declared *pb.Collection) (*table, error) {
	var n note
	if err := json.Unmarshal(declared.Note, &n); err != nil || n.Version != noteVersion || n.Table == nil {
		return nil, fmt.Errorf("collection %q has no description of version %d", declared.Name, noteVersion)
	}
	return newTable(n.Table), nil
}

// appendDocument appends a whole row's document, if the store can hold it.
func (t *table) appendDocument(dst []byte, row record.Row) ([]byte, error) {
	grown, err := t.codec.AppendDocument(dst, row)
	if err != nil {
		return dst, err
	}
	if size := len(grown) - len(dst); size > wire.MaxDocumentBytes {
		return dst, fmt.Errorf("its document has %d bytes, and the limit is %d", size, wire.MaxDocumentBytes)
	}
	return grown, nil
}

// rowReader turns documents into rows that share a few large buffers.
type rowReader struct {
	space []byte
	key   record.Key
}

// newRowReader expects about so many bytes of documents.
func newRowReader(documentBytes int) *rowReader {
	return &rowReader{space: make([]byte, 0, documentBytes)}
}

// entry reads what is stored under a key. A nil document is no entry.
func (r *rowReader) entry(t *table, key record.Key, document []byte) side.Entry {
	if document == nil {
		return side.Entry{Key: key}
	}
	if cap(r.space) < len(document) {
		r.space = make([]byte, 0, max(len(document), 16<<10))
	}
	row, err := t.codec.AppendRow(r.space, document)
	if err != nil {
		entry := side.Unreadable(err)
		entry.Key, entry.Stored = key, mapping.DocumentJSON(document)
		return entry
	}
	if r.key = t.AppendKeyOf(r.key[:0], row); !bytes.Equal(r.key, key) {
		return side.Entry{Key: key, Problem: "the document's _id is not the one that it is stored under"}
	}
	r.space = row[len(row):]
	return side.Entry{Key: key, Row: slices.Clip(row)}
}
