package disk

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"
)

// Options tune a Store.
type Options struct {
	// SegmentBytes is the size at which a new file starts.
	SegmentBytes int64
	// CacheBytes bounds the newest entries that are kept in memory.
	CacheBytes int
	// Sync makes appended entries durable: (*os.File).Sync.
	Sync func(*os.File) error
	// Spent is the last entry whose data may be damaged without failing Open.
	Spent uint64
	// Alone says that no peer has the entries, so none is ever replaced, and even the last write must not pass for a torn one.
	Alone bool
}

// Store is a run of entries in a folder of segment files. It shows only
// entries that are durable.
type Store struct {
	dir     string
	options Options
	out     *bufio.Writer
	end     *os.File // nil unless Alone

	removing sync.Mutex // held while files are removed from the front
	staging  sync.Mutex // held while the tail is written or cut back

	mu          sync.RWMutex
	segments    []*segment // never empty
	recent      []Entry    // the cache: a suffix of the log
	recentBytes int
	closed      bool
	staged      []stagedEntry
	failure     error // of a write or a sync
}

// Open opens the log in dir, or starts one there that follows base.
func Open(dir string, base Mark, options Options) (*Store, error) {
	segments, err := load(dir, base, options.Spent)
	if err != nil {
		return nil, err
	}
	s := &Store{dir: dir, options: options, segments: segments, out: bufio.NewWriterSize(nil, 64<<10)}
	if options.Alone {
		if s.end, err = openEnd(dir); err != nil {
			return nil, errors.Join(err, closeAll(segments))
		}
	}
	return s, nil
}

func load(dir string, base Mark, spent uint64) ([]*segment, error) {
	if err := MakeDir(dir); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	files = slices.DeleteFunc(files, func(f os.DirEntry) bool { return !strings.HasSuffix(f.Name(), ".seg") })
	end, err := readEnd(dir)
	if err != nil {
		return nil, err
	}
	if len(files) == 0 && end > base.Index {
		return nil, withWayOn(errLastWrite, dir)
	} else if len(files) == 0 {
		first, err := createSegment(dir, base)
		return []*segment{first}, err
	}
	var segments []*segment
	for i, file := range files {
		path := filepath.Join(dir, file.Name())
		s, err := openSegment(path, i == len(files)-1, spent, end)
		if err != nil {
			return nil, errors.Join(withWayOn(err, dir), closeAll(segments))
		}
		segments = append(segments, s)
		if file.Name() != segmentName(s.base) || i > 0 && segments[i-1].last() != s.base {
			return nil, errors.Join(fmt.Errorf("%s: %w: the entries before this file are missing", path, ErrCorrupt), closeAll(segments))
		}
	}
	return segments, syncPath(dir)
}

func closeAll(segments []*segment) (err error) {
	for _, s := range segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

// Close closes the files.
func (s *Store) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed = true; s.end != nil {
		return errors.Join(closeAll(s.segments), s.end.Close())
	}
	return closeAll(s.segments)
}

// Base returns the entry before the first.
func (s *Store) Base() Mark {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.segments[0].base
}

// Last returns the last entry, or the base if there is none.
func (s *Store) Last() Mark {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.tail().last()
}

func (s *Store) tail() *segment { return s.segments[len(s.segments)-1] }

// find returns the segment that holds an index. The caller holds mu.
func (s *Store) find(index uint64) (*segment, error) {
	if base := s.segments[0].base.Index; index <= base {
		return nil, fmt.Errorf("%w: entry %d is gone, and the oldest is %d", ErrTrimmed, index, base+1)
	}
	i := sort.Search(len(s.segments), func(i int) bool { return s.segments[i].lastIndex() >= index })
	if i == len(s.segments) {
		return nil, ErrMissing
	}
	return s.segments[i], nil
}

// Term returns the term of an index from the base to the last.
func (s *Store) Term(index uint64) (uint64, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if base := s.segments[0].base; index == base.Index {
		return base.Term, nil
	}
	seg, err := s.find(index)
	if err != nil {
		return 0, err
	}
	return seg.at(index).term, nil
}

// Outline visits the entries from first to last, without reading their data,
// until visit returns false.
func (s *Store) Outline(first, last uint64, visit func(entry Mark, dataBytes int) bool) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for index := first; index <= last; index++ {
		seg, err := s.find(index)
		if err != nil {
			return err
		}
		at := seg.at(index)
		if !visit(Mark{Term: at.term, Index: index}, int(at.end-seg.at(index-1).end-recordBytes)) {
			break
		}
	}
	return nil
}

// BytesAfter returns the room that the entries after an index take.
func (s *Store) BytesAfter(index uint64) (total int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, seg := range slices.Backward(s.segments) {
		if seg.lastIndex() < index {
			break
		}
		total += seg.size() - seg.at(max(index, seg.base.Index)).end
	}
	return total
}

// Read returns the entry first, and maybe more: up to last, and up to maxBytes.
func (s *Store) Read(first, last uint64, maxBytes int) ([]Entry, error) {
	for {
		cached, span, err := s.locate(first, last, maxBytes)
		if err != nil || cached != nil {
			return cached, err
		}
		// Trim or Replace may have closed the file since.
		if entries, err := span.read(); !errors.Is(err, os.ErrClosed) {
			return entries, err
		}
	}
}

// span is where some consecutive entries are in a file.
type span struct {
	segment     *segment
	first, last uint64
	start, end  int64
}

func (s *Store) locate(first, last uint64, maxBytes int) ([]Entry, span, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return nil, span{}, os.ErrClosed
	}
	seg, err := s.find(first)
	if err != nil {
		return nil, span{}, err
	}
	start := seg.at(first - 1).end
	last = first + uint64(sort.Search(int(min(last, seg.lastIndex())-first), func(i int) bool {
		return seg.at(first+uint64(i)+1).end-start > int64(maxBytes)
	}))
	if len(s.recent) > 0 && first >= s.recent[0].Index {
		oldest := s.recent[0].Index
		return slices.Clone(s.recent[first-oldest : last-oldest+1]), span{}, nil
	}
	return nil, span{segment: seg, first: first, last: last, start: start, end: seg.at(last).end}, nil
}

func (p span) read() ([]Entry, error) {
	b := make([]byte, p.end-p.start)
	if _, err := p.segment.file.ReadAt(b, p.start); err != nil {
		return nil, fmt.Errorf("read entry %d of %s: %w", p.first, p.segment.file.Name(), err)
	}
	entries := make([]Entry, 0, p.last-p.first+1)
	for index := p.first; index <= p.last; index++ {
		e, ok := decodeEntry(b, p.segment.salt, index)
		if !ok {
			return nil, fmt.Errorf("%s: %w", p.segment.file.Name(), damaged(index, p.end-int64(len(b))))
		}
		entries = append(entries, e)
		b = b[recordBytes+len(e.Data):]
	}
	return entries, nil
}
