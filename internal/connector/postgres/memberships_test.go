package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

const indexedByOwnersFunction = `CREATE FUNCTION norm(t text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower(t); END'; CREATE INDEX ON acct (norm(note));`

func TestOwnersRoleThatCannotBeSetBlocksTheCutoverOnceItIsNeeded(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct)
	f.admin("GRANT payments TO tidemark WITH SET FALSE")
	f.wantNoRefusal()
	f.prepare()
	f.ok(f.side.Rehearse(f.ctx))
	f.exec(indexedByOwnersFunction)
	err := f.side.Rehearse(f.ctx)
	f.require(strings.Contains(fmt.Sprint(err), "may not set that role"), "the rehearsal gave %v", err)
	f.admin(f.problem(f.check(), "may not set that role").Fix)
	f.ok(f.side.Rehearse(f.ctx))
	f.cutOver()
	f.ok(f.apply(f.put("acct", 0, 500, "paid")))
	f.move(side.Sealed, side.Live)
}

func TestFixForAnOwnersRoleThatIsNotInheritedWorks(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct)
	f.admin("GRANT payments TO tidemark WITH INHERIT FALSE")
	f.admin(f.problem(f.check(), "may not publish or fence").Fix)
	f.wantNoRefusal()
}
