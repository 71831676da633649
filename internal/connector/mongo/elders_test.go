package mongo

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestDocumentsFromBeforeTheCutoverAreKnownWithoutTheLog(t *testing.T) {
	t.Parallel()
	cluster := mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25})
	tells := func(table *record.Table) error {
		f := newFixture(t, cluster, table).copying().copied()
		f.table.Columns[2].Excluded = true
		documents := f.admin.Collection("accounts")
		var keys []record.Key
		for id := range int64(5) {
			f.okay(documents.InsertOne(f.ctx, store.Doc("_id", id, "balance", id)))
			keys = append(keys, f.key(id))
		}
		f.moveFence(side.Sealed, side.Live)
		f.okay(documents.ReplaceOne(f.ctx, store.Doc("_id", 2), store.Doc("balance", 7)))
		for _, id := range []int64{1, 4} {
			f.okay(documents.DeleteOne(f.ctx, store.Doc("_id", id)))
			f.okay(documents.InsertOne(f.ctx, store.Doc("_id", id, "balance", id)))
		}
		fresh, err := f.side.MayBeNew(f.ctx, f.table, keys)
		if err == nil && !reflect.DeepEqual(fresh, []record.Key{keys[1], keys[4]}) {
			return fmt.Errorf("%d documents may be new: %x", len(fresh), fresh)
		}
		return err
	}
	onOneShard := accounts()
	onOneShard.Indexes = []record.Index{{Name: "once", Unique: true, Columns: []int{1}}}
	if err := tells(onOneShard); err != nil {
		t.Error(err)
	}
	if err := tells(accounts()); !errors.Is(err, side.ErrAgesUnknown) {
		t.Errorf("a sharded collection gave %v", err)
	}
}
