package rehearsal

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// findRisks lists the risks of a cutover. They never stand in a rollback's way.
func findRisks(ctx context.Context, now schedule.Situation) ([]side.Problem, error) {
	if now.State.Live != side.Source {
		return nil, nil
	}
	return now.Sides.Risks(ctx)
}

// Risks describes those that the latest rehearsal found, and that the operator has yet to accept.
func (r *Rehearser) Risks(state *plan.State) (texts []string) {
	last, sides := r.rehearsed.Load(), r.term.Board.OpenSides()
	if last == nil || last.migration != state.Migration || state.Live != side.Source || sides == nil {
		return nil
	}
	for _, risk := range precheck.Unaccepted(last.risks, sides.File.AcceptLost) {
		if risk.OfQueries && (state.Epoch > 0 || sides.Target.As.Indexer == nil) {
			continue
		}
		texts = append(texts, fmt.Sprintf("%s; %s; or accept the risk with `%s`", risk.Text, risk.Fix, human.Command("waive", risk.Lost)))
	}
	return slices.Compact(texts)
}
