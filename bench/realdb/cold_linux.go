package main

import (
	"os"

	"golang.org/x/sys/unix"
)

func dropFromCache(path string) {
	if file, err := os.Open(path); err == nil {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // Each result says how much was read from disk.
		_ = file.Close()
	}
}
