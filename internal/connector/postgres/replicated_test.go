package postgres_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestNoAnswerRestsOnACommitThatTheStandbyLacks(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct+"CREATE UNIQUE INDEX ON acct (note) WHERE id > 1000")
	require := func(standby string) {
		f.admin("ALTER SYSTEM SET synchronous_standby_names = '" + standby + "'")
		f.admin("SELECT pg_reload_conf()")
		f.await("SELECT current_setting('synchronous_standby_names') = '" + standby + "'")
	}
	// cutShort ends a transaction's wait for the standby, as a gateway's deadline does.
	cutShort := func(ops ...record.Op) error {
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		ended := make(chan error, 1)
		go func() { ended <- f.side.Execute(ctx, 0, []side.Txn{ops})[0].Err }()
		const waits = "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
		f.eventually(func() bool { return len(ended) > 0 || f.text(waits+" AND state = 'active'") == "true" })
		cancel()
		f.await("SELECT NOT (" + waits + ")")
		return <-ended
	}
	require("absent")
	// Commits wait only once the checkpointer has heard of the setting.
	f.eventually(func() bool { return cutShort(f.op(record.Put, "acct", 1, time.Now().Nanosecond(), "x")) != nil })
	payment := f.op(record.Insert, "acct", 2000, 5, "paid")
	err := cutShort(payment, f.op(record.Delete, "acct", 2))
	f.require(err != nil && !side.Refused(err), "a commit that no standby has gave %v", err)
	f.want("SELECT count(*) FROM acct WHERE id = 2000", "1")

	answers := []struct {
		op   record.Op
		want error
	}{
		{payment, record.ErrExists},
		{f.op(record.Insert, "acct", 2001, 5, "paid"), side.ErrInvalid},
		{f.op(record.Update, "acct", 2, 5, "y"), record.ErrNotFound},
		{f.op(record.Get, "acct", 2000), nil},
		{f.op(record.Delete, "acct", 2), nil},
	}
	for i, a := range answers {
		err := cutShort(a.op)
		f.require(!errors.Is(err, a.want), "op %d gave %v, which a failover would make untrue", i, err)
	}
	require("")
	for _, a := range answers {
		f.fails(f.execute(a.op).Err, a.want)
	}
}
