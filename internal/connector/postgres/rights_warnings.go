package postgres

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

// A cutover refuses this setup, which may also come later, or have been cut over by a release that did not.
const cutOffReadersQuery = `
	SELECT format('the reader %s cannot read the closed tables, because the fenced user %s has its rights', reader::regrole, sharer::regrole),
	       'take that role from that user', true FROM shared_readers ORDER BY 1`

// rightsWarnings describes whom the gateway or a closed side refuses against the file. A side that cannot say has its failure reported elsewhere.
func (s *Side) rightsWarnings(ctx context.Context) (warnings []string) {
	queries := []string{roleChecks}
	if len(s.config.Readers) > 0 {
		if fence, err := s.state.Fence(ctx); err == nil && fence.Step == side.Standby {
			queries = append(queries, cutOffReadersQuery)
		}
	}
	problems, _ := s.problems(ctx, nil, queries...)
	for _, p := range problems {
		warnings = append(warnings, problemError(p).Error())
	}
	return warnings
}
