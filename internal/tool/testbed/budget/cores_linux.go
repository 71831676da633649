package budget

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func threadCores() (cores Cores) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		panic(err)
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func setThreadCores(cores Cores) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		panic(err)
	}
}

// readUsage leaves at zero what the kernel does not tell.
func readUsage(cores Cores) (u usage) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return u
	}
	if stat, err := proc.Stat(); err == nil {
		for _, core := range cores {
			c := stat.CPU[int64(core)]
			u.busy, u.stolen = u.busy+c.User+c.Nice+c.System+c.IRQ+c.SoftIRQ, u.stolen+c.Steal
		}
	}
	for resource, seconds := range map[string]*float64{"cpu": &u.cpuPressure, "io": &u.diskPressure} {
		if pressure, err := proc.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			*seconds = float64(pressure.Some.Total) / 1e6
		}
	}
	return u
}
