//go:build !linux

package budget

import "runtime"

func allowedCores() (cores []int) {
	for core := range runtime.NumCPU() {
		cores = append(cores, core)
	}
	return cores
}

func idleCores(cores []int) (float64, error) { return float64(len(cores)), nil }
