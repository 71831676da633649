package leader

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/totals"
)

// Verify implements api.Verify. The proof must cover a table that was made or rewritten just before the call.
func (l *Leader) Verify(ctx context.Context, request api.VerifyRequest) (api.ProofReport, error) {
	if _, err := l.term.Running(ctx); err != nil {
		return api.ProofReport{}, err
	}
	if err := l.Schema.CatchUp(ctx); err != nil {
		return api.ProofReport{}, fmt.Errorf("see whether the tables have changed: %w", err)
	}
	report, err := l.Drift.Verify(ctx, request)
	if err != nil {
		return report, err
	}
	// The proof has read through the standby's index, in which replay may have missed a row.
	now, err := l.term.Running(ctx)
	if err == nil {
		err = l.Guard.AuditMisses(ctx, now)
	}
	if err == nil { // an audit that was under way may have halted a table
		err = l.term.Await(ctx, func() (bool, error) { return len(l.term.Stops(l.term.Latest().State)) == 0, nil })
	}
	if err == nil {
		report.Claims, err = l.Guard.CheckClaims(ctx, now, request.Full)
	}
	if sides := now.Sides; err == nil && request.Totals {
		report.Unsummed = totals.Problems(sides.Tables, sides.File.Sums)
		report.Totals, err = totals.Take(ctx, sides.Source, sides.Target, sides.Tables, sides.File.Sums)
	}
	return report, err
}

// Unrecorded implements api.Unrecorded.
func (l *Leader) Unrecorded(ctx context.Context, request api.MismatchesRequest) (api.MismatchPage, error) {
	return l.Drift.Unrecorded(ctx, request, l.governor.PaceTask)
}
