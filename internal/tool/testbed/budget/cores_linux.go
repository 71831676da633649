package budget

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// idleWindow spans twenty of the kernel's ticks.
const idleWindow = 200 * time.Millisecond

func allowedCores() (cores []int) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		panic(err)
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func idleCores(cores []int) (idle float64, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	began := time.Now()
	before, err := proc.Stat()
	if err != nil {
		return 0, err
	}
	time.Sleep(idleWindow)
	after, err := proc.Stat()
	for _, core := range cores {
		idle += after.CPU[int64(core)].Idle - before.CPU[int64(core)].Idle
	}
	return idle / time.Since(began).Seconds(), err
}
