package read

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Lookup reads the keys from one snapshot, and maps every document back.
func (s *Reader) Lookup(ctx context.Context, request side.LookupRequest) ([]side.Entry, side.Positions, error) {
	if s.onlyConfirms(request) {
		return s.Gather(ctx, []side.LookupRequest{request})
	}
	return s.lookUpAt(ctx, request, func(read func(context.Context) error) (side.Positions, error) {
		return s.atSnapshot(ctx, request.Sample, request.AsOf, read)
	})
}

// onSnapshot runs reads on some snapshot, and returns its high watermark if one is needed.
type onSnapshot func(read func(context.Context) error) (side.Positions, error)

func (s *Reader) lookUpAt(ctx context.Context, request side.LookupRequest, at onSnapshot) (entries []side.Entry, high side.Positions, err error) {
	high, err = at(func(ctx context.Context) error {
		r, err := s.newReader(ctx, request.Table, request.KeysOnly)
		if err == nil {
			entries, err = r.lookup(ctx, membersFor(ctx, r.collection).Hashing(request.Hash), request)
		}
		return err
	})
	if name := request.Table.Collection; err != nil && s.Tables[name] == nil && s.shaper.Barred(ctx, name) {
		entries, err = make([]side.Entry, len(request.Keys)), nil
		for i, key := range request.Keys {
			entries[i].Key = key
		}
	}
	return entries, high, err
}

func (r *reader) lookup(ctx context.Context, in *documents.Collection, request side.LookupRequest) ([]side.Entry, error) {
	keys := request.Keys
	if len(keys) > 0 && dense(r.collection, slices.MinFunc(keys, documents.CompareKeys), slices.MaxFunc(keys, documents.CompareKeys), len(keys)) {
		m := r.matchRequest(request)
		if complete, err := in.FindSpan(ctx, keys, 2*len(keys), r.projection(), m.visit); complete || err != nil {
			return m.entries(), cmp.Or(err, m.room.Refusal())
		}
	}
	m := r.matchRequest(request)
	err := in.FindKeys(ctx, m.distinct(), r.projection(), m.visit)
	return m.entries(), cmp.Or(err, m.room.Refusal())
}

// matcher gives documents, in any order, to the keys that were asked for.
type matcher struct {
	*reader
	keys   []record.Key
	expect []record.Row
	// places has each key's first place, in which found has its entry. Keys that ascend, as
	// a sweep's do, need none: each shard sends its documents in order, so one lies just after last.
	places map[side.RowID]int
	last   int
	found  []side.Entry
	// other, if set, is given the documents that were not asked for.
	other documents.Visitor
	room  *side.Room
}

func (r *reader) match(keys []record.Key, expect []record.Row) *matcher {
	m := &matcher{reader: r, keys: keys, expect: expect, found: make([]side.Entry, len(keys))}
	for i := 1; i < len(keys) && m.places == nil; i++ {
		if documents.CompareKeys(keys[i-1], keys[i]) >= 0 {
			m.places = make(map[side.RowID]int, len(keys))
		}
	}
	for i, key := range slices.Backward(keys) {
		if m.found[i].Key = key; m.places != nil {
			m.places[side.IDOf(nil, key)] = i
		}
	}
	return m
}

// matchRequest gives several keys a room, if their request has none.
func (r *reader) matchRequest(request side.LookupRequest) *matcher {
	m := r.match(request.Keys, request.Expect)
	if m.room = request.Room; m.room == nil && len(request.Keys) > 1 && !request.KeysOnly {
		bytes := side.MaxTxnBytes
		for _, row := range request.Expect {
			bytes += len(row)
		}
		m.room = side.NewRoom(bytes)
	}
	return m
}

func (m *matcher) placeOf(key record.Key) (i int, wanted bool) {
	if m.places != nil {
		i, wanted = m.places[side.IDOf(nil, key)]
		return i, wanted
	}
	const near = 32
	for i := m.last; i < min(m.last+near, len(m.keys)); i++ {
		if bytes.Equal(m.keys[i], key) {
			m.last = i
			return i, true
		}
	}
	m.last, wanted = slices.BinarySearchFunc(m.keys, key, documents.CompareKeys)
	return m.last, wanted
}

func (m *matcher) visit(key record.Key, document bson.Raw) {
	i, wanted := m.placeOf(key)
	if !wanted {
		if m.other != nil {
			m.other(key, document)
		}
		return
	}
	if m.room.Refusal() != nil {
		return
	}
	var want record.Row
	if m.expect != nil {
		want = m.expect[i]
	}
	// A document may be visited twice. Two that differ are twins even where the plan has none, as after a resharding.
	earlier, entry := &m.found[i], m.read(document, want)
	if earlier.Exists() && (m.collection.Place.Loose || entry.Problem != earlier.Problem || !slices.Equal(entry.Row, earlier.Row)) {
		entry = side.Entry{Problem: documents.TwinProblem}
	}
	if entry.Key = earlier.Key; entry.Problem != "" && !m.keysOnly {
		entry.Stored = mapping.DocumentJSON(document)
	}
	if m.room.Take(len(entry.Row)+len(entry.Stored)) == nil {
		m.found[i] = entry
	}
}

func (m *matcher) distinct() (keys []record.Key) {
	if m.places == nil || len(m.places) == len(m.keys) {
		return m.keys
	}
	for _, i := range m.places {
		keys = append(keys, m.keys[i])
	}
	return keys
}

func (m *matcher) entries() []side.Entry {
	for i := 0; i < len(m.keys) && m.places != nil && len(m.places) < len(m.keys); i++ {
		m.found[i] = m.found[m.places[side.IDOf(nil, m.keys[i])]]
	}
	return m.found
}

// dense reports whether n integer keys fill most of the span from first to last.
func dense(c *store.Collection, first, last record.Key, n int) bool {
	t := c.Table
	if len(t.Key) > 1 || !t.Columns[t.Key[0]].Type.IsInteger() {
		return false
	}
	values, err := t.KeyValues(nil, first)
	if err == nil {
		values, err = t.KeyValues(values, last)
	}
	return err == nil && uint64(values[1].Int()-values[0].Int()) < uint64(n+n/4)
}
