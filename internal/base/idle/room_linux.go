package idle

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// sparedCores are those that this process leaves alone when it stands aside.
var sparedCores = func() []int {
	var cores unix.CPUSet
	_ = unix.SchedGetaffinity(0, &cores) // Where this fails, so does moveCores, and none is spared.
	return lowerHalf(cores)
}()

// sparedSeconds is how the sparedCores have spent their time since the machine started.
func sparedSeconds() (busy, free float64, _ error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, err
	}
	stat, err := proc.Stat()
	for _, core := range sparedCores {
		c := stat.CPU[int64(core)]
		busy, free = busy+c.User+c.Nice+c.System+c.IRQ+c.SoftIRQ, free+c.Idle+c.Iowait
	}
	return busy, free, err
}
