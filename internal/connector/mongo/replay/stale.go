package replay

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file keeps partial changes off the rows that have landed and may be out of date. Together they would make a row that the source never had.

// pagesPerLook bounds one answer, since a busy key is in many pages.
const pagesPerLook = 32

// entryOf stands in the index for a key in the pages whose ids have a prefix.
func entryOf(prefix string, key record.Key) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(key)), xxh3.HashString(prefix)), key...)
}

// withoutStalePatches leaves out the partial changes of keys that have a note. The batch that settles the note brings them.
func (s *Receiver) withoutStalePatches(ctx context.Context, v *store.View, wide side.Wide, changes []side.Change) ([]side.Change, error) {
	if len(v.Staged) == 0 {
		return changes, nil
	}
	patches := map[side.Lane]map[string][]int{}
	for i, c := range changes {
		if g := v.StagingOf(c.Table.Name); g.Indexed && isPartial(c) {
			lane := s.laneUnder(wide, c)
			if patches[lane] == nil {
				patches[lane] = map[string][]int{}
			}
			entry := string(entryOf(s.pagesOf(g, lane), c.Key))
			patches[lane][entry] = append(patches[lane][entry], i)
		}
	}
	if len(patches) == 0 {
		return changes, nil
	}
	changes = slices.Clone(changes)
	for lane, sought := range patches {
		for more := true; more && len(sought) > 0; {
			pages, err := s.pagesWith(ctx, lane, slices.Collect(maps.Keys(sought)))
			if err != nil {
				return nil, err
			}
			for _, p := range pages {
				for _, entry := range p.Noted {
					for _, i := range sought[string(entry)] {
						changes[i].Table = nil
					}
					delete(sought, string(entry))
				}
			}
			more = len(pages) == pagesPerLook
		}
	}
	return slices.DeleteFunc(changes, func(c side.Change) bool { return c.Table == nil }), nil
}

// completable returns the stubs that a load may complete. One whose key has a note lacks the changes that were noted.
func (s *Receiver) completable(ctx context.Context, v *store.View, t *record.Table, held map[string]documents.Holding) (map[string]bool, error) {
	var stubs []side.Change
	for key, h := range held {
		if h.Stub != nil {
			stubs = append(stubs, side.Change{Kind: side.Put, Table: t, Key: record.Key(key), Row: h.Stub})
		}
	}
	stubs, err := s.withoutStalePatches(ctx, v, "", stubs)
	if err == nil { // a load does not know whether the table has been widened
		stubs, err = s.withoutStalePatches(ctx, v, side.Wide("").With(t.Name), stubs)
	}
	keys := map[string]bool{}
	for _, c := range stubs {
		keys[string(c.Key)] = true
	}
	return keys, err
}

// pagesWith returns some of the pages that have any of the entries.
func (s *Receiver) pagesWith(ctx context.Context, lane side.Lane, entries []string) ([]page, error) {
	values := make([][]byte, len(entries))
	for i, entry := range entries {
		values[i] = []byte(entry)
	}
	filter := store.Doc(store.NotedField, store.Doc("$in", values), "place", s.Guards.PlaceOf(lane))
	found, err := s.shelfOf(lane).Find(ctx, filter, options.Find().SetProjection(store.Doc(store.NotedField, 1)).SetLimit(pagesPerLook))
	return store.All[page](ctx, found, err)
}
