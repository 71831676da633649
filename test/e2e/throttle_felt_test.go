package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/latency"
	"github.com/tidemark/tidemark/internal/throttle"
)

var poolFile = flag.String("pool", "", "add the throttle's results to those of earlier runs in this file")

// felt is what production felt in one kind of stretch, and what the migration read meanwhile.
type felt struct {
	Name string
	// Latencies has the reads' and the writes'. Levels adds up the logarithm of each tick's p99.
	Latencies [2]latency.Counts
	Levels    [2]float64
	// P99s has those of each stretch, in ms.
	P99s                                    [2][]float64
	Ticks, Busy, All, Copied, Swept, Budget float64
}

// findings has one felt for each kind of stretch. The first is what the others are compared with.
type findings []*felt

// loadFindings returns the pool's findings, or none.
func (s *scene) loadFindings() (all findings) {
	if text, err := os.ReadFile(*poolFile); err == nil {
		check(s.b, json.Unmarshal(text, &all))
	}
	return all
}

func (all *findings) of(name string) *felt {
	if i := slices.IndexFunc(*all, func(f *felt) bool { return f.Name == name }); i >= 0 {
		return (*all)[i]
	}
	*all = append(*all, &felt{Name: name, Latencies: [2]latency.Counts{{}, {}}})
	return all.of(name)
}

func p99Milliseconds(counts latency.Counts) float64 { return latency.Exceeded(counts, 0.01) * 1e3 }

// feel watches production, a tick at a time, until done.
func (s *scene) feel(f *felt, p production, done func(time.Duration, api.Status) bool) {
	before, began, stretch := s.status(), time.Now(), [2]latency.Counts{{}, {}}
	busy, all := sourceTime(s.b)
	p.Latencies()
	for tick, last := time.Duration(1), false; !last; tick++ {
		time.Sleep(time.Until(began.Add(tick * throttle.Tick)))
		reads, writes := p.Latencies()
		for kind, counts := range []latency.Counts{reads, writes} {
			latency.Merge(stretch[kind], counts)
			f.Levels[kind] += math.Log(max(p99Milliseconds(counts), 0.01))
		}
		now := s.status()
		f.Ticks++
		f.Copied += float64(max(now.Copy.Bytes-before.Copy.Bytes, 0))
		f.Swept += float64(max(now.Sweep.Bytes-before.Sweep.Bytes, 0))
		f.Budget += now.Throttle.UsedBytesPerSecond * throttle.Tick.Seconds()
		before, last = now, done(tick*throttle.Tick, now)
	}
	for kind, counts := range stretch {
		latency.Merge(f.Latencies[kind], counts)
		f.P99s[kind] = append(f.P99s[kind], p99Milliseconds(counts))
	}
	busyAfter, allAfter := sourceTime(s.b)
	f.Busy, f.All = f.Busy+busyAfter-busy, f.All+allAfter-all
}

func lasting(seconds time.Duration) func(time.Duration, api.Status) bool {
	return func(elapsed time.Duration, _ api.Status) bool { return elapsed >= seconds*time.Second }
}

func untilReady(_ time.Duration, status api.Status) bool { return status.Ready }

// report prints a line for each kind of stretch: how many there were and their mean length; the read and
// write p99 of all their requests, in ms; its growth; the growth of the typical tick's p99; how busy the
// source's cores were; and the MB/s of the copy, of the sweep, and of all the work.
func (s *scene) report(all findings) {
	if *poolFile != "" {
		check(s.b, os.WriteFile(*poolFile, must(json.Marshal(all))(s.b), 0o600))
	}
	for _, f := range all {
		var p99, growth, typical, p90 [2]float64
		for kind := range p99 {
			p99[kind] = p99Milliseconds(f.Latencies[kind])
			growth[kind] = 100 * (p99[kind]/p99Milliseconds(all[0].Latencies[kind]) - 1)
			p90[kind] = 100 * (latency.Exceeded(f.Latencies[kind], 0.1)/latency.Exceeded(all[0].Latencies[kind], 0.1) - 1)
			typical[kind] = 100 * math.Expm1(f.Levels[kind]/f.Ticks-all[0].Levels[kind]/all[0].Ticks)
		}
		seconds, stretches := f.Ticks*throttle.Tick.Seconds(), len(f.P99s[0])
		fmt.Printf("%-14s %2dx%4.1fs p99 %.2f/%.2f %+.0f/%+.0f%% tick %+.0f/%+.0f%% p90 %+.0f/%+.0f%% busy %.0f%% MB/s %.0f+%.0f of %.0f\n",
			f.Name, stretches, seconds/float64(stretches), p99[0], p99[1], growth[0], growth[1], typical[0], typical[1], p90[0], p90[1],
			100*f.Busy/f.All, f.Copied/1e6/seconds, f.Swept/1e6/seconds, f.Budget/1e6/seconds)
	}
}
