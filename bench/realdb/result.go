package main

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ticksPerSecond is the unit of the times in /proc.
const ticksPerSecond = 100

// result is one run of one tool. Rows are rows copied, or changes replayed.
type result struct {
	Figure        string  `json:"figure"`
	Tool          string  `json:"tool"`
	Rows          int64   `json:"rows"`
	RowBytes      int     `json:"row_bytes"`
	Seconds       float64 `json:"seconds"`
	RowsPerSecond float64 `json:"rows_per_second"`
	CPUSeconds    cpu     `json:"cpu_seconds"`
	// ReadySeconds and ReadyCPUSeconds run on until a cutover would be accepted.
	ReadySeconds    float64 `json:"ready_seconds,omitempty"`
	ReadyCPUSeconds cpu     `json:"ready_cpu_seconds,omitzero"`
	// ReadBytes is what PostgreSQL and MongoDB have read from disk, where the caches are small.
	ReadBytes [2]int64 `json:"read_bytes,omitzero"`
	// WALBytes is what PostgreSQL has logged while a backlog was drained.
	WALBytes int64 `json:"wal_bytes,omitempty"`
	// PeakBytes is the most memory that one of the tool's processes has had.
	PeakBytes int64  `json:"peak_bytes,omitempty"`
	Lag       *lag   `json:"lag,omitempty"`
	Delay     *delay `json:"delay,omitempty"`
	// Phases, if there are any, are all that the result has to say.
	Phases     []phase    `json:"phases,omitempty"`
	Milestones milestones `json:"milestones,omitempty"`
	// LoadAverage is the machine's, over the minute before the run ended.
	LoadAverage float64 `json:"load_average"`
}

// cpu counts the servers only if the benchmark has started them.
type cpu struct {
	Own      float64 `json:"own"`
	Postgres float64 `json:"postgres"`
	Mongo    float64 `json:"mongodb"`
	// Routers is a part of Mongo, and Bench is the benchmark with its load.
	Routers float64 `json:"routers"`
	Bench   float64 `json:"bench"`
}

func (r result) perRow(c cpu) string {
	micros := 1e6 / float64(r.Rows)
	if c.Postgres == 0 || c.Mongo == 0 {
		return fmt.Sprintf("own %.1f", c.Own*micros)
	}
	return fmt.Sprintf("own %.1f, PostgreSQL %.1f, MongoDB %.1f", c.Own*micros, c.Postgres*micros, c.Mongo*micros)
}

func (r result) String() string {
	text := fmt.Sprintf("%s, %s: %d in %.2f s = %.0f/s, %.0f MB/s; CPU µs each: %s",
		r.Figure, r.Tool, r.Rows, r.Seconds, r.RowsPerSecond, r.RowsPerSecond*float64(r.RowBytes)/1e6, r.perRow(r.CPUSeconds))
	if r.ReadySeconds > 0 {
		text += fmt.Sprintf("; ready in %.2f s (%s)", r.ReadySeconds, r.perRow(r.ReadyCPUSeconds))
	}
	if r.WALBytes > r.Rows {
		text += fmt.Sprintf("; %d B of WAL each", r.WALBytes/r.Rows)
	}
	if r.Lag != nil {
		text += fmt.Sprintf("; lag p50 %.3f, p99 %.3f, longest %.3f s; %d writes failed; pause %.3f s",
			r.Lag.P50Seconds, r.Lag.P99Seconds, r.Lag.LongestSeconds, r.Lag.Failed, r.Lag.PauseSeconds)
	}
	if r.Delay != nil {
		text += fmt.Sprintf("; the application's p50 %.1f, p99 %.1f ms", 1e3*r.Delay.P50Seconds, 1e3*r.Delay.P99Seconds)
	}
	if r.ReadBytes != [2]int64{} {
		text += fmt.Sprintf("; MB read from disk: PostgreSQL %d, MongoDB %d", r.ReadBytes[0]/1e6, r.ReadBytes[1]/1e6)
	}
	if r.PeakBytes > 0 {
		text += fmt.Sprintf("; largest process %d MiB", r.PeakBytes>>20)
	}
	return fmt.Sprintf("%s; load %.0f", text, r.LoadAverage)
}

