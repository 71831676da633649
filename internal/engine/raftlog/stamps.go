package raftlog

import (
	"sort"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
	"github.com/tidemark/tidemark/internal/engine/raftlog/raftlogpb"
)

// A group that is put back to a backup may use a term again, for other entries. So each leader stamps
// its term with the random name of its run, which no restore brings back. A stamp goes wherever the
// term's first entry does, and is durable before that entry is.

// attachStamps puts the stamps of the terms that begin in an append into its Context, which raft does not use there.
func (s *session) attachStamps(m *raftpb.Message) {
	var begun []uint64
	term := m.GetLogTerm()
	for _, e := range m.GetEntries() {
		if e.GetTerm() != term {
			term = e.GetTerm()
			begun = append(begun, term)
		}
	}
	if begun != nil {
		m.Context, _ = proto.Marshal(&raftlogpb.Lineage{Stamps: s.stamps.Of(begun)}) // Numbers always have an encoding.
	}
}

// noteStamps takes what attachStamps has put into a message.
func (s *session) noteStamps(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgApp || len(m.GetContext()) == 0 {
		return
	}
	if attached := new(raftlogpb.Lineage); proto.Unmarshal(m.GetContext(), attached) == nil {
		s.stamps.Note(attached.GetStamps())
	}
}

// openings hashes the first command of each of the latest terms. That tells two uses of a term apart in a log with no stamps.
// An entry that cannot be read only proves nothing.
func (l *Log) openings(terms []uint64) map[uint64]uint64 {
	const latest, hashedBytes = 64, 64 << 10
	hashes, base, last := map[uint64]uint64{}, l.store.Base(), l.store.Last()
	for _, term := range terms[max(len(terms)-latest, 0):] {
		start := base.Index + 1 + uint64(sort.Search(int(last.Index-base.Index), func(i int) bool {
			found, _ := l.store.Term(base.Index + 1 + uint64(i))
			return found >= term
		}))
		if before, err := l.store.Term(start - 1); err != nil || before >= term {
			continue
		}
		var first disk.Mark
		var size int
		err := l.store.Outline(start, last.Index, func(entry disk.Mark, dataBytes int) bool {
			first, size = entry, dataBytes
			return size == 0
		})
		if err != nil || first.Term != term || size == 0 {
			continue
		} else if size > hashedBytes {
			hashes[term] = uint64(size)
		} else if entries, err := l.store.Read(first.Index, first.Index, size); err == nil && entries[0].Term == term {
			hashes[term] = xxh3.HashSeed(entries[0].Data, first.Index)
		}
	}
	return hashes
}

// disagree reports whether two logs have different numbers for one term.
func disagree(a, b map[uint64]uint64) bool {
	for term, number := range a {
		if other, known := b[term]; known && other != number {
			return true
		}
	}
	return false
}
