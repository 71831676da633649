package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestSerializableWriteThatWaitsForARewriteFindsItsRows(t *testing.T) {
	f := parallel(t, acct)
	f.admin("ALTER DATABASE " + f.name + " SET default_transaction_isolation = 'repeatable read'")
	f.side = f.open()
	acrossRewrite := func(ops ...record.Op) side.Outcome {
		f.ok(f.execute(f.op(record.Delete, "acct", 0), f.op(record.Get, "acct", 1)).Err)
		owner := f.session(pgtest.App).do("BEGIN; ALTER TABLE acct ALTER bal TYPE bigint USING bal + 0")
		later := f.executeLater(ops...)
		f.awaitWaiters(1)
		owner.do("COMMIT")
		outcome := <-later
		f.ok(outcome.Err)
		return outcome
	}
	acrossRewrite(f.op(record.Delete, "acct", 2))
	f.want("SELECT count(*) FROM acct WHERE id = 2", "0")
	f.require(acrossRewrite(f.op(record.Get, "acct", 3), f.op(record.Insert, "acct", 2, 0, "x")).Rows[0] != nil, "a read beside a write found no row")
}
