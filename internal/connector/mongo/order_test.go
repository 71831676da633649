package mongo

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestOrderAcrossShards(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25, Args: []string{"--setParameter", "enableTestCommands=1"}})
	t.Run("DeletesThatGoFirstUndoNoWrite", func(t *testing.T) { earlyDeletesUndoNoWrite(t, c) })
	t.Run("GroupsKeepValues", func(t *testing.T) { groupsKeepValues(t, c) })
	t.Run("GroupsReplaceWholeDocuments", func(t *testing.T) { groupsReplaceWholeDocuments(t, c) })
	t.Run("ShortGroupsBecomeUpserts", func(t *testing.T) { shortGroupsBecomeUpserts(t, c) })
	t.Run("RefusedGroupsNameTheRow", func(t *testing.T) { refusedGroupsNameTheRow(t, c) })
	t.Run("GroupsThatTwoShardsRefuseCrashNoRouter", func(t *testing.T) { refusedGroupsCrashNoRouter(t, c) })
	t.Run("GroupsKeepToTheirShard", func(t *testing.T) { groupsKeepToTheirShard(t, c) })
	t.Run("NewRowsAreInserted", func(t *testing.T) { newRowsAreInserted(t, c) })
	t.Run("RefusedInsertsBecomeUpserts", func(t *testing.T) { refusedInsertsBecomeUpserts(t, c) })
	t.Run("ALookupPast16MiBMissesOnlyWhatFollowsInTheLog", func(t *testing.T) { largeLookupMissesOnlyWhatFollows(t, c) })
}

// Each key takes another sequence of four steps, of which the last three are in one batch. A step deletes it, or puts it on one of the shards.
func earlyDeletesUndoNoWrite(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Columns[1].NotNull = true
	f := newFixture(t, c).remap(table, mapping.TableRule{ShardKey: []string{"balance"}, EveryVersion: true}).copying().copied()
	var balances []int64
	for balance := int64(0); len(balances) < 2; balance++ {
		shard, err := shape.ShardOf(f.ctx, f.admin.Collection(f.table.Collection), store.Doc("balance", balance))
		if f.ok(err); shard == c.Sets[len(balances)].Name {
			balances = append(balances, balance)
		}
	}
	var batch []side.Change
	var want []record.Row
	for step, place := range []int64{27, 9, 3, 1} {
		want = nil
		for id := range int64(81) {
			if kind := id / place % 3; kind == 2 {
				batch = append(batch, f.delete(f.key(id)))
			} else {
				want = append(want, account(id, balances[kind], strings.Repeat("x", step)))
				batch = append(batch, f.put(want[len(want)-1]))
			}
		}
		if step == 0 || step == 3 {
			f.replay(batch...)
			f.wantRows(want...)
			batch = nil
		}
	}
}

// The last document is read by a getMore, which may pass over a transaction that its shard has yet to commit.
func largeLookupMissesOnlyWhatFollows(t *testing.T, c *mongotest.Cluster) {
	m := newMover(t, c, false)
	const last = int64(25)
	keys := []record.Key{}
	for id := int64(2); id <= last; id++ {
		m.okay(m.cards.InsertOne(m.ctx, store.Doc("_id", id, "balance", m.to, "note", strings.Repeat("x", 1<<20), "extra", store.Doc("n", 0))))
		keys = append(keys, m.key(id))
	}
	var seen record.Row
	var high side.Positions
	m.commitLate(1, func() {
		ctx, cancel := context.WithTimeout(m.ctx, 5*time.Second)
		defer cancel()
		entries, at, err := m.side.Lookup(ctx, side.LookupRequest{Table: m.table, Keys: keys})
		if ctx.Err() == nil { // or else it has waited for the commit
			m.ok(err)
			seen, high = entries[len(entries)-1].Row, at
		}
	}, func(ctx context.Context) error { return m.update(ctx, m.from, "$set", "note", "new") }, func(ctx context.Context) error {
		_, err := m.cards.UpdateOne(ctx, store.Doc("_id", last, "balance", m.to), store.Doc("$set", store.Doc("note", "new")))
		return err
	})
	missed := seen != nil && !bytes.Equal(seen, card(last, m.to, "new", 0))
	t.Logf("the lookup waited: %t, missed the commit: %t", seen == nil, missed)
	m.require(!missed || slices.ContainsFunc(m.changesSince(high[0]), func(c side.Change) bool { return bytes.Equal(c.Key, m.key(last)) }),
		"the lookup missed a write that is logged before its position")
}
