package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// A restart ends them in the same way, and may be over within a second.
func TestSessionsThatTheServerHasJustEndedFailNoCall(t *testing.T) {
	f := parallel(t, acct)
	admin := f.session(pgtest.Admin)
	for range 3 {
		_, err := f.side.Fence(f.ctx, 0)
		f.ok(err)
		_, err = f.side.Scan(f.ctx, side.ScanRequest{Table: f.config.Tables[0], MaxBytes: 1, Sample: true})
		f.ok(err)
		admin.do("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = 'tidemark' AND datname = current_database()")
	}
}
