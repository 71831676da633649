package budget

import (
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"
)

// Attribute is the key under which a test reports its cores, and the seconds for which it waited for them and held them.
const Attribute = "budget"

var (
	mu sync.Mutex
	// admitted has the tests that hold cores or wait for them, each with a call that returns once it holds them.
	admitted = map[string]func() error{}
	// atOnce has a token for each test that holds cores. It is nil without Run.
	atOnce chan struct{}
)

// Run is m.Run for a package whose parallel tests call Admit. It has -parallel limit the tests that are admitted.
// Otherwise those that wait would fill that limit, and keep out the subtests of the one that they wait for.
func Run(m *testing.M) int {
	flag.Parse()
	parallel := flag.Lookup("test.parallel").Value
	atOnce = make(chan struct{}, parallel.(flag.Getter).Get().(int))
	if err := parallel.Set("1000000"); err != nil {
		panic(err)
	}
	return m.Run()
}

// Admit waits for the cores that a test's processes need, and holds them until it ends. Call it after t.Parallel,
// and before any deadline starts.
//
// Only a test's first call counts, and it covers the subtests: one that waited for more while it held some could
// wait for ever. So a test with several rigs first asks for their sum.
func Admit(t testing.TB, cores float64) {
	t.Helper()
	if err := admission(t, cores)(); err != nil {
		t.Fatalf("wait for %g cores: %v", cores, err)
	}
}

func admission(t testing.TB, cores float64) func() error {
	mu.Lock()
	defer mu.Unlock()
	name := t.Name() + "/"
	for other, await := range admitted {
		if strings.HasPrefix(name, other) {
			return await
		}
	}
	admitted[name] = sync.OnceValue(func() error { return hold(t, cores) })
	t.Cleanup(func() {
		mu.Lock()
		defer mu.Unlock()
		delete(admitted, name)
	})
	return admitted[name]
}

func hold(t testing.TB, cores float64) error {
	asked := time.Now()
	if atOnce != nil {
		atOnce <- struct{}{}
		t.Cleanup(func() { <-atOnce })
	}
	release, err := Machine().Take(t.Context(), cores)
	if err != nil {
		return err
	}
	began := time.Now()
	t.Cleanup(func() {
		release()
		t.Attr(Attribute, fmt.Sprintf("%g %.1f %.1f", cores, began.Sub(asked).Seconds(), time.Since(began).Seconds()))
	})
	return nil
}
