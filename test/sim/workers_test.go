package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
)

// calmCrowd plays a script once a crowd with no faults is ready.
func calmCrowd(t *testing.T, script func(*operator)) { calmCrowdOf(t, crowded(1), script) }

func calmCrowdOf(t *testing.T, s settings, script func(*operator)) {
	calmCrowdAfter(t, s, func(*operator) {}, script)
}

// calmCrowdAfter also plays a prelude, before the start.
func calmCrowdAfter(t *testing.T, s settings, prelude, script func(*operator)) {
	source := s.options[side.Source]
	source.Gap, source.BatchChanges = 0, 0
	s.options[side.Source], s.bytesPerSecond, s.retainedBytes, s.oneLoss = source, 0, 0, false
	w := playScript(t, 1, s, func(o *operator) {
		o.sleep(time.Second)
		prelude(o)
		o.start()
		o.insist("get ready", o.tend)
		script(o)
		o.settle()
		o.end()
	})
	if w.violation != "" {
		t.Errorf("%s\n%s", strings.Join(w.story, "\n"), w.violation)
	}
}

func (o *operator) feedsByWorker() map[string]int {
	status, _ := o.status()
	feeds := map[string]int{}
	for _, n := range status.Nodes {
		if n.Role == "worker" {
			feeds[n.Name] = n.Feeds
		}
	}
	return feeds
}

// ownerOfFirstLane returns the worker that next applies a batch on the first shard.
func (o *operator) ownerOfFirstLane() string {
	var owner atomic.Pointer[string]
	o.ambush.Store(new(func(m message) {
		if m.method == "Apply" && strings.HasPrefix(m.detail, "lane 0.0 ") {
			owner.Store(&m.from.name)
		}
	}))
	defer o.ambush.Store(nil)
	o.insist("apply a batch", func() bool { return owner.Load() != nil })
	return *owner.Load()
}

func TestAWorkerThatCannotReachAStoreLosesItsWork(t *testing.T) {
	for name, lost := range map[string]func(message) bool{
		"either side": func(m message) bool { return m.to == string(side.Source) || m.to == string(side.Target) },
		"the source":  func(m message) bool { return m.to == string(side.Source) },
		"one shard": func(m message) bool {
			return m.to == string(side.Target) && (m.detail == "0" || strings.HasPrefix(m.detail, "lane 0.0 "))
		},
	} {
		t.Run(name, func(t *testing.T) {
			calmCrowd(t, func(o *operator) {
				victim := o.ownerOfFirstLane()
				o.severed.Store(new(func(m message) bool { return m.from.name == victim && lost(m) }))
				began := time.Now()
				o.insist("move its feeds", func() bool { return o.feedsByWorker()[victim] == 0 })
				o.insist("get ready", o.tend)
				if t.Logf("ready again after %v", time.Since(began)); time.Since(began) > 15*time.Second {
					t.Error("that is over 15 s")
				}
				if _, err := command(o, api.Switch, api.SwitchRequest{To: side.Target}); err != nil {
					t.Errorf("the cutover failed: %v", err)
				}
				o.severed.Store(nil)
				o.insist("give it work again", func() bool { return o.feedsByWorker()[victim] > 0 })
			})
		})
	}
}

func TestAWorkerThatIsCutOffLosesItsWorkWhileAShardIsDown(t *testing.T) {
	t.Run("from both sides", func(t *testing.T) { cutOffBesideADeadShard(t, side.Source, side.Target) })
	t.Run("from that shard's side", func(t *testing.T) { cutOffBesideADeadShard(t, side.Target) })
}

func cutOffBesideADeadShard(t *testing.T, from ...side.Role) {
	calmCrowd(t, func(o *operator) {
		stuck, victim := o.ownerOfFirstLane(), ""
		feeds := o.feedsByWorker()
		for _, name := range slices.Sorted(maps.Keys(feeds)) {
			if name != stuck && feeds[name] > 0 {
				victim = name
			}
		}
		o.severed.Store(new(func(m message) bool {
			return m.to == string(side.Target) && (m.detail == "0" || strings.HasPrefix(m.detail, "lane 0.0 ")) ||
				m.from.name == victim && slices.Contains(from, side.Role(m.to))
		}))
		if !o.awhile(40*time.Second, func() bool { return o.feedsByWorker()[victim] == 0 }) || o.feedsByWorker()[stuck] < feeds[stuck] {
			t.Errorf("with %s cut off, the feeds went from %v to %v", victim, feeds, o.feedsByWorker())
		}
		o.severed.Store(nil)
	})
}

