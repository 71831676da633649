// Package documents reads and writes the documents of migrated tables, in
// whatever transaction or snapshot its context has. It knows nothing of fences,
// gates or cursors. Rows are encoded straight into commands, and read straight
// out of replies.
//
// While a table is copied, a key may hold a marker, {_id, _tidemark: true}, or a
// stub, {_id, _tidemark: BinData(the partial row), _tidemark_columns: BinData(their numbers)}.
//
// A Collection may be used from many goroutines, and a Bulk or an Arena from one.
package documents

import (
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

// Collection is a table and the place of its documents.
type Collection struct {
	*mongo.Collection
	Table *record.Table
	Codec *mapping.Codec
	// LooseKey has the fields of the shard key, if any of them lies outside _id.
	LooseKey []string
	// Route is the shard key's hashed field, if that is one of several within _id.
	Route string
	// Misspellings returns filters for the rows that a unique index would misjudge. Writes that bypass the validator need it.
	Misspellings func() bson.A

	// fieldBytes is about what a document takes for its fields' names and types.
	fieldBytes int
	// hashes is what Hashing has the server set in each document.
	hashes bson.D
	// groupsFrom is when the collection takes groups again, if one has failed.
	groupsFrom *atomic.Pointer[time.Time]
}

// Of returns a mapped table's collection in a database.
func Of(db *mongo.Database, t *record.Table) *Collection {
	const besideName = 8
	c := &Collection{Collection: db.Collection(t.Collection), Table: t, Codec: mapping.NewCodec(t), groupsFrom: new(atomic.Pointer[time.Time])}
	for column := range t.Columns {
		c.fieldBytes += len(c.Codec.Path(column)) + besideName
	}
	return c
}
