package budget

import (
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/evidence"
)

// Attribute is the key under which a test reports its cores, the seconds for which it waited for them and held
// them, and how many of those that it ran on were busy and how many the host took.
const Attribute = "budget"

var (
	mu sync.Mutex
	// admitted has the tests that hold cores or wait for them, each with a call that returns once it holds them.
	admitted = map[string]func() (Cores, error){}
	// seen has the tests that have called Admit.
	seen = map[testing.TB]bool{}
	// holders lets in no more tests than atOnce.
	holders turnstile
	atOnce  = math.MaxInt
)

// Run is m.Run for a package whose parallel tests call Admit. It has -parallel limit the tests that are admitted.
// Otherwise those that wait would fill that limit, and keep out the subtests of the one that they wait for.
func Run(m *testing.M) int {
	flag.Parse()
	parallel := flag.Lookup("test.parallel").Value
	atOnce = parallel.(flag.Getter).Get().(int)
	if err := parallel.Set("1000000"); err != nil {
		panic(err)
	}
	return m.Run()
}

// Admit waits for the cores that a test's processes need at their peak, and holds them until it ends. Call it
// after t.Parallel, before any deadline starts, and first from the test's own goroutine. Every process that this
// goroutine starts then runs on those cores. Another goroutine has to start its processes through the result.
// A benchmark is not bound.
//
// Only a test's first call counts, and it covers the subtests: one that waited for more while it held some could
// wait for ever. So a test with several rigs first asks for their sum.
func Admit(t testing.TB, count float64) Cores {
	t.Helper()
	await, first := admission(t, count)
	cores, err := await()
	if err != nil {
		t.Fatalf("wait for %g cores: %v", count, err)
	}
	if _, measures := t.(*testing.B); measures {
		return nil
	}
	if first {
		t.Cleanup(cores.bind())
	}
	return cores
}

// admission also says whether this is the first call with t.
func admission(t testing.TB, count float64) (await func() (Cores, error), first bool) {
	mu.Lock()
	defer mu.Unlock()
	name := t.Name() + "/"
	if first = !seen[t]; first {
		seen[t] = true
		t.Cleanup(func() {
			mu.Lock()
			defer mu.Unlock()
			delete(seen, t)
			delete(admitted, name)
		})
	}
	for other, await := range admitted {
		if strings.HasPrefix(name, other) {
			return await, first
		}
	}
	admitted[name] = sync.OnceValues(func() (Cores, error) { return hold(t, count) })
	return admitted[name], first
}

func hold(t testing.TB, count float64) (Cores, error) {
	asked := time.Now()
	holders.enter(count, atOnce)
	t.Cleanup(holders.leave)
	cores, release, err := Machine().Take(t.Context(), count)
	if err != nil {
		return nil, err
	}
	began, stop := time.Now(), WatchUse(cores)
	t.Cleanup(func() {
		use, held := stop(), time.Since(began).Seconds()
		release()
		t.Attr(Attribute, fmt.Sprintf("%g %.1f %.1f %.1f %.1f", Machine().Held(count), began.Sub(asked).Seconds(), held, use.Busy, use.Stolen))
		if t.Failed() {
			t.Logf("of its cores %v, %.1f were busy and the host took %.1f. They were full for %d of %.0f s", cores, use.Busy, use.Stolen, use.fullSeconds, held)
			keep(t, use.notes)
		}
	})
	return cores, nil
}

func keep(t testing.TB, notes string) {
	folder, err := evidence.Folder(t)
	if err == nil {
		err = os.WriteFile(filepath.Join(folder, "cores.log"), []byte(notes), 0o600)
	}
	if err != nil {
		t.Errorf("keep the record of the cores: %v", err)
	}
}