func TestNoWorkMovesWhenMovingCannotHelp(t *testing.T) {
	for name, lost := range map[string]func(message) bool{
		"the target is down": func(m message) bool { return m.to == string(side.Target) },
		"one shard is down": func(m message) bool {
			return m.to == string(side.Target) && (m.detail == "0" || strings.HasPrefix(m.detail, "lane 0.0 "))
		},
		"no worker reaches it": func(m message) bool { return m.to == string(side.Target) && strings.HasPrefix(m.from.name, "worker") },
	} {
		t.Run(name, func(t *testing.T) {
			calmCrowd(t, func(o *operator) {
				before := o.feedsByWorker()
				watch := func(period time.Duration) {
					if o.awhile(period, func() bool { return !maps.Equal(before, o.feedsByWorker()) }) {
						t.Errorf("the feeds went from %v to %v", before, o.feedsByWorker())
					}
				}
				o.severed.Store(&lost)
				watch(40 * time.Second)
				o.severed.Store(nil)
				watch(10 * time.Second)
			})
		})
	}
}

func TestLosingATenthOfTheWorkersMovesOnlyTheirFeeds(t *testing.T) {
	calmCrowd(t, func(o *operator) {
		var opened atomic.Int64
		o.ambush.Store(new(func(m message) {
			if m.method == "OpenLog" {
				opened.Add(1)
			}
		}))
		before, orphans := o.feedsByWorker(), 0
		for i := range max(o.workers/10, 1) {
			name := fmt.Sprint("worker", i+1)
			o.process(name).kill()
			orphans += before[name]
		}
		var lag float64
		o.awhile(5*time.Second, func() bool {
			status, _ := o.status()
			lag = max(lag, status.LagSeconds)
			return false
		})
		o.ambush.Store(nil)
		most := slices.Max(slices.Collect(maps.Values(o.feedsByWorker())))
		t.Logf("%d feeds were lost and %d logs opened; lag reached %.2f s; no worker has over %d feeds", orphans, opened.Load(), lag, most)
		if int(opened.Load()) != orphans || lag > 3 || most > 3 || !o.tend() {
			t.Error("want one log for each lost feed, lag under 3 s, at most one more feed for any worker, and to be ready")
		}
	})
}

func TestAShardThatIsSilentForSecondsDelaysASwitchAndDoesNotStopIt(t *testing.T) {
	calmCrowd(t, func(o *operator) {
		until := time.Now().Add(3 * time.Second)
		o.severed.Store(new(func(m message) bool {
			return m.to == string(side.Target) && m.method == "Head" && m.detail == "7" && m.from.node != nil && time.Now().Before(until)
		}))
		if _, err := command(o, api.Switch, api.SwitchRequest{To: side.Target}); err != nil {
			t.Errorf("the cutover failed: %v", err)
		}
	})
}

func TestReplayGoesOnFromTheCopyIntoTheSweepWithoutOpeningItsLogAgain(t *testing.T) {
	var copying atomic.Bool
	var opened atomic.Int64
	s := crowded(1)
	s.workers = 1 // so that no feed changes hands
	calmCrowdAfter(t, s, func(o *operator) {
		o.ambush.Store(new(func(m message) {
			if m.method == "Load" {
				copying.Store(true)
			} else if m.method == "OpenLog" && m.to == "source" && copying.Load() {
				opened.Add(1)
			}
		}))
	}, func(o *operator) {
		if o.ambush.Store(nil); !copying.Load() || opened.Load() > 0 {
			t.Errorf("there was a copy: %v; from its first load until ready, the source's log was opened %d times", copying.Load(), opened.Load())
		}
	})
}
