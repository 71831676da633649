package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/latency"
	"github.com/tidemark/tidemark/internal/throttle"
)

var (
	rounds         = flag.Int("rounds", 3, "times that the throttle's benchmarks measure each kind of stretch")
	poolFile       = flag.String("pool", "", "add their results to those of earlier runs in this file")
	longestStretch = flag.Duration("longest", 5*time.Minute, "end a stretch of work after this long")
)

// blockTicks is long enough that a stall seldom spans two blocks.
const blockTicks = 10

// felt is what production felt in one kind of stretch, and what the migration read meanwhile.
type felt struct {
	Name string
	// Blocks has the reads' and the writes' latencies, in blocks of up to blockTicks.
	// Levels adds up the logarithm of each tick's p99.
	Blocks [2][]latency.Counts
	Levels [2]float64

	Stretches, Ticks, Busy, All, Copied, Swept, Budget float64
}

// findings has one felt for each kind of stretch. The first is what the others are compared with.
type findings []*felt

func (all *findings) of(name string) *felt {
	if i := slices.IndexFunc(*all, func(f *felt) bool { return f.Name == name }); i >= 0 {
		return (*all)[i]
	}
	*all = append(*all, &felt{Name: name})
	return all.of(name)
}

func p99Milliseconds(blocks ...latency.Counts) float64 {
	all := latency.Counts{}
	for _, block := range blocks {
		latency.Merge(all, block)
	}
	return latency.Exceeded(all, 0.01) * 1e3
}

func growthPercent(from, to []latency.Counts) float64 {
	return 100 * (p99Milliseconds(to...)/p99Milliseconds(from...) - 1)
}

// growthError is the standard error of growthPercent, from drawing the blocks afresh many times.
func growthError(from, to []latency.Counts) float64 {
	const draws = 100
	draw := func(blocks []latency.Counts) (drawn []latency.Counts) {
		for range blocks {
			drawn = append(drawn, blocks[rand.N(len(blocks))])
		}
		return drawn
	}
	growth, squares := growthPercent(from, to), 0.0
	for range draws {
		off := growthPercent(draw(from), draw(to)) - growth
		squares += off * off
	}
	return math.Sqrt(squares / draws)
}

// feel watches production, a tick at a time, until done.
func (s *scene) feel(f *felt, p production, done func(time.Duration, api.Status) bool) {
	before, began := s.status(), time.Now()
	busy, all := sourceTime(s.b)
	p.Latencies()
	for tick, last := time.Duration(1), false; !last; tick++ {
		time.Sleep(time.Until(began.Add(tick * throttle.Tick)))
		reads, writes := p.Latencies()
		for kind, counts := range []latency.Counts{reads, writes} {
			if tick%blockTicks == 1 {
				f.Blocks[kind] = append(f.Blocks[kind], latency.Counts{})
			}
			latency.Merge(f.Blocks[kind][len(f.Blocks[kind])-1], counts)
			f.Levels[kind] += math.Log(max(p99Milliseconds(counts), 0.01))
		}
		now := s.status()
		f.Ticks++
		f.Copied += float64(max(now.Copy.Bytes-before.Copy.Bytes, 0))
		f.Swept += float64(max(now.Sweep.Bytes-before.Sweep.Bytes, 0))
		f.Budget += now.Throttle.UsedBytesPerSecond * throttle.Tick.Seconds()
		before, last = now, done(tick*throttle.Tick, now)
	}
	f.Stretches++
	busyAfter, allAfter := sourceTime(s.b)
	f.Busy, f.All = f.Busy+busyAfter-busy, f.All+allAfter-all
}

func lasting(seconds time.Duration) func(time.Duration, api.Status) bool {
	return func(elapsed time.Duration, _ api.Status) bool { return elapsed >= seconds*time.Second }
}

func untilReady(elapsed time.Duration, status api.Status) bool {
	return status.Ready || elapsed >= *longestStretch
}

// report prints a run's findings, and then these together with the pool.
func (s *scene) report(run findings) {
	var pool findings
	if run.print(); *poolFile == "" {
		return
	}
	if text, err := os.ReadFile(*poolFile); err == nil {
		check(s.b, json.Unmarshal(text, &pool))
	}
	pool.add(run)
	fmt.Println("with earlier runs")
	pool.print()
	check(s.b, os.WriteFile(*poolFile, must(json.Marshal(pool))(s.b), 0o600))
}

// print has a line for each kind of stretch: how many there were and their mean length; the read and write
// p99 of all their requests, in ms; its growth, and the standard error of that; the growth of the typical tick's
// p99; how busy the source's cores were; and the MB/s of the copy, of the sweep, and of all the work as the budget counts it.
func (all findings) print() {
	for _, f := range all {
		var p99, growth, doubt, typical [2]float64
		for kind := range p99 {
			from, to := all[0].Blocks[kind], f.Blocks[kind]
			p99[kind], growth[kind], doubt[kind] = p99Milliseconds(to...), growthPercent(from, to), growthError(from, to)
			typical[kind] = 100 * math.Expm1(f.Levels[kind]/f.Ticks-all[0].Levels[kind]/all[0].Ticks)
		}
		seconds := f.Ticks * throttle.Tick.Seconds()
		fmt.Printf("%-14s %2.0fx%4.1fs p99 %.2f/%.2f %+.0f/%+.0f%% ±%.0f/%.0f tick %+.0f/%+.0f%% busy %.0f%% MB/s %.0f+%.0f of %.0f\n",
			f.Name, f.Stretches, seconds/f.Stretches, p99[0], p99[1], growth[0], growth[1], doubt[0], doubt[1], typical[0], typical[1],
			100*f.Busy/f.All, f.Copied/1e6/seconds, f.Swept/1e6/seconds, f.Budget/1e6/seconds)
	}
}

// add adds other findings, kind by kind.
func (all *findings) add(others findings) {
	for _, o := range others {
		f := all.of(o.Name)
		for kind := range f.Blocks {
			f.Blocks[kind] = append(f.Blocks[kind], o.Blocks[kind]...)
			f.Levels[kind] += o.Levels[kind]
		}
		f.Stretches, f.Ticks, f.Busy, f.All = f.Stretches+o.Stretches, f.Ticks+o.Ticks, f.Busy+o.Busy, f.All+o.All
		f.Copied, f.Swept, f.Budget = f.Copied+o.Copied, f.Swept+o.Swept, f.Budget+o.Budget
	}
}
