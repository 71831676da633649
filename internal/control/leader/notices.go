package leader

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/api"
)

const (
	// A failure stays in the status for failureMemory, unless it happens again.
	failureMemory = 5 * time.Second
	maxFailures   = 10
	gatewayMemory = 10 * time.Minute
)

// notices is what the leader has to tell the operator, beside the state.
type notices struct {
	mu      sync.Mutex
	failed  map[string]notice
	blocked map[string][]string
	heard   map[string]time.Time
}

type notice struct {
	text string
	at   time.Time
}

func put[V any](m *map[string]V, key string, value V) {
	if *m == nil {
		*m = map[string]V{}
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

func (n *notices) hear(gateway string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	put(&n.heard, gateway, time.Now())
}

func (n *notices) gateways() []api.Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.heard, func(_ string, at time.Time) bool { return time.Since(at) > gatewayMemory })
	nodes := []api.Node{}
	for name, at := range n.heard {
		nodes = append(nodes, api.Node{Name: name, Role: "gateway", SilentSeconds: time.Since(at).Seconds()})
	}
	return nodes
}
