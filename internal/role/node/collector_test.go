package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

func TestWorkerCollectsSoonerAsMoreIsLive(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	ballast := Process{Role: Worker}.tuneCollector()
	await := func(what string, holds func(percent, goalBytes uint64) bool) {
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/goal:bytes"}}
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			runtime.GC()
			if metrics.Read(samples); holds(samples[0].Value.Uint64(), samples[1].Value.Uint64()) {
				return
			}
		}
		t.Fatalf("with %s, GOGC is %d and the goal %d MiB", what, samples[0].Value.Uint64(), samples[1].Value.Uint64()>>20)
	}
	live := make([]byte, 170<<20)
	await("200 MiB live", func(_, goalBytes uint64) bool { return goalBytes < workerHeapBytes+8<<20 })
	if limit := debug.SetMemoryLimit(-1); limit >= 512<<20 {
		t.Errorf("with 200 MiB live, a burst may take the process to %d MiB", limit>>20)
	}
	more := make([]byte, 250<<20)
	await("450 MiB live", func(_, goalBytes uint64) bool { return goalBytes > 550<<20 })
	runtime.KeepAlive(live)
	runtime.KeepAlive(more)
	await("little live", func(percent, _ uint64) bool { return percent == gcPercent })
	runtime.KeepAlive(ballast)
}
