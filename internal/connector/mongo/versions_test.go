package mongo

import (
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestEveryVersionArrivesWhileUniqueValuesChangeHands(t *testing.T) {
	onEachTopology(t, func(t *testing.T, c *mongotest.Cluster) {
		f := newFixture(t, c, accountsWithUniqueNotes(true))
		f.table.EveryVersion = true
		f.side = f.open()
		f.copying().okay(f.side.Load(f.ctx, f.loadOf(account(1, 0, "a"), account(2, 0, "b"), account(3, 0, "c"))))
		stream, err := f.copied().admin.Collection("accounts").Watch(f.ctx, mongo.Pipeline{})
		f.ok(err)
		defer stream.Close(f.ctx)

		// Each version has a balance of its own. The first batch can keep the log's order, and the second swaps two values.
		want, balance := map[int64][]int64{}, int64(0)
		put := func(id int64, note string) side.Change {
			balance++
			want[id] = append(want[id], balance)
			return f.put(account(id, balance, note))
		}
		f.ok(f.apply(put(1, "x"), put(2, "a"), put(3, "c"), put(3, "c"), put(3, "c")))
		f.ok(f.apply(put(1, "a"), put(3, "c"), put(1, "y"), put(1, "a"), put(2, "y"), put(2, "x"), put(3, "c")))
		f.ok(f.apply(put(4, "last")))
		f.wantRows([]record.Row{account(1, 9, "a"), account(2, 11, "x"), account(3, 12, "c"), account(4, 13, "last")}...)

		got := map[int64][]int64{}
		for got[4] == nil && stream.Next(f.ctx) {
			if seen, ok := stream.Current.Lookup("fullDocument", "balance").AsInt64OK(); ok {
				id := stream.Current.Lookup("documentKey", "_id").AsInt64()
				got[id] = append(got[id], seen)
			}
		}
		for id := range want {
			f.require(slices.Equal(got[id], want[id]), "key %d had the versions %v, want %v (%v)", id, got[id], want[id], stream.Err())
		}
	})
}
