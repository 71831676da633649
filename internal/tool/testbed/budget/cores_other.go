//go:build !linux

package budget

import "runtime"

func threadCores() (cores Cores) {
	for core := range runtime.NumCPU() {
		cores = append(cores, core)
	}
	return cores
}

func setThreadCores(Cores) {}

func readUsage(Cores) usage { return usage{} }
