package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestGatewaysWriteThatAFreezeEndsAtItsCommitIsRefused(t *testing.T) {
	f := parallel(t, acct)
	freeze := f.session(pgtest.Admin).do("BEGIN; SELECT _tidemark.hold_commits()")
	outcome, put := make(chan side.Outcome, 1), f.op(record.Put, "acct", 1, 5, "y")
	go func() { outcome <- f.execute(put) }()
	// The write starts again whenever it has waited too long for the lock.
	f.eventually(func() bool {
		freeze.do("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))")
		return len(outcome) > 0
	})
	err := (<-outcome).Err
	f.require(side.Refused(err), "the write gave %v", err)
	f.want("SELECT bal FROM acct WHERE id = 1", "0")
}
