package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestMoveToAStandbyHoldsUpNoConcurrentIndex(t *testing.T) {
	f, _ := withStandby(t)
	f.session(pgtest.App).do("BEGIN; SELECT pg_current_xact_id()")
	deploy := f.session(pgtest.App).do("SET lock_timeout = '5s'").do("CREATE INDEX CONCURRENTLY ON acct (bal)")
	f.openLog(f.start)
	f.await("EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'tidemark' AND wait_event = 'transactionid')")
	knownbug.Expect(t, "the move to a standby makes a concurrent index wait for any writer", "lock timeout", deploy.try("CREATE INDEX CONCURRENTLY ON acct (note)"))
}
