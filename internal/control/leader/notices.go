package leader

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/retry"
)

const (
	// A failure stays in the status for failureMemory, unless it happens again.
	failureMemory = 5 * time.Second
	maxFailures   = 10
	nodeMemory    = 10 * time.Minute
	// AttendanceInterval is how often a control node shows that it is alive.
	AttendanceInterval = time.Second
)

// notices is what the leader has to tell the operator, beside the state.
type notices struct {
	mu      sync.Mutex
	failed  map[string]notice
	blocked map[string][]string
	heard   map[api.Node]time.Time
}

type notice struct {
	text string
	at   time.Time
}

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

func (n *notices) fail(who, text string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	put(&n.failed, who, notice{text: text, at: time.Now()})
}

func (n *notices) failures() (texts []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.failed, func(_ string, f notice) bool { return time.Since(f.at) > failureMemory })
	for _, who := range slices.Sorted(maps.Keys(n.failed)) {
		texts = append(texts, who+": "+n.failed[who].text)
	}
	return texts[:min(len(texts), maxFailures)]
}

// block replaces the blockers on a topic.
func (n *notices) block(topic string, texts ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	put(&n.blocked, topic, texts)
}

func (n *notices) blockers() (texts []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, topic := range slices.Sorted(maps.Keys(n.blocked)) {
		texts = append(texts, n.blocked[topic]...)
	}
	return texts
}

func (n *notices) hear(role, name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	put(&n.heard, api.Node{Name: name, Role: role}, time.Now())
}

func (n *notices) nodes() []api.Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.heard, func(_ api.Node, at time.Time) bool { return time.Since(at) > nodeMemory })
	nodes := []api.Node{}
	for node, at := range n.heard {
		node.SilentSeconds = time.Since(at).Seconds()
		nodes = append(nodes, node)
	}
	return nodes
}

// takeAttendance hears of the control nodes, through the store.
func (l *Leader) takeAttendance(ctx context.Context) {
	seen := map[string]int64{}
	for pause := time.Duration(0); retry.Sleep(ctx, pause) == nil; pause = AttendanceInterval / 2 {
		attendance, _ := l.term.Attendance(ctx) // A store that fails is reported by other duties.
		for address, revision := range attendance {
			if revision > seen[address] {
				seen[address] = revision
				l.notices.hear("control", address)
			}
		}
	}
}
