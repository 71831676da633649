package shard

import (
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

// keptMisses is twice as many commands as a leader can have under way.
const keptMisses = 16 << 10

// withMiss adds to a digest the transaction that ends before an item.
func withMiss(digest uint64, item int) uint64 {
	return xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, uint64(item)), digest) | 1
}

// recentMisses has the misses of the latest commands that had any. It is safe for concurrent use.
type recentMisses struct {
	mu     sync.Mutex
	latest [keptMisses]struct{ index, digest uint64 }
}

func (m *recentMisses) note(index, digest uint64) {
	if digest != 0 {
		m.mu.Lock()
		defer m.mu.Unlock()
		kept := &m.latest[index%keptMisses]
		kept.index, kept.digest = index, digest
	}
}

// Missed reports whether this replica is known to have had the same misses in a command that it has applied.
func (s *Shard) Missed(misses *pb.Misses) bool {
	s.misses.mu.Lock()
	defer s.misses.mu.Unlock()
	kept := s.misses.latest[misses.Index%keptMisses]
	return kept.index == misses.Index && kept.digest == misses.Digest
}
