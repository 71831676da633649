package mongo

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// readyTime is how long a side stays ready for a switch that does not come, as after a dry run.
const readyTime = 20 * time.Second

// readiness keeps this process from undoing what it has done for a switch. If another does, the switch does it again in its pause.
type readiness struct {
	fence side.Fence
	// until is zero while the work goes on.
	until time.Time
}

// readying runs the work that comes just before a switch.
func (f *fence) readying(ctx context.Context, work func() error) error {
	v, err := f.readScope(ctx, scope{})
	if err != nil {
		return err
	}
	f.ready.Store(&readiness{fence: v.fence()})
	defer func() { f.ready.Store(&readiness{v.fence(), time.Now().Add(readyTime)}) }()
	return work()
}

func (f *fence) readied(st *state) bool {
	r := f.ready.Load()
	return r != nil && r.fence == st.fence() && (r.until.IsZero() || time.Now().Before(r.until))
}

// ReadyToFreeze takes back the roles that are lent, at a command for each user. It fails if some server could go by old roles after the freeze.
func (s *Side) ReadyToFreeze(ctx context.Context) error {
	if err := s.refuseUnfenceable(ctx); err != nil {
		return err
	}
	if err := s.releaseDeparted(ctx); err != nil {
		return err
	}
	if err := s.fence.readying(ctx, func() error { return s.fence.keeping(ctx, s.fence.keepUsers) }); err != nil {
		return err
	}
	if err := s.fence.keeping(ctx, func(ctx context.Context, st *state) error {
		_, err := s.fence.noteNeighbors(ctx, st)
		return err
	}); err != nil {
		return err
	}
	if err := s.fence.refuseStaleConfig(ctx); err != nil {
		return err
	}
	if _, err := s.note(ctx); err != nil { // An idle member shows no lag.
		return err
	}
	return s.fence.awaitSecondaries(ctx, memberPatience)
}
