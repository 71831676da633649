package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/base/retry"
)

// These phases are the benchmark's. Those between starting and steady are named by the status.
const (
	warmUpPhase   = "warm-up"
	controlPhase  = "control"
	startingPhase = "starting"
	steadyPhase   = "steady"
	cutoverPhase  = "cutover"
	wayBackPhase  = "way back"
	rollbackPhase = "rollback"
)

const timeLayout = "15:04:05.0"

// phase is one stretch of a migration under load.
type phase struct {
	Name    string    `json:"name"`
	Began   time.Time `json:"began"`
	Seconds float64   `json:"seconds"`
	// Unfinished says that the run failed, or ran out of time, in this phase.
	Unfinished bool  `json:"unfinished,omitempty"`
	Writes     int64 `json:"writes"`
	CPUSeconds cpu   `json:"cpu_seconds"`
	Reads      delay `json:"reads"`
	Updates    delay `json:"updates"`
	// LagSeconds is the probes' p99 in a steady phase, and otherwise the most that the status has shown.
	// A probe's row may not be visible until its table has been copied.
	LagSeconds   float64 `json:"lag_seconds"`
	PauseSeconds float64 `json:"pause_seconds,omitempty"`
	Refusals     int     `json:"refusals,omitempty"`
	// Waits has the seconds by what the copy was waiting for, and StatusLag the lag. Each look at the status stands for the time since the last.
	Waits     map[string]float64 `json:"waits,omitempty"`
	StatusLag delay              `json:"status_lag,omitzero"`
	// Mix has the kinds of write that only a mixed peak has.
	Mix map[string]kindResult `json:"mix,omitempty"`
}

// timeline cuts a run into phases.
type timeline struct {
	trial          *trial
	tool           *tidemark
	reads, updates delays
	// mix is nil in a plain peak.
	mix *mix

	phases     []phase
	milestones milestones
	lags       latency.Histogram
	// started is when start was run, and looked when the status was last read.
	started, looked time.Time
	// elapsed and written are of the last phase's beginning.
	elapsed func(int64) result
	written int64
}

// enter ends the last phase and begins another, unless the run has been there before.
func (l *timeline) enter(name string) {
	if l.has(name) {
		return
	}
	l.endPhase()
	l.phases = append(l.phases, phase{Name: name, Began: time.Now(), Waits: map[string]float64{}})
	if l.looked = time.Now(); name == startingPhase {
		l.started, l.milestones = l.looked, milestones{}
	}
	l.elapsed = l.trial.stopwatch(name, l.tool.label(), l.tool.pids)
}

func (l *timeline) endPhase() {
	if len(l.phases) == 0 {
		return
	}
	p, written := l.current(), l.trial.written.Load()
	res := l.elapsed(written - l.written)
	p.Seconds, p.Writes, p.CPUSeconds, l.written = res.Seconds, res.Rows, res.CPUSeconds, written
	p.Reads, p.Updates = *delayOf(&l.reads.phase), *delayOf(&l.updates.phase)
	p.StatusLag = *delayOf(&l.lags)
	if l.mix != nil {
		p.Mix = l.mix.drain()
	}
	printStretch(fmt.Sprintf("%s: %.1f s", p.Name, p.Seconds), res.RowsPerSecond, &p.Reads, &p.Updates)
}

// tick prints two lines as often as --every asks, until it is stopped. A phase's p99 does not show whether one stall has made it.
func (l *timeline) tick(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var ticking sync.WaitGroup
	ticking.Go(func() { l.trial.watchGrowth(ctx, l.tool) })
	ticking.Go(func() {
		for l.trial.every > 0 {
			began, written := time.Now(), l.trial.written.Load()
			if retry.Sleep(ctx, l.trial.every) != nil {
				return
			}
			rate := float64(l.trial.written.Load()-written) / time.Since(began).Seconds()
			printStretch("lately", rate, delayOf(&l.reads.recent), delayOf(&l.updates.recent))
		}
	})
	return func() { cancel(); ticking.Wait() }
}

// printStretch begins with the time at the stretch's end, by which it can be set beside the servers' logs.
func printStretch(name string, writesPerSecond float64, reads, updates *delay) {
	fmt.Fprintf(os.Stderr, "%s %s, %.0f writes/s; p50 and p99 in ms: reads %.2f, %.2f, updates %.2f, %.2f\n", time.Now().Format(timeLayout), name, writesPerSecond,
		1e3*reads.P50Seconds, 1e3*reads.P99Seconds, 1e3*updates.P50Seconds, 1e3*updates.P99Seconds)
}

