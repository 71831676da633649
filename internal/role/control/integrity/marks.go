package integrity

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/witness"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const marksInterval = 250 * time.Millisecond

// marks is how far the built-in engines' shards are known to have come, from
// the gateways' calls and the leader's own. It outlasts migrations.
type marks struct {
	witness.Witnesses
	strangers strangers
	// saving guards saved.
	saving chansync.Lock
	saved  witness.Knowledge
}

func (m *marks) load(ctx context.Context, term *duty.Term) (err error) {
	m.saving = chansync.NewLock()
	m.saved, err = term.LoadMarks(ctx)
	m.Hear(m.saved)
	if err == nil {
		term.Reigns().Hear(m.Reigns())
	}
	return err
}

// TradeMarks implements api.TradeMarks.
func (g *Guard) TradeMarks(_ context.Context, heard witness.Knowledge) (witness.Knowledge, error) {
	g.marks.strangers.note(heard)
	return g.marks.Trade(heard), nil
}

// LeaveMarks implements api.LeaveMarks.
func (g *Guard) LeaveMarks(ctx context.Context, heard witness.Knowledge) (api.Nothing, error) {
	g.marks.Trade(heard)
	return api.Nothing{}, g.saveMarks(ctx)
}

func (g *Guard) keepMarks(ctx context.Context) {
	const what = "save the engines' marks"
	loop := g.term.Rounds.Join(what)
	defer loop.Leave()
	for loop.Next(ctx, marksInterval) == nil {
		g.term.Note(ctx, what, g.saveMarks(ctx))
	}
}

func (g *Guard) saveMarks(ctx context.Context) error {
	m := &g.marks
	if err := m.saving.Acquire(ctx); err != nil {
		return err
	}
	defer m.saving.Release()
	m.Hear(g.term.Reigns().Reigns())
	g.term.Reigns().Hear(m.Reigns())
	now := m.Known()
	if reflect.DeepEqual(now, m.saved) {
		return nil
	}
	err := g.term.SaveMarks(ctx, now)
	if err == nil {
		m.saved = now
	}
	return err
}

// ForgetTargets durably gives up the marks of the target, and of the targets of earlier migrations.
// It keeps those of any store that holds an earlier migration's tables.
func (g *Guard) ForgetTargets(ctx context.Context, now schedule.Situation) error {
	target := now.Sides.Target.As.Witnessed
	if target == nil || len(now.Sides.Moved) > 0 {
		return nil
	}
	known, serving := g.marks.Known(), map[string]bool{}
	for other := now.Sides.Elsewhere; other != nil; other = other.Elsewhere {
		serving[known[other.TargetPlace].Holder] = true
	}
	g.marks.Forget(func(store string) bool { return strings.HasPrefix(store, target.Engine()) && !serving[store] })
	return g.saveMarks(ctx)
}

// WitnessLive fails unless the live side is the store that it was, and every shard holds all that it was seen to.
func (g *Guard) WitnessLive(ctx context.Context, now schedule.Situation) error {
	return g.witness(ctx, now, now.State.Live)
}

// WitnessStandby is WitnessLive for the standby, whose loss the gateways would refuse after a switch.
func (g *Guard) WitnessStandby(ctx context.Context, now schedule.Situation) error {
	if standby := now.State.Live.Other(); serves(now, standby) {
		return g.witness(ctx, now, standby)
	}
	return nil
}

// serves reports whether the gateways may use a side. A source has the tables outside the migration, and a target those of earlier waves.
func serves(now schedule.Situation, role side.Role) bool {
	return role == now.State.Live || role == side.Source || len(now.Sides.Moved) > 0
}

func (g *Guard) witness(ctx context.Context, now schedule.Situation, role side.Role) error {
	s := now.Sides.Side(role)
	if s.As.Witnessed == nil {
		return nil
	}
	w := g.marks.Of(now.Sides.Config(role), s.As.Witnessed)
	return side.EachShard(ctx, s, func(ctx context.Context, shard int) error {
		err := w.Inspect(ctx, shard)
		if errors.Is(err, side.ErrUnavailable) && errors.Is(err, side.ErrLostData) {
			err = fmt.Errorf("%w: it has come back with an old or empty disk, and is not served", side.ErrLostData)
		}
		return plan.Blame(err, role == now.State.Live, shard)
	})
}
