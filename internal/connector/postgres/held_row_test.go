package postgres_test

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestRowThatASessionHoldsDelaysNoOther(t *testing.T) {
	f := parallel(t, acct)
	holder := f.session(pgtest.App).do("BEGIN; UPDATE acct SET bal = 1 WHERE id = 1")
	held := f.op(record.Add, "acct", 1, 1)
	outcomes := f.side.Execute(side.Promptly(f.ctx), 0, append(slices.Repeat([]side.Txn{{held}}, 8), side.Txn{f.op(record.Add, "acct", 2, 1)}))
	f.fails(outcomes[0].Err, side.ErrHeld)
	f.ok(outcomes[8].Err)
	patient := f.executeLater(held)
	f.await("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'transactionid')")
	holder.do("COMMIT")
	f.ok((<-patient).Err)
	f.want("SELECT bal FROM acct WHERE id = 1", "2")
}
