package integrity

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

const (
	retentionInterval       = 2 * time.Second
	defaultMaxRetainedBytes = 64 << 30
)

// MaxRetainedBytes is the cap on each side's retained log.
func MaxRetainedBytes(p *plan.Plan) int64 {
	return cmp.Or(p.File.MaxRetainedLogBytes, defaultMaxRetainedBytes)
}

// retention is how much log the migration keeps on each side.
type retention struct{ source, target atomic.Int64 }

func (r *retention) of(role side.Role) *atomic.Int64 {
	if role == side.Source {
		return &r.source
	}
	return &r.target
}

// RetainedBytes is how much log the migration last kept on a side.
func (g *Guard) RetainedBytes(role side.Role) int64 { return g.retained.of(role).Load() }

// inspectRetention lets go of a log that has passed the cap, before it fills
// its side's disk. Each side has its own duty, so that one which is down, the
// likeliest cause, does not delay the other.
func (g *Guard) inspectRetention(ctx context.Context, state *plan.State, role side.Role, s side.Side, limit int64) error {
	bytes, err := s.RetainedBytes(ctx)
	if err != nil {
		return err
	}
	if g.retained.of(role).Store(bytes); bytes <= limit {
		return nil
	}
	halt := plan.Halt{Cause: plan.TooMuchLog, Side: role, Count: bytes, Limit: limit}
	_, err = g.term.Apply(ctx, migration.During{Migration: state.Migration, Event: migration.Halted{Halt: halt, Generation: state.Generation}})
	if err != nil || g.term.Latest().Halt == nil {
		return err
	}
	return side.EachShard(ctx, s, s.DropLog)
}
