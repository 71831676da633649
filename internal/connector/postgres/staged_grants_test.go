package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestManyGrantsChangeBeforeThePauseAndShowWithTheFence(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct+"DO $$BEGIN FOR i IN 1..40 LOOP EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY)', i); END LOOP; END$$")
	f.admin(`DO $$BEGIN FOR i IN 1..50 LOOP EXECUTE format('CREATE USER u%s; GRANT SELECT ON ALL TABLES IN SCHEMA public TO u%1$s', i); END LOOP; END$$`)
	const staged, reads = "SELECT count(*) FROM pg_locks WHERE relation = '_tidemark.grants'::regclass AND mode = 'RowExclusiveLock'", "has_table_privilege('u1', 't1', 'SELECT')"

	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.want(staged, "1")
	f.exec("UPDATE acct SET bal = bal + 1")
	f.exec("REVOKE SELECT ON t2 FROM u1") // the work gives way to this
	before := f.text(privileges)
	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.move(side.Frozen, side.Live)
	f.await("(" + staged + ") = 0")
	f.want(reads, "true")

	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.ok(f.side.Rehearse(f.ctx))
	f.cutOver()
	f.require(f.session(pgtest.App).dump("acct") != nil, "a closed table was dumped")
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.ok(f.side.Rehearse(f.ctx))
	f.move(side.Sealed)
	f.want(staged, "1")
	f.want(reads, "false")
	f.moveOn(side.Live)
	f.want(reads, "true")

	f.cutOver()
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.ok(f.side.CanRelease(f.ctx, []string{"t1"}))
	f.move(side.Sealed, side.Live)

	// Another control node opens the side.
	f.cutOver()
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.move(side.Sealed)
	f.side = f.open()
	f.moveOn(side.Live)
	f.await("(" + staged + ") = 0")
	f.ok(f.side.KeepFence(f.ctx))
	f.want(privileges, before)
	f.want(reads+" AND NOT has_table_privilege('u1', 't2', 'SELECT')", "true")
}
