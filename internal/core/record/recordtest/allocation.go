package recordtest

import (
	"runtime"
	"testing"
)

// WithinMemory fails the test if the process allocates over so many MiB in all during work. The test must not be parallel.
func WithinMemory(t *testing.T, mib uint64, work func()) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	if used := (after.TotalAlloc - before.TotalAlloc) >> 20; used > mib {
		t.Errorf("it allocated %d MiB, over the cap of %d", used, mib)
	}
}
