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

// fullAt is the part of the cores, busy or taken by the host, at which threads queue for them.
const fullAt = 0.9

// Use is how some cores fared for a while.
type Use struct {
	// Busy and Stolen are the mean numbers of cores that computed, and that the host kept from a virtual machine.
	Busy, Stolen float64
	fullSeconds  int
	// notes has a line for each second.
	notes string
}

// WatchUse notes each second how busy the cores are, or all if none is given, until stop is called.
func WatchUse(cores Cores) (stop func() Use) {
	if len(cores) == 0 {
		cores = allowed
	}
	var notes strings.Builder
	fmt.Fprintf(&notes, "Of the cores %v: how many were busy, and how many the host took.\n", cores)
	notes.WriteString("Of the machine: the part of the time in which some thread waited for a core, and for a disk.\n")
	began, first := time.Now(), readUsage(cores)
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	var full int
	watching.Go(func() {
		for then, before := began, first; retry.Sleep(ctx, time.Second) == nil; {
			now, u := time.Now(), readUsage(cores)
			seconds := now.Sub(then).Seconds()
			fmt.Fprintf(&notes, "%s busy=%.2f stolen=%.2f cpu=%.2f disk=%.2f\n", now.UTC().Format(time.TimeOnly),
				(u.busy-before.busy)/seconds, (u.stolen-before.stolen)/seconds,
				(u.cpuPressure-before.cpuPressure)/seconds, (u.diskPressure-before.diskPressure)/seconds)
			if u.busy+u.stolen-before.busy-before.stolen > fullAt*seconds*float64(len(cores)) {
				full++
			}
			then, before = now, u
		}
	})
	return func() Use {
		cancel()
		watching.Wait()
		last, seconds := readUsage(cores), time.Since(began).Seconds()
		return Use{(last.busy - first.busy) / seconds, (last.stolen - first.stolen) / seconds, full, notes.String()}
	}
}
