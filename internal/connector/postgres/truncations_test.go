package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestTruncationOfAPartitionIsToldFromARewrite(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, pay)
		app, clerk := f.session(pgtest.App), f.user("clerk", "")
		app.do("GRANT TRUNCATE ON pay_a TO " + clerk)
		wantNoted := func(want bool, by session, sql string) {
			t.Helper()
			before := f.table("pay").Unlogged
			by.do(sql)
			f.ok(f.side.Reshape(f.ctx))
			f.replan()
			f.require((f.table("pay").Unlogged != before) == want, "%s: its being noted is %t", sql, !want)
		}
		wantNoted(false, app, "ALTER TABLE pay ALTER b TYPE bigint")
		wantNoted(true, f.session(clerk), "TRUNCATE pay_a")
		wantNoted(false, app, "BEGIN; TRUNCATE pay_a; ROLLBACK")
		wantNoted(true, f.session(pgtest.Admin), "SET session_replication_role = replica; TRUNCATE pay_a")
		f.cutOver()
		wantNoted(true, f.session(pgtest.Admin), "TRUNCATE pay_a")
		f.want("SELECT count(*) FROM _tidemark.truncations", "1")
	})
}
