package mongo

import (
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestBatchesAreCutByTheSizeOfTheirRows(t *testing.T) {
	t.Parallel()
	table := accounts()
	table.Columns[2].Type = record.JSONB
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}), table).live()
	huge, err := bson.ParseDecimal128("1E+6000")
	f.ok(err)
	var documents []bson.D
	for id := range 10 { // each has 20 KB, and its row 6 MB
		documents = append(documents, store.Doc("_id", id, "note", slices.Repeat(bson.A{huge}, 1000)))
	}
	before := f.head()
	f.okay(f.admin.Collection("accounts").InsertMany(f.ctx, documents))

	chunk, err := f.side.Scan(f.ctx, side.ScanRequest{Table: f.table, MaxBytes: 1 << 20})
	f.require(err == nil && len(chunk.Entries) == 1, "a scan of 1 MiB has %d rows (%v)", len(chunk.Entries), err)
	log, err := f.side.OpenLog(f.ctx, side.LogRequest{After: before})
	f.ok(err)
	defer log.Close()
	for read := 0; read < len(documents); {
		batch, err := log.Next(f.ctx)
		f.require(err == nil && len(batch.Changes) <= 1, "a batch of the log has %d rows (%v)", len(batch.Changes), err)
		read += len(batch.Changes)
	}
}
