package raftlog

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
)

// MaxEntryBytes bounds the data of one entry.
const MaxEntryBytes = disk.MaxEntryBytes

// Config describes one replica.
type Config struct {
	// Dir is a folder that holds this log and nothing else.
	Dir string
	// Peers holds the address of each replica, this one included, in the same
	// order on all of them. There are 1 or 3.
	Peers []string
	// Self is this replica's place in Peers.
	Self    int
	Network *transport.Network
	// Applied is the last index that the engine's stored state holds. Apply
	// goes on from the next one.
	Applied uint64
	// SegmentBytes is the size at which a new segment file starts, and so the
	// grain of Trim. The default is 64 MiB.
	SegmentBytes int64
	// FollowerLagBytes is how much log the leader keeps, in spite of Trim, for
	// a follower that is away. It keeps 16 times as much for one that is
	// catching up. The default is 1 GiB.
	FollowerLagBytes int64
	// Logger defaults to slog.Default.
	Logger *slog.Logger

	// Tests set these to break the disk, and to show what start-up prevents.
	sync      func(*os.File) error
	trustDisk bool
}

func (c Config) withDefaults() (Config, error) {
	if len(c.Peers) != 1 && len(c.Peers) != 3 {
		return c, fmt.Errorf("a replicated log has 1 or 3 replicas, not %d", len(c.Peers))
	}
	if c.Self < 0 || c.Self >= len(c.Peers) {
		return c, fmt.Errorf("replica %d is not one of the %d peers", c.Self, len(c.Peers))
	}
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 64<<20)
	c.FollowerLagBytes = cmp.Or(c.FollowerLagBytes, 1<<30)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.sync == nil {
		c.sync = (*os.File).Sync
	}
	return c, nil
}

func (c Config) diskOptions(cacheBytes int) disk.Options {
	return disk.Options{SegmentBytes: c.SegmentBytes, CacheBytes: cacheBytes, Sync: c.sync}
}

// Entry is one committed entry. Indexes start at 1 and have no gaps. Each new
// leader logs an entry with no Data, or two if it has peers. Data is shared: keep it, but never change it.
type Entry = disk.Entry

// Machine is the engine that a log drives. Its methods are called one at a
// time. They may call Trim, Status and BytesAfter, but nothing that waits for
// the log. An error from Apply or Restore stops the log.
type Machine interface {
	// Apply takes the next committed entries, in order, on every replica. It
	// need not make them durable. It returns nil, or a result for each entry,
	// which goes to the entry's proposer.
	Apply(entries []Entry) (results []any, err error)
	// Lead says that this replica now leads in term, and that every earlier
	// entry has been applied. Lead(0) says that it no longer does; entries that
	// it had submitted may still come to Apply afterwards.
	Lead(term uint64)
	// Snapshot quickly captures the state as the last Apply left it.
	Snapshot() (Snapshot, error)
	// Restore replaces the whole state by what a Snapshot wrote at index, and
	// makes that durable. The engine keeps its readers out meanwhile. If a crash
	// interrupts it, the next Open calls it again.
	Restore(index uint64, r io.Reader) error
}

// Snapshot is an engine's state at one index. It is used while Apply goes on.
type Snapshot interface {
	Write(w io.Writer) error
	Close() error
}

// Status is a replica's view of its group.
type Status struct {
	Term uint64
	// Leader is the leader's place in Peers, or NoLeader.
	Leader int
	// Leading says that this replica takes proposals.
	Leading bool
	// Recovering says that this replica has started, and has not yet both heard
	// from its peers and caught up with what they held.
	Recovering bool
	// Inherited is the last entry that the group may have had before this replica started.
	Inherited uint64
	// First is the oldest index that Read can return.
	First              uint64
	Committed, Applied uint64
}

// NoLeader stands for a leader that is not known.
const NoLeader = -1
