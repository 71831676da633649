//go:build !linux

package budget

import "runtime"

func allowedCores() (cores []int) {
	for core := range runtime.NumCPU() {
		cores = append(cores, core)
	}
	return cores
}
