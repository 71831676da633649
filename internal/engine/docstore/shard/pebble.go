package shard

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/engine/lsm"
)

const (
	cacheBytes    = 512 << 20
	memTableBytes = 64 << 20
	maxMemTables  = 4
	// Loads wait at this depth of level 0, long before Pebble would stop every write.
	busySublevels = 32
)

func pebbleOptions() *pebble.Options {
	options := lsm.Options(cacheBytes)
	options.MemTableSize, options.MemTableStopWritesThreshold = memTableBytes, maxMemTables
	// No flushed file spans the index of pages, or each read of a loaded document would search that file too.
	// Nor does a file of documents hold anything else, so damage to it loses only documents.
	options.Experimental.SpanPolicyFunc = lsm.CutAt(byte(documentSpace), byte(documentSpace+1), byte(pageSpace), byte(sparePageSpace), byte(rollSpace), byte(rollSpace+1))
	options.L0CompactionThreshold = 8
	options.L0StopWritesThreshold, options.LBaseMaxBytes = 1000, 512<<20
	options.FlushSplitBytes, options.TargetFileSizes[0] = 32<<20, 16<<20
	// All but the smallest documents go to blob files, so that compactions move only keys.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: 100,
			RewriteMinimumAge: 5 * time.Minute, TargetGarbageRatio: 0.2,
		}
	}
	return options
}

// Upkeep says how the stored state stands.
type Upkeep struct {
	// Durable is the last command that would survive a crash.
	Durable uint64
	// Busy says that flushes or compactions are behind, so bulk writes should wait.
	Busy bool
}

// Upkeep lets go of abandoned snapshots, and reports on the stored state. It
// fails once a page or a file has been found damaged, and must not be called after Close.
func (s *Shard) Upkeep() (Upkeep, error) {
	if fault := s.db.fault.Load(); fault != nil {
		return Upkeep{}, *fault
	}
	if err := s.db.Fault(); err != nil {
		return Upkeep{}, err
	}
	s.held.dropOlderThan(holdTime)
	metrics := s.db.Metrics()
	upkeep := Upkeep{Busy: metrics.MemTable.Size >= (maxMemTables-1)*memTableBytes || metrics.Levels[0].Sublevels >= busySublevels}
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: progressSpace.first(), UpperBound: lsm.End, OnlyReadGuaranteedDurable: true})
	if err != nil {
		return upkeep, err
	}
	defer it.Close()
	if !it.First() {
		return upkeep, it.Error()
	}
	flushed, err := decodeProgress(it.Value())
	upkeep.Durable = flushed.Applied
	return upkeep, err
}

// Flush makes every command applied so far durable. It must not be called after Close.
func (s *Shard) Flush() error { return s.db.Flush() }
