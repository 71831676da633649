package raftlog

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// sink is an engine that does no work.
type sink struct{ Machine }

func (sink) Apply([]Entry) ([]any, error) { return nil, nil }
func (sink) Lead(uint64)                  {}

func benchCluster(b *testing.B, replicas int) (*cluster, *node) {
	c := newCluster(b, replicas, func(config *Config, _ *ledger) { config.SegmentBytes = 0 })
	c.machine = sink{}
	c.startAll()
	return c, c.node(c.leader())
}

func BenchmarkSubmit(b *testing.B) {
	for _, replicas := range []int{1, 3} {
		for _, size := range []int{300, 1 << 20} {
			b.Run(fmt.Sprintf("replicas=%d/bytes=%d", replicas, size), func(b *testing.B) {
				c, n := benchCluster(b, replicas)
				term, data := n.Status().Term, make([]byte, size)
				b.SetBytes(int64(size))
				b.ResetTimer()
				var last *Proposal
				for range b.N {
					last = must(n.Submit(term, data))(b)
					for place := range replicas {
						c.node(place).Trim(last.Index)
					}
				}
				must(last.Wait(b.Context()))(b)
				b.StopTimer()
			})
		}
	}
}

func BenchmarkProposeOneAtATime(b *testing.B) {
	for _, replicas := range []int{1, 3} {
		b.Run(fmt.Sprint("replicas=", replicas), func(b *testing.B) {
			_, n := benchCluster(b, replicas)
			for b.Loop() {
				must(n.Propose(b.Context(), make([]byte, 300)))(b)
			}
		})
	}
}

func BenchmarkBarrier(b *testing.B) {
	_, n := benchCluster(b, 3)
	b.SetParallelism(16)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := n.Barrier(b.Context()); err != nil {
				b.Error(err)
				return
			}
		}
	})
}

// BenchmarkFailover times a caller's next commit after the leader is lost.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"killed", "paused", "deaf"} {
		b.Run(fault, func(b *testing.B) {
			c := startCluster(b, 3, nil)
			g := c.group()
			var pauses []time.Duration
			for b.Loop() {
				c.converge()
				must(proposeThrough(b.Context(), g, Repeatable, "before"))(b)
				leader, began := c.leader(), time.Now()
				x, y := others(leader)
				switch fault {
				case "killed":
					c.kill(leader)
				case "paused":
					c.isolate(leader)
					c.ports[leader].frozen.Lock()
				case "deaf":
					c.cut[x][leader].Store(true)
					c.cut[y][leader].Store(true)
				}
				_, err := proposeThrough(b.Context(), g, Repeatable, "after")
				pauses = append(pauses, time.Since(began))
				if fault == "paused" {
					c.ports[leader].frozen.Unlock()
				}
				check(b, err)
				c.heal()
				c.startAll()
			}
			slices.Sort(pauses)
			b.ReportMetric(pauses[len(pauses)/2].Seconds(), "median-s")
			b.ReportMetric(pauses[len(pauses)-1].Seconds(), "max-s")
		})
	}
}
