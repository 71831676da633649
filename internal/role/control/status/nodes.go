package status

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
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

// Attendance is the chore that hears of the control nodes, through the store.
func (r *Reporter) Attendance() duty.Chore {
	seen := map[string]int64{}
	return duty.Chore{What: "take attendance", Needs: duty.NoSide, Every: AttendanceInterval / 2, Do: func(ctx context.Context, _ schedule.Situation) error {
		attendance, _ := r.term.Attendance(ctx) // A store that fails is reported by other duties.
		for address, revision := range attendance {
			if revision > seen[address] {
				seen[address] = revision
				r.HearFrom("control", address)
			}
		}
		return nil
	}}
}
