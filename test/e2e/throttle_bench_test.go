package e2e

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/latency"
	"github.com/tidemark/tidemark/internal/ledger"
	"github.com/tidemark/tidemark/internal/spec"
	"github.com/tidemark/tidemark/internal/throttle"
)

var (
	peakWrites = flag.Int("peak-writes", 10_000, "writes a second at the peak, each with five reads")
	rounds     = flag.Int("rounds", 3, "migrations of each kind in BenchmarkThrottle")
)

// felt is what production felt over some time, and what the migration read in it.
type felt struct {
	// seconds has the latencies of the reads, and of the writes, for each second.
	seconds                           [2][]latency.Counts
	elapsed, sourceCPU, copied, swept float64
}

func (f *felt) add(other felt) {
	for kind := range f.seconds {
		f.seconds[kind] = append(f.seconds[kind], other.seconds[kind]...)
	}
	f.elapsed, f.sourceCPU = f.elapsed+other.elapsed, f.sourceCPU+other.sourceCPU
	f.copied, f.swept = f.copied+other.copied, f.swept+other.swept
}

// p99s returns the p99 of all requests of a kind, and that of the median second, in ms.
func (f *felt) p99s(kind int) (all, typical float64) {
	pooled, each := latency.Counts{}, []float64(nil)
	for _, counts := range f.seconds[kind] {
		latency.Merge(pooled, counts)
		each = append(each, p99Milliseconds(counts))
	}
	slices.Sort(each)
	return p99Milliseconds(pooled), (each[(len(each)-1)/2] + each[len(each)/2]) / 2
}

func p99Milliseconds(counts latency.Counts) float64 {
	return latency.Quantile(counts, 0.99).Seconds() * 1e3
}

func (f *felt) print(name string) {
	reads, typicalReads := f.p99s(0)
	writes, typicalWrites := f.p99s(1)
	fmt.Printf("%-16s %5.1f s p99 %5.2f/%5.2f median %5.2f/%5.2f cores %.1f MB/s %.0f+%.0f\n",
		name, f.elapsed, reads, writes, typicalReads, typicalWrites, f.sourceCPU/f.elapsed, f.copied/1e6/f.elapsed, f.swept/1e6/f.elapsed)
}

// feel watches a load until done, which it asks five times a second, and prints the outcome.
func (r *ledgerRig) feel(name string, load *ledger.Load, done func(time.Duration) bool) felt {
	f := r.feelQuietly(load, done)
	f.print(name)
	return f
}

func (r *ledgerRig) feelQuietly(load *ledger.Load, done func(time.Duration) bool) (f felt) {
	before, cpu, began := r.status(), r.sourceSeconds(), time.Now()
	load.Latencies()
	for i, last := 1, false; !last; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / 5)))
		if last = done(time.Since(began)); last || i%5 == 0 {
			reads, writes := load.Latencies()
			f.seconds[0], f.seconds[1] = append(f.seconds[0], reads), append(f.seconds[1], writes)
		}
	}
	after := r.status()
	f.elapsed, f.sourceCPU = time.Since(began).Seconds(), r.sourceSeconds()-cpu
	f.copied, f.swept = float64(after.Copy.Bytes-before.Copy.Bytes), float64(after.Sweep.Bytes-before.Sweep.Bytes)
	return f
}

func lasting(seconds time.Duration) func(time.Duration) bool {
	return func(elapsed time.Duration) bool { return elapsed >= seconds*time.Second }
}

// BenchmarkThrottle prints production's read and write p99, in ms and open loop,
// with no migration and through whole migrations, from start to ready: copy and
// sweep, with the scrub beside both. The kinds take turns, so that they share the
// machine's moods, and are added up at the end.
func BenchmarkThrottle(b *testing.B) {
	r := newContendedRig(b)
	load := r.traffic(0, *peakWrites)
	time.Sleep(5 * time.Second)
	migrate := func(name string, edit func(*spec.File), done func(time.Duration) bool) felt {
		r.start(edit)
		f := r.feel(name, load, done)
		r.Must("abort")
		return f
	}
	ready := func(time.Duration) bool { return r.status().Ready }
	var none, throttled, replay, free felt
	for range *rounds {
		none.add(r.feel("no migration", load, lasting(15)))
		throttled.add(migrate("throttled", func(*spec.File) {}, ready))
		none.add(r.feel("no migration", load, lasting(15)))
		replay.add(migrate("replay alone", func(file *spec.File) { file.MaxBytesPerSecond = 1 }, lasting(10)))
		free.add(migrate("not throttled", unthrottled, ready))
		time.Sleep(2 * time.Second)
	}
	none.print("ALL no migration")
	replay.print("ALL replay alone")
	throttled.print("ALL throttled")
	free.print("ALL not throttled")
}

// BenchmarkTurns is for a machine whose latency drifts by more than the throttle
// allows. It holds one migration's work with a cap for 2 s in every 5, and compares
// the two kinds of turn. Replay runs in both.
func BenchmarkTurns(b *testing.B) {
	r := newContendedRig(b)
	load := r.traffic(0, *peakWrites)
	time.Sleep(5 * time.Second)
	r.start(func(*spec.File) {})
	turn := func(bytesPerSecond int64, seconds time.Duration) felt {
		must(api.Adjust.Do(b.Context(), r.control, api.Adjustment{MaxBytesPerSecond: &bytesPerSecond}))(b)
		time.Sleep(throttle.Tick)
		return r.feelQuietly(load, lasting(seconds))
	}
	var all [2]felt
	for round := range *rounds {
		var held, working felt
		for i := 0; i < 10 && !r.status().Ready; i++ {
			working.add(turn(0, 3))
			held.add(turn(1, 2))
		}
		if held.elapsed == 0 {
			b.Fatalf("the migration ended before round %d: it needs more rows", round+1)
		}
		held.print("replay alone")
		working.print("throttled")
		all[0].add(held)
		all[1].add(working)
	}
	all[0].print("ALL replay alone")
	all[1].print("ALL throttled")
}

// BenchmarkBudget prints the work's rate, as copy + sweep, while the traffic and the cap change.
func BenchmarkBudget(b *testing.B) {
	r := newContendedRig(b)
	rest, fifth := r.traffic(0, *peakWrites*4/5), r.traffic(1, *peakWrites/5)
	time.Sleep(5 * time.Second)
	r.feel("no migration", fifth, lasting(10))
	r.start(func(*spec.File) {})
	r.feel("climb", fifth, lasting(5))
	r.feel("peak", fifth, lasting(20))
	for _, rate := range []string{"10MB", "30MB"} {
		r.Must("throttle", "--max-rate", rate)
		time.Sleep(time.Second)
		r.feel("cap "+rate, fifth, lasting(5))
	}
	r.Must("throttle", "--max-rate", "0")
	check(b, rest.Stop(b.Context()))
	r.feel("traffic falls", fifth, lasting(8))
	r.feel("a fifth", fifth, lasting(15))
	r.Must("throttle", "--max-rate", "1")
	r.feel("a fifth, held", fifth, lasting(8))
	check(b, fifth.Stop(b.Context()))
	time.Sleep(10 * time.Second)
	r.Must("throttle", "--max-rate", "0")
	r.feel("no traffic", fifth, func(time.Duration) bool { return r.status().Ready })
}
