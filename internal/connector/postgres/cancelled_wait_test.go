package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestGatewayGivesNoAnswerWhoseWaitForTheStandbyWasCancelled(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t, "synchronous_standby_names = absent", "synchronous_commit = local", "client_min_messages = error"), acct)
	cancelled := func(op record.Op) error {
		outcome := f.executeLater(op)
		f.await("SELECT bool_or(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
		return (<-outcome).Err
	}
	pay := f.op(record.Insert, "acct", 2000, 5, "paid")
	err := cancelled(pay)
	f.require(err != nil && !side.Refused(err), "the write gave %v, and its outcome is unknown", err)
	f.fails(cancelled(pay), side.ErrUnavailable)
	f.fails(cancelled(f.op(record.Get, "acct", 2000)), side.ErrUnavailable)
}
