package raftlog

import "github.com/tidemark/tidemark/internal/engine/raftlog/disk"

// Location is where an entry's data lies on this replica's disk.
type Location = disk.Location

// Locate lets an engine keep a committed entry's bytes where they are, in place
// of writing them again. The Machine may call it.
func (l *Log) Locate(index uint64) (Location, error) { return l.store.Locate(index) }
