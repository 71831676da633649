package shard

import (
	"bytes"
	"math"

	"github.com/zeebo/xxh3"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// foreseenBytesPerFetcher bounds the documents that a command holds while it is in the log.
const foreseenBytesPerFetcher = 256 << 10

// foresight is a command's workspace, read before the command is logged.
// Commands are applied one at a time, and reading their keys would be half of that work.
type foresight struct {
	items     wire.Items
	workspace *workspace
	// It was read after so many of Pebble's commits, and of the shard's upheavals.
	commits, upheavals uint64
}

// Foresee reads the keys of transactions that are about to be logged, and names in them the items whose documents are damaged or have vanished.
// It returns a Get for each. The caller must call forget once they have been applied, or will not be.
func (s *Shard) Foresee(execute *pb.Execute) (damaged wire.Items, forget func()) {
	f, hash := &foresight{items: execute.Items, upheavals: s.upheavals.Load()}, xxh3.Hash(execute.Items)
	var err error
	f.workspace, err = read(s, func(v view) (*workspace, error) {
		f.commits = v.Commits()
		return fetchWorkspace(v, v.control, f.items, foreseenBytesPerFetcher)
	})
	if execute.Damaged = nil; err != nil { // The command meets the same error.
		return nil, func() {}
	}
	for i, item := range f.workspace.items {
		if slot := f.workspace.slotOf[i]; slot.refuses(item) || slot.mayBeLost() && item.Kind != wire.Put {
			execute.Damaged = append(execute.Damaged, uint32(i))
			get := wire.Item{Kind: wire.Get, Collection: item.Collection, Key: item.Key}
			if !slot.damaged && !slot.vanished {
				get.Body = []byte{1} // It is only in a gap, so a peer that has none may say that it is absent.
			}
			damaged = damaged.Append(get)
		}
	}
	s.foreseen.Store(hash, f)
	return damaged, func() { s.foreseen.CompareAndDelete(hash, f) }
}

// workspaceFor is newWorkspace, which reads again only the keys that have been written since they were foreseen.
func (u *update) workspaceFor(items wire.Items) (*workspace, error) {
	s := u.shard
	if found, ok := s.foreseen.LoadAndDelete(xxh3.Hash(items)); ok {
		f := found.(*foresight)
		if f.upheavals == s.upheavals.Load() && bytes.Equal(f.items, items) {
			for i := range f.workspace.slots {
				slot := &f.workspace.slots[i]
				slot.fetched = slot.fetched && s.db.UnchangedSince(slot.storedKey, f.commits)
			}
			return f.workspace, f.workspace.fetch(s.db, math.MaxInt)
		}
	}
	return newWorkspace(s.db, u.control, items)
}
