// Package knob turns parts of replay off while it runs, to time each by itself.
package knob

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

var set atomic.Pointer[[]string]

func init() {
	read := func() {
		text, _ := os.ReadFile(os.Getenv("KNOBS"))
		set.Store(new(strings.Split(string(text)+","+os.Getenv("FIXED"), ",")))
	}
	read()
	go func() {
		for range time.Tick(300 * time.Millisecond) {
			read()
		}
	}()
}

// Set is for a benchmark.
func Set(name string) { os.Setenv("FIXED", name); time.Sleep(400 * time.Millisecond) }

// On reports whether the file KNOBS or the variable FIXED has a name.
func On(name string) bool { return slices.Contains(*set.Load(), name) }
