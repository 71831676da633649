package shard

import (
	"fmt"
	"log/slog"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	cacheBytes    = 512 << 20 // memtables are charged to the cache too
	memTableBytes = 64 << 20
	maxMemTables  = 4
	// Loads wait at this depth of level 0, long before Pebble would stop every write.
	busySublevels = 12
)

func pebbleOptions() *pebble.Options {
	options := &pebble.Options{
		CacheSize:                   cacheBytes,
		DisableWAL:                  true,
		FS:                          bufferedFS{vfs.Default},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: maxMemTables,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       1000,
		LBaseMaxBytes:               512 << 20,
		FlushSplitBytes:             32 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, min(3, runtime.GOMAXPROCS(0)) },
		Logger:                      pebbleLogger{pebble.DefaultLogger},
	}
	options.TargetFileSizes[0] = 16 << 20
	options.Levels[0] = pebble.LevelOptions{BlockSize: 8 << 10, IndexBlockSize: 128 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// All but the smallest documents go to blob files, so that compactions move only keys.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: 100,
			RewriteMinimumAge: 5 * time.Minute, TargetGarbageRatio: 0.2,
		}
	}
	return options
}

type pebbleLogger struct{ pebble.Logger }

func (pebbleLogger) Infof(format string, args ...any) {
	slog.Debug("pebble", "event", fmt.Sprintf(format, args...))
}

func (pebbleLogger) Errorf(format string, args ...any) {
	slog.Error("pebble", "event", fmt.Sprintf(format, args...))
}

// Upkeep says how the stored state stands.
type Upkeep struct {
	// Durable is the last command that would survive a crash.
	Durable uint64
	// Busy says that flushes or compactions are behind, so bulk writes should wait.
	Busy bool
}

// Upkeep lets go of abandoned snapshots, and reports on the stored state. It
// must not be called after Close.
func (s *Shard) Upkeep() (Upkeep, error) {
	s.held.dropOlderThan(holdTime)
	metrics := s.db.Metrics()
	upkeep := Upkeep{Busy: metrics.MemTable.Size >= (maxMemTables-1)*memTableBytes || metrics.Levels[0].Sublevels >= busySublevels}
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: progressSpace.first(), OnlyReadGuaranteedDurable: true})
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
