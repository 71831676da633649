package main

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

const (
	// ticksPerSecond and sectorBytes are units of /proc.
	ticksPerSecond = 100
	sectorBytes    = 512
)

// counters are a machine's totals since it started. Those that Linux does not give are 0.
type counters struct {
	Time time.Time `json:"time"`
	// CPU has the cores' seconds by state. Steal is what a virtual machine's host has withheld.
	CPU map[string]float64 `json:"cpu_seconds"`
	// Stalled has for how many seconds some task was waiting for a core, for a disk, or for memory.
	Stalled map[string]float64 `json:"stalled_seconds"`
	// Programs has the CPU seconds of each process that a file names, with its children.
	Programs map[string]float64 `json:"program_seconds"`
	// These leave out loopback, and every device that is stacked on another.
	SentBytes        float64 `json:"sent_bytes"`
	ReceivedBytes    float64 `json:"received_bytes"`
	DiskReadBytes    float64 `json:"disk_read_bytes"`
	DiskWrittenBytes float64 `json:"disk_written_bytes"`
	DiskBusySeconds  float64 `json:"disk_busy_seconds"`
}

// sample prints the counters once a second. Each file in the directory whose name ends in .pid has the id of a process to follow.
func sample(out io.Writer, dir string, period time.Duration) error {
	for end, tick := time.Now().Add(period), time.Tick(time.Second); ; <-tick {
		if err := json.NewEncoder(out).Encode(readCounters("/", dir)); err != nil || time.Now().After(end) {
			return err
		}
	}
}

func readCounters(root, pidDir string) counters {
	c := counters{Time: time.Now(), CPU: map[string]float64{}, Stalled: map[string]float64{}, Programs: map[string]float64{}}
	ticks := fieldsOf(root, "proc/stat")
	for i, state := range []string{"user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"} {
		c.CPU[state] = ticks.number(1+i) / ticksPerSecond
	}
	for _, resource := range []string{"cpu", "io", "memory"} {
		c.Stalled[resource] = fieldsOf(root, "proc/pressure", resource).number(4) / 1e6
	}
	for _, link := range devices(root, "sys/class/net") {
		c.SentBytes += fieldsOf(link, "statistics/tx_bytes").number(0)
		c.ReceivedBytes += fieldsOf(link, "statistics/rx_bytes").number(0)
	}
	for _, disk := range devices(root, "sys/block") {
		stat := fieldsOf(disk, "stat")
		c.DiskReadBytes += stat.number(2) * sectorBytes
		c.DiskWrittenBytes += stat.number(6) * sectorBytes
		c.DiskBusySeconds += stat.number(9) / 1e3
	}
	files, _ := filepath.Glob(filepath.Join(pidDir, "*.pid")) // a bad pattern matches nothing
	for _, file := range files {
		for _, pid := range fieldsOf(file) {
			c.Programs[strings.TrimSuffix(filepath.Base(file), ".pid")] += cpuOf(root, pid)
		}
	}
	return c
}

// devices returns the directories of those that have hardware behind them.
func devices(root, class string) (dirs []string) {
	found, _ := filepath.Glob(filepath.Join(root, class, "*/device")) // a bad pattern matches nothing
	for _, device := range found {
		dirs = append(dirs, filepath.Dir(device))
	}
	return dirs
}

// cpuOf returns the CPU seconds of a process and its children, running or ended.
func cpuOf(root, pid string) (seconds float64) {
	stat := fieldsOf(root, "proc", pid, "stat")
	for i := range 4 {
		seconds += stat.number(11+i) / ticksPerSecond
	}
	for _, child := range fieldsOf(root, "proc", pid, "task", pid, "children") {
		seconds += cpuOf(root, child)
	}
	return seconds
}

type fields []string

// fieldsOf returns a file's words, after a program's name in brackets if there is one. A file that cannot be read has none.
func fieldsOf(path ...string) fields {
	text, _ := os.ReadFile(filepath.Join(path...))
	return strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
}

// number reads a word such as 12 or total=12.
func (f fields) number(i int) float64 {
	if i >= len(f) {
		return 0
	}
	n, _ := strconv.ParseFloat(f[i][strings.IndexByte(f[i], '=')+1:], 64)
	return n
}
