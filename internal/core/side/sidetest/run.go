package sidetest

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// testTimeout only turns a hang into a failure. No test measures speed.
const testTimeout = 90 * time.Second

// A promise is one subtest.
type promise struct {
	name  string
	check func(*env)
}

// Run runs the suite.
func Run(t *testing.T, h Harness) {
	ofRole := slices.Concat(catalogPromises, restorePromises)
	if h.Role == side.Target {
		ofRole = copyPromises
	}
	databases := make(chan struct{}, max(h.Parallel, 1))
	for _, p := range slices.Concat(
		lifecyclePromises, executePromises, fencePromises, standingPromises, logPromises, readPromises,
		watermarkPromises, replayPromises, valuePromises, workloadPromises, familyPromises, spoolPromises[h.Role], claimsPromises[h.Role], ofRole,
	) {
		t.Run(p.name, func(t *testing.T) {
			if h.Parallel > 1 {
				t.Parallel()
			}
			databases <- struct{}{}
			t.Cleanup(func() { <-databases })
			db := h.New(t)
			if db.Open == nil {
				db.Open = h.Open
			}
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			p.check(&env{T: t, ctx: ctx, role: h.Role, db: db, ended: map[string]bool{}})
		})
	}
}