// summary gives the medians of each tool, and each figure's first tool against the others.
func summary(results []result) string {
	var text strings.Builder
	firsts := map[string]result{}
	for i, r := range results {
		alike := func(other result) bool { return other.Figure == r.Figure && other.Tool == r.Tool }
		if slices.IndexFunc(results, alike) < i || r.Phases != nil {
			continue
		}
		var rates, costs []float64
		for _, other := range results {
			if alike(other) {
				rates, costs = append(rates, other.RowsPerSecond), append(costs, other.CPUSeconds.Own*1e6/float64(other.Rows))
			}
		}
		rate := median(rates)
		fmt.Fprintf(&text, "median of %s, %s: %.0f/s, own CPU %.1f µs each", r.Figure, r.Tool, rate, median(costs))
		if first, known := firsts[r.Figure]; !known {
			firsts[r.Figure] = result{Tool: r.Tool, RowsPerSecond: rate}
		} else if r.Lag == nil && r.Delay == nil {
			fmt.Fprintf(&text, "; %s is %.2f times as fast", first.Tool, first.RowsPerSecond/rate)
		}
		text.WriteString("\n")
	}
	return text.String()
}

func median(values []float64) float64 {
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// stopwatch starts to time a stage of a tool's run, whose pids may be nil. The
// function that it returns gives the result so far.
func (t *trial) stopwatch(stage, label string, pids func() []int) func(rows int64) result {
	read := func() (c cpu, peakBytes int64) {
		if pids != nil {
			c.Own, peakBytes = cpuOfAll(pids()), peakOf(pids())
		}
		c.Postgres, c.Mongo = cpuOfAll(t.postgresPIDs), cpuOfAll(t.mongoPIDs)
		c.Routers = cpuOfAll(t.routerPIDs)
		c.Bench, _ = timesOf(os.Getpid())
		return c, peakBytes
	}
	before, _ := read()
	postgresRead, mongoRead := bytesRead(t.postgresPIDs), bytesRead(t.mongoPIDs)
	began := time.Now()
	return func(rows int64) result {
		r := result{Figure: stage, Tool: label, Rows: rows, RowBytes: t.data.rowBytes, Seconds: time.Since(began).Seconds()}
		r.RowsPerSecond = float64(rows) / r.Seconds
		after, peakBytes := read()
		r.CPUSeconds, r.PeakBytes = cpu{after.Own - before.Own, after.Postgres - before.Postgres, after.Mongo - before.Mongo, after.Routers - before.Routers, after.Bench - before.Bench}, peakBytes
		if t.cacheMiB > 0 {
			r.ReadBytes = [2]int64{bytesRead(t.postgresPIDs) - postgresRead, bytesRead(t.mongoPIDs) - mongoRead}
		}
		averages, _ := os.ReadFile("/proc/loadavg")
		_, _ = fmt.Sscan(string(averages), &r.LoadAverage) // it stays 0 if unknown
		return r
	}
}

// peakOf returns the most resident memory that any of the processes has had.
func peakOf(pids []int) (peakBytes int64) {
	for _, pid := range pids {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		_, rest, _ := strings.Cut(string(status), "VmHWM:")
		var kibibytes int64
		_, _ = fmt.Sscan(rest, &kibibytes) // it stays 0 if the process has gone
		peakBytes = max(peakBytes, kibibytes<<10)
	}
	return peakBytes
}

func cpuOfAll(pids []int) (seconds float64) {
	for _, pid := range pids {
		seconds += cpuOf(pid)
	}
	return seconds
}

// cpuOf returns the CPU seconds of a process and its children, running or ended.
func cpuOf(pid int) float64 {
	for {
		own, ended := timesOf(pid)
		for _, child := range childrenOf(pid) {
			own += cpuOf(child)
		}
		// A child that ended meanwhile may have been missed.
		if _, later := timesOf(pid); later == ended {
			return own + ended
		}
	}
}

func childrenOf(pid int) (pids []int) {
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	for field := range strings.FieldsSeq(string(children)) {
		child, _ := strconv.Atoi(field)
		pids = append(pids, child)
	}
	return pids
}

// timesOf returns the CPU seconds of a process, and of its children that have
// ended. A process that has gone has none: its parent counts them.
func timesOf(pid int) (own, ended float64) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	// The four times follow 11 other fields after the program's name.
	var ticks [4]float64
	if fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])); len(fields) >= 15 {
		for i := range ticks {
			ticks[i], _ = strconv.ParseFloat(fields[11+i], 64)
		}
	}
	return (ticks[0] + ticks[1]) / ticksPerSecond, (ticks[2] + ticks[3]) / ticksPerSecond
}