// current returns the phase that is under way.
func (l *timeline) current() *phase { return &l.phases[len(l.phases)-1] }

func (l *timeline) has(name string) bool {
	return slices.ContainsFunc(l.phases, func(p phase) bool { return p.Name == name })
}

// observe follows the status until the migration is first ready.
func (l *timeline) observe(s status) {
	l.current().LagSeconds = max(l.current().LagSeconds, s.LagSeconds)
	if s.Copy.Limit != "" {
		l.current().Waits[s.Copy.Limit] += time.Since(l.looked).Seconds()
	}
	for range max(min(time.Since(l.looked), time.Second)/statusPeriod, 1) {
		l.lags.Record(time.Duration(s.LagSeconds * float64(time.Second)))
	}
	if l.looked = time.Now(); s.begun() {
		l.milestones.observe(s, time.Since(l.started).Seconds())
	}
	if l.mix != nil {
		l.mix.observe(s)
	}
	if s.Ready {
		l.enter(steadyPhase)
	} else if !l.has(steadyPhase) && s.begun() {
		l.enter(s.Phase)
	}
}

// end returns the whole run, without its warm-up.
func (l *timeline) end(failed bool) result {
	l.endPhase()
	l.current().Unfinished = failed
	res := result{Figure: "phases", Tool: l.tool.label(), Phases: l.phases[1:], Milestones: l.milestones}
	for _, p := range res.Phases {
		res.Seconds += p.Seconds
	}
	return res
}

// phaseTable has a line for each phase, with times from the start. Its last line leaves out the steady phase, in which a cutover was not asked for.
func phaseTable(r result) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
	fmt.Fprintf(table, "%s\tfrom\tto\twrites/s\tlag\tread, update p99 ms\tcores: own pg mongod mongos bench\n", r.Tool)
	var from, steady float64
	verdict := "no cutover"
	for _, p := range r.Phases {
		if p.Name == controlPhase {
			from = -p.Seconds
		}
		to, c, seconds := from+p.Seconds, p.CPUSeconds, max(p.Seconds, 0.001)
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.0f\t%.2f\t%.1f %.1f\t%.1f %.1f %.1f %.1f %.1f%s\n", p.Name, from, to, float64(p.Writes)/seconds, p.LagSeconds,
			1e3*p.Reads.P99Seconds, 1e3*p.Updates.P99Seconds,
			c.Own/seconds, c.Postgres/seconds, (c.Mongo-c.Routers)/seconds, c.Routers/seconds, c.Bench/seconds, p.remarks())
		if p.Name == steadyPhase {
			steady = p.Seconds
		}
		if from = to; p.Name == cutoverPhase && !p.Unfinished {
			verdict = fmt.Sprintf("start to cutover %.1f s", to-steady)
		}
	}
	_ = table.Flush() // a Builder does not fail
	return text.String() + mixTable(r.Phases) + r.Milestones.String() + verdict + "\n"
}

// mixTable has the rate, the failures and the delay of each kind of write in a mixed peak.
func mixTable(phases []phase) string {
	kinds := slices.Sorted(maps.Keys(phases[0].Mix))
	if len(kinds) == 0 {
		return ""
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "writes/s, failed, p99 ms\t%s\n", strings.Join(kinds, "\t"))
	for _, p := range phases {
		fmt.Fprint(table, p.Name)
		for _, name := range kinds {
			k := p.Mix[name]
			fmt.Fprintf(table, "\t%.0f %d %.0f", float64(k.Writes)/max(p.Seconds, 0.001), k.Failed, 1e3*k.Delay.P99Seconds)
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush() // a Builder does not fail
	return text.String()
}

func (p phase) remarks() (text string) {
	if p.PauseSeconds > 0 {
		text += fmt.Sprintf("; pause %.2f s", p.PauseSeconds)
	}
	if p.Refusals > 0 {
		text += fmt.Sprintf("; refused %d times", p.Refusals)
	}
	if p.Name == "copying" || p.Name == "verifying" {
		text += fmt.Sprintf("; lag p50 %.1f, p99 %.1f", p.StatusLag.P50Seconds, p.StatusLag.P99Seconds)
	}
	for _, wait := range slices.Sorted(maps.Keys(p.Waits)) {
		text += fmt.Sprintf("; %s %.0f%%", wait, 100*p.Waits[wait]/p.Seconds)
	}
	if p.Unfinished {
		text += "; unfinished"
	}
	return text
}
