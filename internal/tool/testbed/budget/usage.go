package budget

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
)

// usage has the kernel's counters, in seconds. The first two are of some cores, and the others of the machine.
type usage struct{ busy, stolen, cpuPressure, diskPressure float64 }

// watchUsage notes each second how busy the cores are. stop returns the notes, and how many were busy on average.
func watchUsage(cores Cores) (stop func() (notes string, busy float64)) {
	if len(cores) == 0 {
		cores = allowed
	}
	var notes strings.Builder
	fmt.Fprintf(&notes, "Of the cores %v: how many were busy, and how many the host took.\n", cores)
	notes.WriteString("Of the machine: the part of the time in which some thread waited for a core, and for a disk.\n")
	began, first := time.Now(), readUsage(cores)
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() {
		for then, before := began, first; retry.Sleep(ctx, time.Second) == nil; {
			now, u := time.Now(), readUsage(cores)
			seconds := now.Sub(then).Seconds()
			fmt.Fprintf(&notes, "%s busy=%.2f stolen=%.2f cpu=%.2f disk=%.2f\n", now.UTC().Format(time.TimeOnly),
				(u.busy-before.busy)/seconds, (u.stolen-before.stolen)/seconds,
				(u.cpuPressure-before.cpuPressure)/seconds, (u.diskPressure-before.diskPressure)/seconds)
			then, before = now, u
		}
	})
	return func() (string, float64) {
		cancel()
		watching.Wait()
		return notes.String(), (readUsage(cores).busy - first.busy) / time.Since(began).Seconds()
	}
}
