package budget

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
)

// Each Pool stands for a process: a lock belongs to an open file, and not to the process that opened it.
func take(t *testing.T, dir string, count float64, cores ...int) <-chan func() {
	return takeFrom(t, &Pool{dir: dir, cores: cores}, count)
}

func takeFrom(t *testing.T, p *Pool, count float64) <-chan func() {
	taken := make(chan func(), 1)
	go func() {
		_, release, err := p.Take(t.Context(), count)
		if err == nil {
			taken <- release
		} else if t.Context().Err() == nil {
			t.Error(err)
		}
	}()
	return taken
}

func granted(t *testing.T, taken <-chan func()) func() {
	t.Helper()
	select {
	case release := <-taken:
		return release
	case <-time.After(time.Minute):
		t.Fatal("free cores were not given")
		return nil
	}
}

func waits(t *testing.T, dir string, inLine int, taken <-chan func()) {
	t.Helper()
	joined := retry.Within(time.Minute, func() bool {
		tickets, _ := filepath.Glob(filepath.Join(dir, "line-*", "*"))
		return len(tickets) == inLine || len(taken) > 0
	})
	if time.Sleep(5 * pollInterval); !joined || len(taken) > 0 {
		t.Fatal("it did not wait in the line")
	}
}

func TestLightCallerDoesNotPassAHeavyOne(t *testing.T) {
	dir := t.TempDir()
	release := granted(t, take(t, dir, 1, 0, 1))
	heavy := take(t, dir, 100, 0, 1)
	waits(t, dir, 1, heavy)
	light := take(t, dir, 0.25, 0, 1)
	waits(t, dir, 2, light)
	release()
	release = granted(t, heavy)
	waits(t, dir, 1, light)
	release()
	granted(t, light)()
}

func TestCallersWaitOnlyForTheCoresThatTheyMayUse(t *testing.T) {
	dir := t.TempDir()
	release := granted(t, take(t, dir, 2, 0, 1))
	all := take(t, dir, 4, 0, 1, 2, 3)
	waits(t, dir, 1, all)
	granted(t, take(t, dir, 2, 2, 3))()
	release()
	granted(t, all)()
}

func mustTake(t *testing.T, p *Pool, count float64, want ...int) (release func()) {
	t.Helper()
	cores, release, err := p.Take(t.Context(), count)
	if err != nil || !slices.Equal(cores, want) {
		t.Fatalf("%g cores: got %v, want %v: %v", count, cores, want, err)
	}
	t.Cleanup(release)
	return release
}

func TestHeavyCallersGetWholeCoresAndLightOnesShareAPair(t *testing.T) {
	p := &Pool{dir: t.TempDir(), cores: []int{0, 1, 2, 3, 4}}
	release := mustTake(t, p, 2.5, 0, 1, 2)
	mustTake(t, p, 0.5, 3, 4)
	release()
	mustTake(t, p, 1, 3, 4)
	mustTake(t, p, 1.5, 0, 1)
	waits(t, p.dir, 1, takeFrom(t, p, 2))
}

func TestOverbookedCallersAreMoreAndUnbound(t *testing.T) {
	p := &Pool{dir: t.TempDir(), cores: []int{0, 1}, overbook: 2}
	mustTake(t, p, 2)
	mustTake(t, p, 2)
	waits(t, p.dir, 1, takeFrom(t, p, 2))
}

func TestHeaviestCallerOfAProcessGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s turnstile
		var order []float64
		s.enter(0, 1)
		for _, weight := range []float64{1, 6, 2} {
			go func() {
				s.enter(weight, 1)
				defer s.leave()
				order = append(order, weight)
			}()
			synctest.Wait()
		}
		s.leave()
		if synctest.Wait(); !slices.Equal(order, []float64{6, 2, 1}) {
			t.Errorf("the order was %v", order)
		}
	})
}

func TestTicketOfADeadProcessHoldsNobodyUp(t *testing.T) {
	dir := t.TempDir()
	dead, err := (&Pool{dir: dir, cores: []int{0}}).joinLine()
	if err != nil {
		t.Fatal(err)
	}
	next := take(t, dir, 1, 0)
	waits(t, dir, 2, next)
	dead.file.Close()
	granted(t, next)()
}

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "budget")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	Machine = func(p *Pool) func() *Pool { return func() *Pool { return p } }(&Pool{dir: dir, cores: allowed[:1]})
	Run(m)
}

// More tests wait than -parallel allows, while the one that has every core asks for more and runs parallel subtests.
func TestSecondRigsAndSubtestsNeverWait(t *testing.T) {
	for range 2 * atOnce {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			Admit(t, 1)
			Admit(t, 1)
			t.Run("subtest", func(t *testing.T) {
				t.Parallel()
				Admit(t, 1)
			})
		})
	}
}

func TestAdmittedTestHoldsItsCoresUntilItEnds(t *testing.T) {
	t.Run("holder", func(t *testing.T) {
		Admit(t, 1)
		ctx, cancel := context.WithTimeout(t.Context(), 5*pollInterval)
		defer cancel()
		if _, _, err := Machine().Take(ctx, 0.25); err == nil {
			t.Fatal("a core was given twice")
		}
	})
	granted(t, take(t, Machine().dir, 1, allowed[0]))()
}
