package storage

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// scanCopies has some walks share 600 scans among copies that each do one at a time, and fail those that take no time.
func scanCopies(t *testing.T, s *speeds, copies []*wire.Node, walks int, takes ...time.Duration) time.Duration {
	began, turns, index := time.Now(), map[*wire.Node]chan bool{}, map[*wire.Node]int{}
	for i, node := range copies {
		turns[node], index[node] = make(chan bool, 1), i
	}
	var scans atomic.Int64
	var all sync.WaitGroup
	for range walks {
		all.Go(func() {
			for scans.Add(1) <= 600 {
				if !s.try(copies, func(node *wire.Node) bool {
					turns[node] <- true
					time.Sleep(takes[index[node]])
					return <-turns[node] && takes[index[node]] > 0
				}) {
					t.Error("no copy did a scan")
				}
			}
		})
	}
	all.Wait()
	return time.Since(began)
}

func TestScansGoAtTheSpeedOfAllCopiesTogether(t *testing.T) {
	const quick, slow = 20 * time.Millisecond, 400 * time.Millisecond
	for name, c := range map[string]struct {
		walks int
		takes []time.Duration
		most  time.Duration
	}{
		"all are quick":       {8, []time.Duration{quick, quick, quick}, 5 * time.Second},
		"one is slow":         {8, []time.Duration{slow, quick, quick}, 8 * time.Second},
		"one walk is left":    {1, []time.Duration{slow, slow, quick}, 15 * time.Second},
		"one fails instantly": {8, []time.Duration{0, quick, quick}, 7 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			if took := scanCopies(t, new(speeds), []*wire.Node{{}, {}, {}}, c.walks, c.takes...); took > c.most {
				t.Errorf("%s: the scans took %v", name, took)
			}
		})
	}
}

func TestACopyThatWasSlowIsUsedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quick = 20 * time.Millisecond
		s, copies := new(speeds), []*wire.Node{{}, {}}
		scanCopies(t, s, copies, 8, time.Second, quick)
		scanCopies(t, s, copies, 8, quick, quick)
		if took := scanCopies(t, s, copies, 8, quick, quick); took > 7*time.Second {
			t.Errorf("two copies took %v, where one takes 12 s", took)
		}
	})
}
