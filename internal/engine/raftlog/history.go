package raftlog

import (
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
)

var errOtherHistory = errors.New("this disk has entries that its group gave up when every replica was put back to an earlier backup; " +
	"save what you need from it, and start the replica with an empty folder")

// termByClock is the term from which a group goes on when all its replicas have started together.
//
// They may all have been put back to a backup, and would then count through the terms that they
// had used since, with other entries. Going on from the second of the clock gives the new history
// later terms than any of those. A wrong clock only costs that, since any higher term is safe.
func termByClock(term uint64, now time.Time) uint64 {
	seconds := now.Unix() - time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	if seconds < 0 || seconds >= 1<<(lifeShift-1) {
		return term
	}
	return max(term, term>>lifeShift<<lifeShift+uint64(seconds))
}

// lastApplied names the last entry that the engine holds, or is zero if the log lacks that.
func (l *Log) lastApplied() disk.Mark {
	index := l.Status().Applied
	term, err := l.store.Term(index)
	if err != nil {
		return disk.Mark{}
	}
	return disk.Mark{Term: term, Index: index}
}

// lacks reports whether the log is sure not to hold an entry.
func (l *Log) lacks(entry disk.Mark) bool {
	term, err := l.store.Term(entry.Index)
	return entry.Index > 0 && term != entry.Term && !errors.Is(err, disk.ErrTrimmed)
}
