package raftlog

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
)

const applyBytes = 8 << 20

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

// takeLead opens the log to proposals if the entry just applied is one that
// this replica logged on its election, which is still the last in its log.
// With peers it first logs a second, which shows on their disks that the term has committed.
func (s *session) takeLead(applied disk.Mark) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.elected != applied.Term {
		return false
	}
	if s.nextIndex = applied.Index + 1; len(s.peers) > 0 && s.seconded != s.elected {
		s.seconded = s.elected
		s.enqueue(&Proposal{term: s.elected, done: make(chan struct{})}, 0)
		return false
	}
	s.leadTerm = s.elected
	s.announce()
	return true
}

// trim removes files, which is too slow to do between two syncs.
func (s *session) trim(ctx context.Context) error {
	const trimEvery = 250 * time.Millisecond
	for retry.Sleep(ctx, trimEvery) == nil {
		if err := s.store.Trim(s.trimmable.Load()); err != nil {
			return fmt.Errorf("trim: %w", err)
		}
	}
	return ctx.Err()
}
