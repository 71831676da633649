package mongo

import (
	"errors"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// Replay's lookups give no side.Room.
func TestLookupThatIsGivenNoRoomIsBounded(t *testing.T) {
	t.Parallel()
	table := accounts()
	table.Columns[2].Type = record.JSONB
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}), table).live()
	huge, err := bson.ParseDecimal128("1E+6000")
	f.ok(err)
	request := side.LookupRequest{Table: f.table}
	for id := range int64(12) {
		f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", id, "note", slices.Repeat(bson.A{huge}, 1000))))
		request.Keys = append(request.Keys, f.key(id))
	}
	entries, _, verdict := f.side.Lookup(f.ctx, request)
	if verdict == nil && len(entries)*len(entries[0].Row) > 64<<20 {
		verdict = errors.New("one lookup holds over 64 MiB")
	}
	knownbug.Expect(t, "a lookup with no room is cut by its number of keys alone", "over 64 MiB", verdict)
}
