package mongo

import (
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func rereadKeepsWhatTheSourceHasLost(t *testing.T, c *mongotest.Cluster) {
	const rows = 80
	f := staged(t, c, 1000)
	loaded := manyAccounts(rows, 0)
	f.okay(f.side.Load(f.ctx, f.loadOf(loaded...)))
	each := func(from, to int64, change func(id int64) side.Change) {
		var changes []side.Change
		for id := from; id < to; id++ {
			changes = append(changes, change(id))
		}
		f.replay(changes...)
	}
	insert := func(id int64) side.Change { return f.put(loaded[id]) }
	remove := func(id int64) side.Change { return f.delete(f.key(id)) }
	each(0, rows, func(id int64) side.Change {
		update := f.put(account(id, 1, "changed"))
		update.Existed = true
		return update
	})
	each(20, rows, remove)
	each(20, 30, insert)
	f.ok(f.side.Land(f.ctx, f.config.Tables))
	each(30, 40, insert)
	f.reread(nil, 0)
	f.wantRows(loaded[:40]...)
}

func notesOfAnEarlierReleaseStillDelete(t *testing.T, c *mongotest.Cluster) {
	f := staged(t, c, 1000)
	loaded := manyAccounts(5, 0)
	f.okay(f.side.Load(f.ctx, f.loadOf(loaded...)))
	f.replay(f.delete(f.key(3)), f.delete(f.key(4)))
	older, err := f.admin.Collection(f.side.NotesName()).UpdateMany(f.ctx, store.Doc(), store.Doc("$unset", store.Doc("gone", 1)))
	f.require(err == nil && older.ModifiedCount > 0, "no page is as that release wrote it: %v", err)
	f.ok(f.side.Land(f.ctx, f.config.Tables))
	f.reread(loaded[:3], 0)
	f.wantRows(loaded[:3]...)
}
