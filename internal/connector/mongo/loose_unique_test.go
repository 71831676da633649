package mongo

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// The unique column is the shard key, and so lies outside the primary key.
func TestGatewayTakesAUniqueValueOnlyAfterItsHolderHasGone(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25})
	f := newFixture(t, c).remap(accountsWithUniqueNotes(true), mapping.TableRule{ShardKey: []string{"note"}}).live()
	put := func(id int64, note string) record.Op { return f.op(record.Put, id, account(id, 0, note)) }
	f.ok(f.execute(put(1, "seat")).Err)
	for _, leave := range []record.Op{f.op(record.Delete, 1, nil), put(1, "another")} {
		err := f.execute(put(2, "seat"), leave).Err
		f.require(errors.Is(err, side.ErrInvalid), "taking the value before its holder has gone gave %v", err)
	}
	// Whichever of these comes first, the other cannot have seen both rows.
	both := f.side.Execute(f.ctx, f.attempt, []side.Txn{{f.op(record.Get, 1, nil), put(2, "seat")}, {f.op(record.Get, 2, nil), f.op(record.Delete, 1, nil)}})
	f.ok(both[1].Err)
	f.require(both[0].Err != nil || both[0].Rows[0] == nil, "a transaction took the value of a row that it had just read")

	f.ok(f.execute(f.op(record.Delete, 2, nil), put(1, "seat")).Err)
	f.ok(f.execute(put(1, "another"), put(2, "seat")).Err)
	f.ok(f.execute(f.op(record.Delete, 2, nil), put(3, "seat")).Err)
	f.wantRows(account(1, 0, "another"), account(3, 0, "seat"))
}
