package raftlog

import (
	"context"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
	"github.com/tidemark/tidemark/internal/retry"
)

const (
	// syncBytes bounds what one sync covers, so that a long queue commits in steps.
	syncBytes  = 16 << 20
	applyBytes = 8 << 20
)

// write makes everything that has queued up durable with one sync, and only
// then lets raft answer for it.
func (s *session) write(ctx context.Context, saved disk.Vote) error {
	for {
		var batch writeBatch
		select {
		case m := <-s.writes:
			batch.add(m)
		case <-ctx.Done():
			return ctx.Err()
		}
		for len(s.writes) > 0 && batch.bytes < syncBytes {
			batch.add(<-s.writes)
		}
		if batch.term != saved.Term || batch.vote != saved.For {
			saved.Term, saved.For = batch.term, batch.vote
			if err := disk.SaveVote(s.path(voteFile), saved); err != nil {
				return fmt.Errorf("save the vote: %w", err)
			}
		}
		if err := s.store.Append(batch.entries); err != nil {
			return fmt.Errorf("append: %w", err)
		}
		select {
		case s.written <- batch.responses:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

type writeBatch struct {
	term, vote uint64
	entries    []Entry
	bytes      int
	responses  []*raftpb.Message
}

func (b *writeBatch) add(m *raftpb.Message) {
	b.term, b.vote = m.GetTerm(), m.GetVote()
	b.responses = append(b.responses, m.GetResponses()...)
	for _, e := range m.GetEntries() {
		for len(b.entries) > 0 && b.entries[len(b.entries)-1].Index >= e.GetIndex() {
			b.entries = b.entries[:len(b.entries)-1] // a new leader has replaced it
		}
		b.entries = append(b.entries, fromRaft(e))
		b.bytes += len(e.GetData())
	}
}

// apply makes all of a session's calls to the machine.
func (s *session) apply(ctx context.Context) error {
	var told uint64 // the term of the last call of Lead
	defer func() {
		if told != 0 {
			s.machine.Lead(0)
		}
	}()
	for {
		select {
		case <-s.applyWake:
		case reply := <-s.captures:
			reply <- s.capture()
		case <-ctx.Done():
			return ctx.Err()
		}
		s.mu.Lock()
		applied, committed, elected := s.applied, s.committed, s.elected
		s.mu.Unlock()
		if told != 0 && told != elected {
			told = 0
			s.machine.Lead(0)
		}
		if applied >= committed {
			continue
		}
		last, err := s.applyNext(applied+1, committed)
		if err != nil {
			return err
		}
		if told == 0 && s.takeLead(last) {
			told = last.Term
			s.machine.Lead(told)
		}
		s.applyWake.Raise()
	}
}

func (s *session) applyNext(first, committed uint64) (disk.Mark, error) {
	entries, err := s.store.Read(first, committed, applyBytes)
	if err != nil {
		return disk.Mark{}, err
	}
	last := disk.Mark{Term: entries[len(entries)-1].Term, Index: entries[len(entries)-1].Index}
	results, err := s.machine.Apply(entries)
	if err == nil && results != nil && len(results) != len(entries) {
		err = fmt.Errorf("the engine gave %d results for %d entries", len(results), len(entries))
	}
	if err != nil {
		return last, fmt.Errorf("apply entries %d to %d: %w", first, last.Index, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.applied = last.Index
	s.settle(entries, results)
	s.announce()
	return last, nil
}

// takeLead opens the log to proposals if the entry just applied is the one that
// this replica logged on its election, which is still the last in its log.
func (s *session) takeLead(applied disk.Mark) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.elected != applied.Term {
		return false
	}
	s.leadTerm, s.nextIndex = s.elected, applied.Index+1
	s.announce()
	return true
}

// trim removes files, which is too slow to do between two syncs.
func (s *session) trim(ctx context.Context) error {
	for retry.Sleep(ctx, tickEvery) == nil {
		if err := s.store.Trim(s.trimmable.Load()); err != nil {
			return fmt.Errorf("trim: %w", err)
		}
	}
	return ctx.Err()
}
