package drift

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// Unsettled is Settle for a rollback without the target. No key can be compared, so it needs
// a waiver for each that is known to differ or that the source may have refused, and keeps nothing yet.
func (k *Keeper) Unsettled(ctx context.Context, now schedule.Situation, waivers api.Waivers) (api.Accepted, error) {
	a := acceptance{now: now, waivers: waivers}
	doubted, err := k.doubted(ctx, api.Waivers{AcceptUnchecked: true})
	if err != nil {
		return a.Accepted, err
	}
	for _, t := range now.Sides.Tables {
		for _, v := range doubted[t.Name] {
			if v.Kind == plan.Equal {
				v.Kind = plan.Different
			}
			if err := a.admit(t, v); err != nil {
				return a.Accepted, err
			}
		}
	}
	err = a.admitOrphans(ctx, func(api.Orphan) {})
	return a.Accepted, err
}

// SettleLate keeps the target's rows of those keys, once it is back and closed.
func (k *Keeper) SettleLate(ctx context.Context, now schedule.Situation) (stranded Refused, err error) {
	now.Direction = now.Sides.Direction(side.Target)
	_, stranded, err = k.Settle(ctx, now, api.Waivers{AcceptUnchecked: true, AcceptDrift: true, AcceptLoss: record.Names(now.Sides.Tables)})
	return stranded, err
}
