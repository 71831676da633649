package raftlog

import (
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
)

// blank stands in for the data of stored entries. Raft looks only at its
// length, so the raft loop never reads the disk; a sender puts the real data in.
// Nothing touches these pages, so they take no memory.
var blank [MaxEntryBytes]byte

func isBlank(data []byte) bool { return len(data) > 0 && &data[0] == &blank[0] }

func toRaft(e Entry) *raftpb.Entry {
	return &raftpb.Entry{Index: &e.Index, Term: &e.Term, Data: e.Data}
}

func fromRaft(e *raftpb.Entry) Entry {
	return Entry{Index: e.GetIndex(), Term: e.GetTerm(), Data: e.GetData()}
}

// raftStorage is the store as raft sees it.
type raftStorage struct {
	log   *Log
	state *raftpb.HardState
}

func (s *raftStorage) members() *raftpb.ConfState {
	members := new(raftpb.ConfState)
	for place := range s.log.config.Peers {
		members.Voters = append(members.Voters, raftID(place))
	}
	return raftpb.EnsureConfState(members)
}

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.state, s.members(), nil
}

func (s *raftStorage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	const overheadBytes = 32
	var entries []*raftpb.Entry
	var size uint64
	err := s.log.store.Outline(lo, hi-1, func(entry disk.Mark, length int) bool {
		if size += uint64(length) + overheadBytes; size > maxSize && len(entries) > 0 {
			return false
		}
		entries = append(entries, toRaft(Entry{Index: entry.Index, Term: entry.Term, Data: blank[:length]}))
		return true
	})
	return entries, raftError(err)
}

func (s *raftStorage) Term(index uint64) (uint64, error) {
	term, err := s.log.store.Term(index)
	return term, raftError(err)
}

func (s *raftStorage) FirstIndex() (uint64, error) { return s.log.store.Base().Index + 1, nil }

func (s *raftStorage) LastIndex() (uint64, error) { return s.log.store.Last().Index, nil }

// Snapshot only tells raft from where to probe once a snapshot has been sent.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	base := s.log.store.Base()
	if base.Index == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &base.Index, Term: &base.Term, ConfState: s.members()}}, nil
}

// raftError returns the very values that raft compares errors with.
func raftError(err error) error {
	switch {
	case errors.Is(err, disk.ErrTrimmed):
		return raft.ErrCompacted
	case errors.Is(err, disk.ErrMissing):
		return raft.ErrUnavailable
	}
	return err
}

// raftLogger passes on raft's warnings. Raft relies on Fatal and Panic not
// returning; it calls them when one of its invariants is broken.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)                       {}
func (raftLogger) Debugf(string, ...any)              {}
func (raftLogger) Info(...any)                        {}
func (raftLogger) Infof(string, ...any)               {}
func (l raftLogger) Warning(v ...any)                 { l.logger.Warn(fmt.Sprint(v...)) }
func (l raftLogger) Warningf(format string, v ...any) { l.logger.Warn(fmt.Sprintf(format, v...)) }
func (l raftLogger) Error(v ...any)                   { l.logger.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(format string, v ...any)   { l.logger.Error(fmt.Sprintf(format, v...)) }
func (l raftLogger) Fatal(v ...any)                   { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (raftLogger) Panic(v ...any)                     { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any)     { panic(fmt.Sprintf(format, v...)) }
