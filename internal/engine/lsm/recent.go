package lsm

import (
	"bytes"
	"sync/atomic"
)

const (
	recentSlots = 1 << 15
	// maxRecentBytes is the largest key and value that are kept.
	maxRecentBytes = 1 << 10
	// A batch of more than maxRecentKeys is a backlog, which nobody is about to read.
	maxRecentKeys = 2048
)

// recents has the last write to a key with each hash, so that a hot or newly
// written key is read without a search of the memtables. A write enters it
// before its commit starts.
type recents [recentSlots]atomic.Pointer[recent]

type recent struct {
	commit uint64
	key    []byte
	// value is nil for a deleted key.
	value []byte
}

func (b *Batch) noteRecent(hash, commit uint64, key, value []byte, deleted bool) {
	slot := &b.db.recents[hash%recentSlots]
	if len(key)+len(value) > maxRecentBytes || b.Count() > maxRecentKeys {
		slot.Store(nil)
		return
	}
	both := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	entry := &recent{commit: commit, key: both[:len(key)]}
	if !deleted {
		entry.value = both[len(key):]
	}
	slot.Store(entry)
}

// recentWrite returns the last write to a key, if that is known and the finder's reader has it.
func (f *Finder) recentWrite(hash uint64, key []byte) *recent {
	entry := f.db.recents[hash%recentSlots].Load()
	if entry == nil || entry.commit > f.commits || entry.commit <= f.db.blanket.Load() || !bytes.Equal(entry.key, key) {
		return nil
	}
	return entry
}
