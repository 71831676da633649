package sim

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

var (
	seeds     = flag.Uint64("seeds", 100, "how many seeds to run")
	firstSeed = flag.Uint64("first", 1, "the first seed")
	failures  = flag.Int64("failures", 3, "how many failures to stop at")
	replays   = flag.Uint64("replays", 48, "how many seeds to play twice")
	showCalls = flag.Bool("calls", false, "put every call and every write in a failure's story")
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	debug.SetGCPercent(800)
	os.Exit(m.Run())
}

func play(t *testing.T, seed uint64) *world {
	return playScript(t, seed, newSettings(seed), (*operator).work)
}

func playScript(t *testing.T, seed uint64, s settings, script func(*operator)) (w *world) {
	synctest.Test(t, func(*testing.T) {
		w = newWorld(seed, s)
		w.run(script)
	})
	return w
}

// TestReplay measures how often a seed plays out the same way twice, message
// for message. The order of goroutines within one instant is not under control,
// so about three in four do. Under a third is no chance.
func TestReplay(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	same := 0
	for seed := range *replays {
		if first, second := play(t, seed), play(t, seed); first.fingerprint.Load() == second.fingerprint.Load() {
			same++
		}
	}
	if t.Logf("%d of %d seeds played out the same way twice", same, *replays); 3*uint64(same) < *replays {
		t.Error("something that differs from run to run now decides what the network does")
	}
}

func TestSeeds(t *testing.T) {
	var next atomic.Uint64
	var failed atomic.Int64
	var mu sync.Mutex
	totals := map[string]int64{}
	var players sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		players.Go(func() {
			for n := next.Add(1); n <= *seeds && failed.Load() < *failures; n = next.Add(1) {
				w := play(t, *firstSeed+n-1)
				if w.violation != "" {
					failed.Add(1)
					fmt.Printf("%s\nseed %d: %s\n\n", strings.Join(w.story, "\n"), w.seed, w.violation)
				}
				mu.Lock()
				totals["seeds"]++
				for what, n := range w.counts {
					totals[what] += n
				}
				mu.Unlock()
			}
		})
	}
	players.Wait()
	for _, what := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[what], what)
	}
	if failed.Load() > 0 {
		t.Errorf("%d seeds failed", failed.Load())
	}
}
