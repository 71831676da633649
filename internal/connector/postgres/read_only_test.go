package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestGatewayWritesNothingWhereTheApplicationIsReadOnly(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	refused := func() bool { return strings.Contains(fmt.Sprint(f.note("read-only")), "read-only transaction") }
	f.ok(f.note("before"))
	f.admin("ALTER SYSTEM SET default_transaction_read_only = on")
	f.admin("SELECT pg_reload_conf()")
	f.eventually(refused)
	f.fails(f.note("read-only"), side.ErrUnavailable)
	f.ok(f.execute(f.op(record.Get, "acct", 1), f.op(record.Get, "acct", 2)).Err)
	f.admin("ALTER SYSTEM RESET default_transaction_read_only")
	f.admin("SELECT pg_reload_conf()")
	f.eventually(func() bool { return f.note("after") == nil })

	admin := f.session(pgtest.Admin).do("SET default_transaction_read_only = off")
	for scope, binds := range map[string]bool{"DATABASE " + f.name: true, "ROLE " + pgtest.App: true, "ROLE " + pgtest.Migrator: false} {
		admin.do("ALTER " + scope + " SET default_transaction_read_only = 'yes'")
		f.side = f.open()
		f.require(binds && refused() || !binds && f.note("taken") == nil, "the default of %s binds the gateway: %v", scope, !binds)
		admin.do("ALTER " + scope + " RESET default_transaction_read_only")
	}
}
