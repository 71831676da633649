package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidemark/tidemark/internal/base/idle"
)

// cachedEntryBytes is roughly what the cache spends on an entry besides its data.
const cachedEntryBytes = 64

// Append makes consecutive entries durable. They replace the entries from
// their first index on. Nothing may be staged. After an error the store takes no more.
func (s *Store) Append(entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	if after, last := entries[0].Index-1, s.Last().Index; after > last || after < s.Base().Index {
		return fmt.Errorf("entry %d does not fit a log that holds %d to %d", after+1, s.Base().Index+1, last)
	} else if after < last {
		if err := s.dropAfter(after); err != nil {
			return err
		}
	}
	for len(entries) > 0 {
		if err := s.makeRoom(); err != nil {
			return err
		}
		staged, err := s.Stage(entries)
		if err == nil {
			err = s.Settle()
		}
		if err != nil {
			return err
		}
		entries = entries[staged:]
	}
	return nil
}

func (s *Store) makeRoom() error {
	s.mu.RLock()
	tail := s.tail()
	s.mu.RUnlock()
	if tail.size() < s.options.SegmentBytes || len(tail.slots) == 0 {
		return nil
	}
	next, err := createSegment(s.dir, tail.last())
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments = append(s.segments, next)
	return nil
}

// Stage writes the first of some consecutive entries, and returns how many. It
// takes those that go on from the last one written, while the file has room.
// They are neither durable nor shown until a Settle that starts afterwards.
func (s *Store) Stage(entries []Entry) (int, error) {
	s.staging.Lock()
	defer s.staging.Unlock()
	s.mu.RLock()
	tail, failure := s.tail(), s.failure
	synced, end, next := tail.size(), s.stagedEnd(), tail.lastIndex()+1+uint64(len(s.staged))
	s.mu.RUnlock()
	if failure != nil || len(entries) == 0 || entries[0].Index != next {
		return 0, failure
	}
	s.out.Reset(io.NewOffsetWriter(tail.file, end))
	written := make([]stagedEntry, 0, len(entries))
	for _, e := range entries {
		if end >= s.options.SegmentBytes && end > headerBytes {
			break
		}
		// The buffer keeps its first error for Flush.
		_, _ = s.out.Write(appendRecord(s.out.AvailableBuffer(), tail.salt, synced, e))
		_, _ = s.out.Write(e.Data)
		end += recordBytes + int64(len(e.Data))
		written = append(written, stagedEntry{e, end})
	}
	if err := s.out.Flush(); err != nil {
		return 0, s.fail(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.staged = append(s.staged, written...)
	return len(written), nil
}

// stagedEntry is an entry in the tail that is not yet durable, and the offset after it.
type stagedEntry struct {
	Entry
	end int64
}

// stagedEnd is the offset after all that has been written to the tail. The caller holds mu.
func (s *Store) stagedEnd() int64 {
	if len(s.staged) == 0 {
		return s.tail().size()
	}
	return s.staged[len(s.staged)-1].end
}

// Settle makes the entries staged so far durable, and shows them. One call may
// run beside Stage, so that the disk works while the next entries are written.
func (s *Store) Settle() error {
	s.mu.RLock()
	tail, count, failure := s.tail(), len(s.staged), s.failure
	synced, end := tail.size(), s.stagedEnd()
	s.mu.RUnlock()
	if count == 0 {
		return failure
	}
	err := idle.WriteInPieces(tail.file, synced, end)
	if err == nil {
		err = s.options.Sync(tail.file)
	}
	if err != nil {
		s.staging.Lock()
		defer s.staging.Unlock()
		return s.fail(err)
	}
	if err := s.publish(count); err != nil {
		return err
	}
	return s.noteEnd()
}

// fail cuts off what is not durable: after a failed sync the kernel may show
// bytes that the disk lacks. The caller holds staging.
func (s *Store) fail(cause error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.staged, s.failure = nil, cause
	return errors.Join(cause, s.tail().file.Truncate(s.tail().size()))
}

func (s *Store) publish(count int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return s.failure
	}
	tail := s.tail()
	for _, e := range s.staged[:count] {
		tail.slots, s.recent = append(tail.slots, slot{term: e.Term, end: e.end}), append(s.recent, e.Entry)
		s.recentBytes += cachedEntryBytes + len(e.Data)
	}
	s.staged = slices.Delete(s.staged, 0, count)
	for s.recentBytes > s.options.CacheBytes {
		s.recentBytes -= cachedEntryBytes + len(s.recent[0].Data)
		s.recent[0] = Entry{}
		s.recent = s.recent[1:]
	}
	return nil
}

// dropAfter removes the end of the log, newest first, so that a crash leaves no gap.
func (s *Store) dropAfter(index uint64) error {
	s.mu.Lock()
	var dropped []*segment
	for s.tail().base.Index > index {
		dropped = append(dropped, s.tail())
		s.segments = s.segments[:len(s.segments)-1]
	}
	tail := s.tail()
	tail.slots = tail.slots[:index-tail.base.Index]
	s.recent, s.recentBytes = nil, 0
	s.mu.Unlock()

	if err := s.remove(dropped); err != nil {
		return err
	}
	return errors.Join(tail.file.Truncate(tail.size()), s.options.Sync(tail.file))
}

// Trim removes the files that hold nothing after upTo, but never the last.
func (s *Store) Trim(upTo uint64) error {
	s.removing.Lock()
	defer s.removing.Unlock()
	s.mu.RLock()
	n := 0
	for n < len(s.segments)-1 && s.segments[n].lastIndex() <= upTo {
		n++
	}
	base := s.segments[n].base
	s.mu.RUnlock()
	if err := s.saveTermsUpTo(base.Term); err != nil {
		return err
	}
	s.mu.Lock()
	dropped := slices.Clone(s.segments[:n])
	s.segments = slices.Delete(s.segments, 0, n)
	s.mu.Unlock()
	return s.remove(dropped)
}

// remove deletes files in order, each durably before the next.
func (s *Store) remove(segments []*segment) error {
	err := closeAll(segments)
	for _, seg := range segments {
		if err != nil {
			break
		}
		err = cmp.Or(os.Remove(filepath.Join(s.dir, segmentName(seg.base))), syncPath(s.dir))
	}
	return err
}

// Move puts the log in the folder from in place of the one in the folder to.
// If a crash interrupts it while from exists, it must be called again.
func Move(from, to string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return Rename(from, to)
}

// Replace is Move for a store that is open.
func (s *Store) Replace(from string) error {
	s.removing.Lock()
	defer s.removing.Unlock()
	if err := Move(from, s.dir); err != nil {
		return err
	}
	segments, err := load(s.dir, Mark{}, s.options.Spent)
	if err != nil {
		return err
	}
	s.mu.Lock()
	old := s.segments
	s.segments, s.recent, s.recentBytes = segments, nil, 0
	s.mu.Unlock()
	return closeAll(old)
}
