package fence

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.Readier = (*Keeper)(nil)

// readyTime is how long a live side keeps its gates for a cutover that does not come, as after a dry run.
const readyTime = 30 * time.Second

// readiness keeps this process from undoing what it has done for a cutover. If another does, the pause has the work.
type readiness struct {
	fence side.Fence
	// until is zero while the work goes on.
	until time.Time
}

// ReadyToFreeze implements side.Readier.
func (s *Keeper) ReadyToFreeze(ctx context.Context) error {
	fence, err := s.State.Fence(ctx)
	if err != nil {
		return err
	}
	s.ready.Store(&readiness{fence: fence})
	defer func() { s.ready.Store(&readiness{fence, time.Now().Add(readyTime)}) }()
	return s.State.Gate(ctx)
}

// ReadyToSeal implements side.Readier. It refuses no rollback, whose opening does whatever is left.
func (s *Keeper) ReadyToSeal(ctx context.Context) error {
	if err := s.State.Gate(ctx); err != nil {
		slog.WarnContext(ctx, "some grants are left to the rollback's pause", "error", err)
	}
	return nil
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
