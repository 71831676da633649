package replay

import (
	"context"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file lets a re-read delete only what the log has deleted. A row that is absent for another reason was lost by
// the source, and the document may be its last copy. A key is in some page's Gone while its last change is a noted deletion.

const goneField = "gone"

// deletedAmong returns those of some keys, in the pages whose ids have a prefix, that are noted as deleted.
func (s *Receiver) deletedAmong(ctx context.Context, lane side.Lane, prefix string, keys []record.Key) (map[string]bool, error) {
	entries := make([][]byte, len(keys))
	for i, key := range keys {
		entries[i] = entryOf(prefix, key)
	}
	among := store.Doc("$in", entries)
	filter := store.Doc(store.NotedField, among, "place", s.Guards.PlaceOf(lane), "$or", bson.A{store.Doc(goneField, among), store.Doc(goneField, store.Doc("$exists", false))})
	found, err := s.shelfOf(lane).Find(ctx, filter, options.Find().SetProjection(store.Doc(goneField, store.Doc("$ifNull", bson.A{"$" + goneField, "$" + store.NotedField}))))
	pages, err := store.All[page](ctx, found, err)
	gone, deleted := map[string]bool{}, map[string]bool{}
	for _, p := range pages {
		for _, entry := range p.Gone {
			gone[string(entry)] = true
		}
	}
	for i, key := range keys {
		deleted[string(key)] = gone[string(entries[i])]
	}
	return deleted, err
}

// sparingLostRows leaves out of a re-read's changes the deletions of one table that no note bears out.
// It also returns which of the keys that stay noted were deleted.
func (s *Receiver) sparingLostRows(ctx context.Context, v *store.View, lane side.Lane, notes side.Notes, changes []side.Change) (_ []side.Change, deleted func(record.Key) bool, _ error) {
	g, keys := v.StagingOf(notes.Table.Name), slices.Clone(notes.Keys)
	deletes := func(c side.Change) bool { return c.Table == notes.Table && c.Kind == side.Delete }
	for _, c := range changes {
		if deletes(c) {
			keys = append(keys, c.Key)
		}
	}
	if !g.Indexed || len(keys) == 0 {
		return changes, func(record.Key) bool { return true }, nil
	}
	gone, err := s.deletedAmong(ctx, lane, s.pagesOf(g, lane), keys)
	changes = slices.DeleteFunc(slices.Clone(changes), func(c side.Change) bool { return deletes(c) && !gone[string(c.Key)] })
	return changes, func(key record.Key) bool { return gone[string(key)] }, err
}

// revokeDeletions takes the keys that have a row again out of Gone.
func (s *Receiver) revokeDeletions(ctx context.Context, v *store.View, wide side.Wide, changes []side.Change) error {
	back := map[side.Lane][][]byte{}
	for _, c := range changes {
		if g := v.StagingOf(c.Table.Name); g.Indexed && c.Kind == side.Put && !c.Existed {
			lane := s.laneUnder(wide, c)
			back[lane] = append(back[lane], entryOf(s.pagesOf(g, lane), c.Key))
		}
	}
	for lane, entries := range back {
		among := store.Doc("$in", entries)
		filter := store.Doc(store.NotedField, among, goneField, among, "place", s.Guards.PlaceOf(lane))
		if _, err := s.shelfOf(lane).UpdateMany(ctx, filter, store.Doc("$pullAll", store.Doc(goneField, entries))); err != nil {
			return err
		}
	}
	return nil
}
