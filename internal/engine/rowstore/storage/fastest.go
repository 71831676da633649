package storage

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

const (
	// A copy's speed is the mean of about speedMemory scans. While it has none to do, it is forgotten by e in forgetting, so that a slow one is tried again.
	speedMemory, forgetting = 4, 5 * time.Second
	// A scan counts as quickestScan at least, and one that failed as failedScan.
	quickestScan, failedScan = time.Millisecond, 3 * time.Second
)

// speeds sends each scan to the copy that should answer it soonest. The zero value is ready, and safe for concurrent use.
type speeds struct {
	mu     sync.Mutex
	byNode map[*wire.Node]speed
}

type speed struct {
	running int
	seconds float64
	ended   time.Time
}

func (s speed) perScan() float64 {
	if s.running == 0 {
		s.seconds *= math.Exp(-time.Since(s.ended).Seconds() / forgetting.Seconds())
	}
	return max(s.seconds, quickestScan.Seconds())
}

// try offers a scan to each copy until one has done it.
func (s *speeds) try(copies []*wire.Node, scan func(*wire.Node) (done bool)) bool {
	for left := slices.Clone(copies); len(left) > 0; {
		node := s.begin(left)
		began := time.Now()
		if scan(node) {
			s.end(node, time.Since(began))
			return true
		}
		s.end(node, failedScan)
		left = slices.DeleteFunc(left, func(n *wire.Node) bool { return n == node })
	}
	return false
}

func (s *speeds) begin(copies []*wire.Node) *wire.Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := func(node *wire.Node) float64 {
		if node.Shunned() {
			return math.Inf(1)
		}
		return float64(s.byNode[node].running+1) * s.byNode[node].perScan()
	}
	node := slices.MinFunc(copies, func(a, b *wire.Node) int { return cmp.Compare(wait(a), wait(b)) })
	if s.byNode == nil {
		s.byNode = map[*wire.Node]speed{}
	}
	was := s.byNode[node]
	if was.running == 0 && was.seconds > 0 {
		was.seconds = was.perScan()
	}
	was.running++
	s.byNode[node] = was
	return node
}

func (s *speeds) end(node *wire.Node, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was := s.byNode[node]
	mean := cmp.Or(was.seconds, took.Seconds())
	s.byNode[node] = speed{running: was.running - 1, seconds: mean + (took.Seconds()-mean)/speedMemory, ended: time.Now()}
}
