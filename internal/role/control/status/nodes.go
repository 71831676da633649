package status

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
)

const (
	nodeMemory = 10 * time.Minute
	// AttendanceInterval is how often a control node shows that it is alive.
	AttendanceInterval = time.Second
)

// nodes has when each gateway and control node was last heard from. The board knows the workers.
type nodes struct {
	mu    sync.Mutex
	heard map[api.Node]time.Time
}

// HearFrom notes that a node is alive.
func (r *Reporter) HearFrom(role, name string) {
	r.nodes.mu.Lock()
	defer r.nodes.mu.Unlock()
	r.nodes.heard[api.Node{Name: name, Role: role}] = time.Now()
}

// Nodes lists the gateways and the control nodes.
func (r *Reporter) Nodes() []api.Node {
	r.nodes.mu.Lock()
	defer r.nodes.mu.Unlock()
	maps.DeleteFunc(r.nodes.heard, func(_ api.Node, at time.Time) bool { return time.Since(at) > nodeMemory })
	list := []api.Node{}
	for node, at := range r.nodes.heard {
		node.SilentSeconds = time.Since(at).Seconds()
		list = append(list, node)
	}
	return list
}

// takeAttendance hears of the control nodes, through the store.
func (r *Reporter) takeAttendance(ctx context.Context) {
	seen := map[string]int64{}
	for pause := time.Duration(0); retry.Sleep(ctx, pause) == nil; pause = AttendanceInterval / 2 {
		attendance, _ := r.term.Attendance(ctx) // A store that fails is reported by other duties.
		for address, revision := range attendance {
			if revision > seen[address] {
				seen[address] = revision
				r.HearFrom("control", address)
			}
		}
	}
}
