package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	gcPercent = 200
	// ballastBytes are never touched, and so take no memory. They keep a node
	// with a small heap and much garbage from collecting hundreds of times a second.
	ballastBytes = 32 << 20

	// A worker collects more often, down to leastGCPercent, to keep its heap
	// within workerHeapBytes and the process within 512 MiB.
	workerHeapBytes = 400 << 20
	leastGCPercent  = 40
	// The pace follows a jump in what is live too late, and returns no free pages. So the runtime also has a limit, of
	// besideHeapBytes more than the heap may take. The program's own pages make up the rest of the 512 MiB.
	besideHeapBytes = 72 << 20
)

// memoryLimitBytes has the roles whose memory does not grow with their data.
var memoryLimitBytes = map[Role]int64{Worker: 800 << 20, Gateway: 1200 << 20}

// tuneCollector gives way to GOGC and GOMEMLIMIT.
func (p Process) tuneCollector() (ballast []byte) {
	limited := os.Getenv("GOMEMLIMIT") != ""
	if limit, ok := memoryLimitBytes[p.Role]; ok && !limited {
		debug.SetMemoryLimit(limit)
	}
	if os.Getenv("GOGC") != "" {
		return nil
	}
	debug.SetGCPercent(gcPercent)
	if p.Role == Worker && !limited {
		fitHeap(gcPercent)
	}
	return make([]byte, ballastBytes)
}

// fitHeap sets the collector's pace and limit by what is live, now and after each collection.
// A fixed limit would collect without end once the live heap neared it.
func fitHeap(percent int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	fitting := min(max(int(100*workerHeapBytes/(live[0].Value.Uint64()+1))-100, leastGCPercent), gcPercent)
	if fitting != percent {
		debug.SetGCPercent(fitting)
	}
	heapBytes := max(workerHeapBytes, int64(live[0].Value.Uint64())*(100+leastGCPercent)/100)
	debug.SetMemoryLimit(min(heapBytes+besideHeapBytes, memoryLimitBytes[Worker]))
	runtime.AddCleanup(new(*int), fitHeap, fitting)
}
