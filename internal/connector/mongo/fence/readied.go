package fence

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// readyTime is how long a side stays ready for a switch that does not come, as after a dry run.
const readyTime = 20 * time.Second

// readiness keeps this process from undoing what it has done for a switch. If another does, the switch does it again in its pause.
type readiness struct {
	fence side.Fence
	// Until is zero while the work goes on.
	Until time.Time
}

// Readying runs the work that comes just before a switch.
func (s *Keeper) Readying(ctx context.Context, work func() error) error {
	v, err := s.ReadScope(ctx, store.Scope{})
	if err != nil {
		return err
	}
	s.Ready.Store(&readiness{fence: v.Fence()})
	defer func() { s.Ready.Store(&readiness{v.Fence(), time.Now().Add(readyTime)}) }()
	return work()
}

func (s *Keeper) readied(st *store.State) bool {
	r := s.Ready.Load()
	return r != nil && r.fence == st.Fence() && (r.Until.IsZero() || time.Now().Before(r.Until))
}
