package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// A restored side is open, and is closed in one call. The leader repeats that call only if the side shows that it did not end.
func TestClosingThatIsCutOffShowsAsUnfinished(t *testing.T) {
	standby := side.Fence{Attempt: 3, Step: side.Standby}
	for name, closing := range map[string]func(*fixture) error{
		"to stand by": func(f *fixture) error { _, err := f.side.MoveFence(f.ctx, 0, standby); return err },
		"for good":    func(f *fixture) error { return f.side.Retire(f.ctx, false) },
	} {
		t.Run(name, func(t *testing.T) {
			f := parallel(t, acct)
			writer := f.session(pgtest.App).do("BEGIN; UPDATE acct SET bal = 9 WHERE id = 1")
			f.admin("REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC")
			f.require(closing(f) != nil, "the closing was not cut off")
			fence, err := f.side.Fence(f.ctx, 0)
			f.ok(err)
			standing, err := f.side.Standing(f.ctx, 0)
			f.ok(err)
			f.require(standing.Unfinished || fence != standby && fence.Step != side.Retired, "the fence %v passes for one that holds", fence)
			f.admin("GRANT EXECUTE ON FUNCTION pg_terminate_backend TO PUBLIC")
			f.ok(closing(f))
			f.require(writer.try("COMMIT") != nil, "a transaction committed on the closed side")
		})
	}
}
