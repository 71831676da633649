package mongo

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestNullSubDocuments(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"AreFilled": func(t *testing.T, c *mongotest.Cluster) {
			f := withNullParents(t, c)
			f.moveFence(side.Sealed, side.Live)
			f.ok(f.side.Fill(f.ctx, f.side.CollectionOf(f.table), side.Live))
			f.wantNestedNotes("none", "none", "none", "own")
		},
		"AreEdited": func(t *testing.T, c *mongotest.Cluster) {
			f := withNullParents(t, c)
			edits, err := f.side.CollectionOf(f.table).Codec.Unfilled()
			f.ok(err)
			f.ok(f.side.Edit(f.ctx, f.table, edits))
			f.wantNestedNotes("none", "none", "none", "own")
		},
		"TakeAMovedField": func(t *testing.T, c *mongotest.Cluster) {
			f := withNullParents(t, c)
			f.okay(f.admin.Collection("accounts").UpdateMany(f.ctx, store.Doc(), store.Doc("$set", store.Doc("memo", "old"))))
			f.ok(f.side.Edit(f.ctx, f.table, []side.Edit{{From: "memo", To: "meta.inner.note"}}))
			f.wantNestedNotes("old", "old", "old", "own")
		},
	})
}

// withNullParents returns a standby whose notes are two levels down, and have yet to be filled in.
func withNullParents(t *testing.T, c *mongotest.Cluster) *fixture {
	f := newFixture(t, c)
	note := &f.table.Columns[2]
	note.Field, note.Default, note.Omitted = []string{"meta", "inner", "note"}, record.NewRow(record.TextValue("none")), true
	f.side = f.open()
	f.copying().copied()
	for id, meta := range []any{nil, store.Doc("inner", nil), store.Doc(), store.Doc("inner", store.Doc("note", "own"))} {
		f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", int64(id), "balance", int64(0), "meta", meta)))
	}
	return f
}

func (f *fixture) wantNestedNotes(notes ...string) {
	f.Helper()
	for id, want := range notes {
		var stored bson.Raw
		f.ok(f.admin.Collection("accounts").FindOne(f.ctx, store.Doc("_id", int64(id))).Decode(&stored))
		note, _ := stored.Lookup("meta", "inner", "note").StringValueOK()
		f.require(note == want, "the document is %s, want the note %q", stored, want)
	}
}
