package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
)

// cachedEntryBytes is roughly what the cache spends on an entry besides its data.
const cachedEntryBytes = 64

// Append makes consecutive entries durable. They replace the entries from
// their first index on. After an error the store takes no more.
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
		tail, err := s.tailWithRoom()
		if err != nil {
			return err
		}
		slots, err := s.write(tail, entries)
		if err != nil {
			// After a failed sync the kernel may show bytes that the disk lacks.
			return errors.Join(err, tail.file.Truncate(tail.size()))
		}
		s.publish(tail, slots, entries[:len(slots)])
		entries = entries[len(slots):]
	}
	return nil
}

func (s *Store) tailWithRoom() (*segment, error) {
	s.mu.RLock()
	tail := s.tail()
	s.mu.RUnlock()
	if tail.size() < s.options.SegmentBytes || len(tail.slots) == 0 {
		return tail, nil
	}
	next, err := createSegment(s.dir, tail.last())
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments = append(s.segments, next)
	return next, nil
}

// write syncs entries to the tail until it is full, and returns their slots.
func (s *Store) write(tail *segment, entries []Entry) ([]slot, error) {
	synced := tail.size()
	s.out.Reset(io.NewOffsetWriter(tail.file, synced))
	slots, end := make([]slot, 0, len(entries)), synced
	for _, e := range entries {
		// The buffer keeps its first error for Flush.
		_, _ = s.out.Write(appendRecord(s.out.AvailableBuffer(), tail.salt, synced, e))
		_, _ = s.out.Write(e.Data)
		end += recordBytes + int64(len(e.Data))
		slots = append(slots, slot{term: e.Term, end: end})
		if end >= s.options.SegmentBytes {
			break
		}
	}
	if err := s.out.Flush(); err != nil {
		return nil, err
	}
	return slots, s.options.Sync(tail.file)
}

func (s *Store) publish(tail *segment, slots []slot, entries []Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	tail.slots = append(tail.slots, slots...)
	s.recent = append(s.recent, entries...)
	for _, e := range entries {
		s.recentBytes += cachedEntryBytes + len(e.Data)
	}
	for s.recentBytes > s.options.CacheBytes {
		s.recentBytes -= cachedEntryBytes + len(s.recent[0].Data)
		s.recent[0] = Entry{}
		s.recent = s.recent[1:]
	}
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
	s.mu.Lock()
	n := 0
	for n < len(s.segments)-1 && s.segments[n].lastIndex() <= upTo {
		n++
	}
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
	segments, err := load(s.dir, Mark{})
	if err != nil {
		return err
	}
	s.mu.Lock()
	old := s.segments
	s.segments, s.recent, s.recentBytes = segments, nil, 0
	s.mu.Unlock()
	return closeAll(old)
}
