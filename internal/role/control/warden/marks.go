package warden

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
func (w *Warden) TradeMarks(_ context.Context, heard witness.Knowledge) (witness.Knowledge, error) {
	w.marks.strangers.note(heard)
	return w.marks.Trade(heard), nil
}

// LeaveMarks implements api.LeaveMarks.
func (w *Warden) LeaveMarks(ctx context.Context, heard witness.Knowledge) (api.Nothing, error) {
	w.marks.Trade(heard)
	return api.Nothing{}, w.saveMarks(ctx)
}

// SavingMarks is the chore that stores the marks as they rise.
func (w *Warden) SavingMarks() duty.Chore {
	return duty.Chore{What: "save the engines' marks", Needs: duty.NoSide, Every: marksInterval, Do: func(ctx context.Context, _ schedule.Situation) error {
		return w.saveMarks(ctx)
	}}
}

func (w *Warden) saveMarks(ctx context.Context) error {
	m := &w.marks
	if err := m.saving.Acquire(ctx); err != nil {
		return err
	}
	defer m.saving.Release()
	m.Hear(w.term.Reigns().Reigns())
	w.term.Reigns().Hear(m.Reigns())
	now := m.Known()
	if reflect.DeepEqual(now, m.saved) {
		return nil
	}
	err := w.term.SaveMarks(ctx, now)
	if err == nil {
		m.saved = now
	}
	return err
}

// ForgetTargets durably gives up the marks of the target, and of the targets of earlier migrations.
// It keeps those of any store that holds an earlier migration's tables.
func (w *Warden) ForgetTargets(ctx context.Context, now schedule.Situation) error {
	target := now.Sides.Target.As.Witnessed
	if target == nil || now.Sides.HasMoved() {
		return nil
	}
	known, serving := w.marks.Known(), map[string]bool{}
	for _, other := range now.Sides.Elsewhere() {
		serving[known[other.TargetPlace].Holder] = true
	}
	w.marks.Forget(func(store string) bool { return strings.HasPrefix(store, target.Engine()) && !serving[store] })
	return w.saveMarks(ctx)
}

// witness fails unless a side is the store that it was, and every shard holds all that it was seen to.
func (w *Warden) witness(ctx context.Context, sides *plan.Sides, role side.Role) error {
	s := sides.Side(role)
	if s.As.Witnessed == nil {
		return nil
	}
	seen := w.marks.Of(sides.Config(role), s.As.Witnessed)
	return side.EachShard(ctx, s, func(ctx context.Context, shard int) error {
		err := seen.Inspect(ctx, shard)
		if errors.Is(err, side.ErrUnavailable) && errors.Is(err, side.ErrLostData) {
			return fmt.Errorf("%w: it has come back with an old or empty disk, and is not served", side.ErrLostData)
		}
		return err
	})
}
