package leader

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/api"
)

// Repair implements api.Repair.
func (l *Leader) Repair(ctx context.Context, request api.RepairRequest) (api.RepairReport, error) {
	if request.AcceptDamage && l.term.Latest().Over() {
		if err := l.preparing.Acquire(ctx); err != nil {
			return api.RepairReport{}, err
		}
		defer l.preparing.Release()
		return l.Guard.AcceptLostRowsAfterEnd(ctx)
	}
	// The repeated sweep would accuse the same keys again, and take the repair's turns.
	defer l.term.Board.Hush()()
	now, err := l.term.Running(ctx)
	if err == nil {
		err = l.Warden.NoticeLoss(ctx, now)
	}
	if err == nil {
		now, err = l.Drift.BringProofUpToDate(ctx)
	}
	if err == nil && !request.AcceptDamage && l.Drift.Count() > 0 {
		err = l.Guard.RefuseToSpread(ctx, now)
	} else if err == nil && request.AcceptDamage {
		err = l.Guard.AcceptLostRows(ctx, now)
	}
	if err == nil {
		err = l.Guard.AuditDrifted(ctx, now)
	}
	if err != nil {
		return api.RepairReport{}, err
	}
	report, err := l.Drift.Repair(ctx, now, request.AcceptDamage)
	if err == nil {
		report.MendedClaims, report.WrongClaims, err = l.Guard.MendClaims(ctx, now)
	}
	return report, err
}
