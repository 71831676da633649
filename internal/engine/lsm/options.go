package lsm

import (
	"fmt"
	"log/slog"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// Options returns the settings that both engines start from. There is no
// write-ahead log, because a replicated log is one. There is no compression,
// so a span's size on disk is the size of its content.
func Options(cacheBytes int64) *pebble.Options {
	options := &pebble.Options{
		CacheSize:                  cacheBytes, // memtables are charged to the cache too
		DisableWAL:                 true,
		FS:                         newFiles(), // for files that are made to be ingested; a DB has its own
		FormatMajorVersion:         pebble.FormatValueSeparation,
		L0CompactionThreshold:      4,
		MaxOpenFiles:               maxOpenFiles,
		CompactionConcurrencyRange: func() (int, int) { return 1, min(3, runtime.GOMAXPROCS(0)) },
		Logger:                     logger{pebble.DefaultLogger},
	}
	// Random reads would otherwise have Pebble rewrite the files that they pass through.
	options.Experimental.ReadSamplingMultiplier = -1
	options.Levels[0] = pebble.LevelOptions{BlockSize: 8 << 10, IndexBlockSize: 64 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// CutAt has no new file span the start of any of these key spaces, which are in order.
func CutAt(spaces ...byte) pebble.SpanPolicyFunc {
	return func(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
		if i := slices.IndexFunc(spaces, func(space byte) bool { return len(start) == 0 || start[0] < space }); i >= 0 {
			end = []byte{spaces[i]}
		}
		return pebble.SpanPolicy{}, end, nil
	}
}

// maxOpenFiles is well above Pebble's default of 1,000, past which a random read opens a file.
const maxOpenFiles = 8192

type logger struct{ pebble.Logger }

func (logger) Infof(format string, args ...any) {
	slog.Debug("pebble", "event", fmt.Sprintf(format, args...))
}

func (logger) Errorf(format string, args ...any) {
	slog.Error("pebble", "event", fmt.Sprintf(format, args...))
}
