package integrity

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	retentionInterval       = 2 * time.Second
	tendingInterval         = 15 * time.Second
	defaultMaxRetainedBytes = 64 << 30
)

// MaxRetainedBytes is the cap on each side's retained log.
func MaxRetainedBytes(p *plan.Plan) int64 {
	return cmp.Or(p.File.MaxRetainedLogBytes, defaultMaxRetainedBytes)
}

// retention is what is known of each side's log.
type retention struct{ source, target retained }

type retained struct {
	bytes  atomic.Int64
	tended atomic.Pointer[tending]
}

// tending is what a side said of its log, while one side of a migration was live.
type tending struct {
	side.LogOutlook
	migration string
	live      side.Role
	at        time.Time
}

func (r *retention) of(role side.Role) *retained {
	if role == side.Source {
		return &r.source
	}
	return &r.target
}

// RetainedBytes is how much log the migration last kept on a side.
func (g *Guard) RetainedBytes(role side.Role) int64 { return g.retained.of(role).bytes.Load() }

// LogOutlook is what a side last said of its log, in the migration of a state.
func (g *Guard) LogOutlook(state *plan.State, role side.Role) side.LogOutlook {
	if last := g.retained.of(role).tended.Load(); last != nil && last.migration == state.Migration {
		return last.LogOutlook
	}
	return side.LogOutlook{}
}

// TendLog has a side tend its log now.
func (g *Guard) TendLog(ctx context.Context, state *plan.State, role side.Role, s side.Side) error {
	if s.As.Keeper == nil {
		return nil
	}
	outlook, err := s.As.Keeper.TendLog(ctx)
	if err == nil {
		g.retained.of(role).tended.Store(&tending{outlook, state.Migration, state.Live, time.Now()})
	}
	return err
}

// keepCapping gives each side its own loop, so that one which is down, the likeliest cause of a long log, does not delay the other.
func (g *Guard) keepCapping(ctx context.Context) {
	for _, role := range []side.Role{side.Source, side.Target} {
		g.term.Loop(ctx, duty.Chore{
			What: fmt.Sprintf("cap the %s's retained log", role), Needs: duty.Only(role), Every: retentionInterval,
			Do: func(ctx context.Context, now schedule.Situation) error {
				return g.inspectRetention(ctx, now.State, role, now.Sides.Side(role), MaxRetainedBytes(now.Sides.Plan))
			},
		})
	}
}

// inspectRetention lets go of a log that has passed the cap, before it fills its side's disk.
func (g *Guard) inspectRetention(ctx context.Context, state *plan.State, role side.Role, s side.Side, limit int64) error {
	bytes, err := s.RetainedBytes(ctx)
	if err != nil {
		return err
	}
	if g.retained.of(role).bytes.Store(bytes); bytes <= limit {
		last := g.retained.of(role).tended.Load()
		if last != nil && last.migration == state.Migration && last.live == state.Live && time.Since(last.at) < tendingInterval {
			return nil
		}
		return g.TendLog(ctx, state, role, s)
	}
	halt := plan.Halt{Cause: plan.TooMuchLog, Side: role, Count: bytes, Limit: limit}
	_, err = g.term.Apply(ctx, migration.During{Migration: state.Migration, Event: migration.Halted{Halt: halt, Generation: state.Generation}})
	if err != nil || g.term.Latest().Halt == nil {
		return err
	}
	return side.EachShard(ctx, s, s.DropLog)
}
