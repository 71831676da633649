// Package pagefiles keeps the files that a shard's loaded documents lie in.
// Each is a hard link to a segment of the shard's raft log, so a load is written
// and synced once, and outlives the trimming of the log. The shard's index says
// which bytes of which file count, and holds their checksums.
//
// # Concurrency
//
// Files is safe for concurrent use. Whoever reads holds a Lease, taken before
// its snapshot of the index. A removed file stays open until every lease that
// is older than the removal has ended.
//
// # Files
//
//	ID.pages   a log segment, as package disk writes it; ID is 64 random bits, in hex
package pagefiles

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
)

const nameFormat = "%016x.pages"

// ID names a file. No file has the ID 0.
type ID uint64

// Files is one folder of files.
type Files struct {
	dir   string
	lease atomic.Pointer[Lease]

	mu   sync.RWMutex
	open map[ID]*os.File
	// ended are the leases that are no longer given out, oldest first.
	ended []*Lease
	// growing is the link to segment, which alone may gain pages.
	growing ID
	segment disk.SegmentID
}

// Lease keeps the files readable that were there when it was taken.
type Lease struct {
	holders atomic.Int64
	removed []ID
}

// Open opens or creates the folder.
func Open(dir string) (*Files, error) {
	if err := disk.MakeDir(dir); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	f := &Files{dir: dir, open: map[ID]*os.File{}}
	f.lease.Store(new(Lease))
	for _, entry := range entries {
		var id ID
		if _, err := fmt.Sscanf(entry.Name(), nameFormat, &id); err != nil {
			continue
		}
		if f.open[id], err = os.Open(f.Path(id)); err != nil {
			return nil, errors.Join(err, f.Close())
		}
	}
	return f, nil
}

// Path returns a file's path.
func (f *Files) Path(id ID) string { return filepath.Join(f.dir, fmt.Sprintf(nameFormat, id)) }

// Close closes every file.
func (f *Files) Close() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, file := range f.open {
		err = errors.Join(err, file.Close())
	}
	return err
}

// Link returns the durable link to a segment. A link from an earlier run is
// never used again: copying the node's folder turns it into a file of its own.
// Link and Settled are called one at a time.
func (f *Files) Link(segment disk.SegmentID) (ID, error) {
	if segment == f.segment {
		return f.growing, nil
	}
	id := ID(rand.Uint64() | 1)
	if err := disk.Link(segment.Path, f.Path(id)); err != nil {
		return 0, err
	}
	file, err := os.Open(f.Path(id))
	if err != nil {
		return 0, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.open[id], f.growing, f.segment = file, id, segment
	return id, nil
}

// Settled returns the size of each file that can gain no more pages, given the
// segment that the log has been applied up to.
func (f *Files) Settled(applied disk.SegmentID) (map[ID]int64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if applied != f.segment {
		f.growing, f.segment = 0, disk.SegmentID{}
	}
	sizes := map[ID]int64{}
	for id, file := range f.open {
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		sizes[id] = info.Size()
	}
	delete(sizes, f.growing)
	for _, lease := range f.ended {
		for _, id := range lease.removed {
			delete(sizes, id)
		}
	}
	return sizes, nil
}

// CheckNames fails if a file that is in use is no longer in the folder.
func (f *Files) CheckNames() error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for id := range f.open {
		removed := slices.ContainsFunc(f.ended, func(l *Lease) bool { return slices.Contains(l.removed, id) })
		if _, err := os.Stat(f.Path(id)); err != nil && !removed {
			return err
		}
	}
	return nil
}

// ReadAt fills b.
func (f *Files) ReadAt(id ID, b []byte, offset int64) error {
	f.mu.RLock()
	file := f.open[id]
	f.mu.RUnlock()
	if file == nil {
		return os.ErrNotExist
	}
	_, err := file.ReadAt(b, offset)
	return err
}

// Lease returns a lease, for the caller to end.
func (f *Files) Lease() *Lease {
	lease := f.lease.Load()
	lease.holders.Add(1)
	return lease
}

// End ends one holder's lease.
func (l *Lease) End() { l.holders.Add(-1) }

// Remove deletes files that the index no longer names, not even after a crash.
func (f *Files) Remove(ids []ID) (err error) {
	f.mu.Lock()
	last := f.lease.Swap(new(Lease))
	last.removed, f.ended = ids, append(f.ended, last)
	f.mu.Unlock()
	for _, id := range ids {
		err = errors.Join(err, os.Remove(f.Path(id)))
	}
	return err
}

// CloseRemoved gives back the room of the removed files that nobody can read any more.
func (f *Files) CloseRemoved() (err error) {
	var unused []*os.File
	f.mu.Lock()
	for len(f.ended) > 0 && f.ended[0].holders.Load() == 0 {
		for _, id := range f.ended[0].removed {
			unused = append(unused, f.open[id])
			delete(f.open, id)
		}
		f.ended = slices.Delete(f.ended, 0, 1)
	}
	f.mu.Unlock()
	for _, file := range unused {
		err = errors.Join(err, file.Close())
	}
	return err
}
