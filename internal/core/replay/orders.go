package replay

import (
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/plan"
)

// Orders is the part of the state that may change under a running feed. It is safe for concurrent use.
//
// Both of its values change at once. So a lane that has stamped a generation on
// its cursor shows its follower every later change to that generation's settled tables.
type Orders struct{ latest atomic.Pointer[orders] }

type orders struct {
	generation uint64
	unsettled  func(table string) bool
}

// NewOrders returns those of a state.
func NewOrders(state *plan.State) *Orders {
	o := &Orders{}
	o.Follow(state)
	return o
}

// Follow takes up those of a later state, which OnlySettles what the last one had.
func (o *Orders) Follow(state *plan.State) {
	o.latest.Store(&orders{state.Generation, state.Unsettled()})
}

// Unsettled is plan.State.Unsettled's test.
func (o *Orders) Unsettled(table string) bool { return o.latest.Load().unsettled(table) }

func (o *Orders) generation() uint64 { return o.latest.Load().generation }

// Stamp has each lane show its orders' generation on its cursor now, though it may be idle.
func (f *Feed) Stamp() {
	for _, l := range f.lanes {
		l.queue.pushed.Raise()
	}
}
