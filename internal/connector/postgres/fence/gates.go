package fence

import (
	"context"
	"github.com/tidemark/tidemark/internal/base/knob"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// readyTime is how long a live side keeps its gates for a cutover that does not come, as after a dry run.
	readyTime = 30 * time.Second
	lookTime  = 3 * time.Second
)

// readiness keeps this process from undoing what it has done for a cutover. If another does, the pause has the work.
type readiness struct {
	fence side.Fence
	// until is zero while the work goes on.
	until time.Time
}

// dueForGates finds nothing on a server that is in trouble, which the switch's own checks then name.
func (s *Keeper) dueForGates(ctx context.Context) (side.Fence, []state.GrantedTable) {
	ctx, cancel := context.WithTimeout(ctx, lookTime)
	defer cancel()
	fence, err := s.State.Fence(ctx)
	if err != nil {
		return fence, nil
	}
	s.ready.Store(&readiness{fence, time.Now().Add(readyTime)})
	tables, _ := s.State.Gateable(ctx)
	return fence, tables
}

// GateForCutover reports whether it has had to move rights of a live side, which then keeps its gates until the switch has ended.
func (s *Keeper) GateForCutover(ctx context.Context) (bool, error) {
	fence, tables := s.dueForGates(ctx)
	if len(tables) == 0 {
		return false, nil
	}
	s.ready.Store(&readiness{fence: fence})
	defer func() { s.ready.Store(&readiness{fence, time.Now().Add(readyTime)}) }()
	return true, s.State.Gate(ctx, tables)
}

// ReadyToSeal implements side.Readier. It refuses no rollback, whose opening does whatever is left.
func (s *Keeper) ReadyToSeal(ctx context.Context) error {
	defer knob.Span("postgres/fence.ReadyToSeal")()
	_, tables := s.dueForGates(ctx)
	if err := s.State.Gate(ctx, tables); err != nil {
		slog.WarnContext(ctx, "some grants are left to the rollback's pause", "error", err)
	}
	return nil
}

// gateClosed keeps the rights of a side that stands by at its gates, so that it can be opened at any time.
func (s *Keeper) gateClosed(ctx context.Context) error {
	tables, err := s.State.Gateable(ctx)
	if err != nil {
		return err
	}
	return s.State.Gate(ctx, tables)
}

// PostLookout implements side.Readier. The freeze misses no writer.
func (s *Keeper) PostLookout(context.Context) (side.Lookout, error) { return nil, nil } //nolint:nilnil // as the interface allows

// ungate gives a live side's tables their own rights back, unless a cutover is about to begin.
func (s *Keeper) ungate(ctx context.Context, fence side.Fence) error {
	return s.State.Ungate(ctx, func() bool {
		r := s.ready.Load()
		return r == nil || r.fence != fence || !r.until.IsZero() && time.Now().After(r.until)
	})
}

// GrantRisks is a finder of risks.
func (s *Keeper) GrantRisks(ctx context.Context, tables map[uint32]*catalog.Relation) ([]side.Problem, error) {
	return s.Risked.Get(ctx, s.State, "grants", func() ([]side.Problem, error) {
		return s.State.GrantRisks(ctx, slices.Collect(maps.Keys(tables)), s.Config.Readers)
	})
}
