package postgres_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// twoTenants has two application users who see only their own rows of acct. The second alone may change a balance.
func twoTenants(t *testing.T) (f *fixture, second string) {
	t.Helper()
	t.Parallel()
	f = prepared(t, sharedDatabase(t), acct)
	first, second := f.user("first", "ROLE tidemark"), f.user("second", "ROLE tidemark")
	f.admin(`ALTER TABLE acct ENABLE ROW LEVEL SECURITY;
		CREATE POLICY own ON acct USING (id::text = current_setting('app.tenant') OR current_setting('app.every', true) = 'on');
		ALTER ROLE ` + first + ` SET app.tenant = '1'; ALTER ROLE ` + second + ` SET app.tenant = '2';
		GRANT SELECT ON acct TO ` + first + `; GRANT SELECT, UPDATE (bal) ON acct TO ` + second)
	f.config.AppUsers = []string{first, second}
	f.side = f.open()
	return f, second
}

func (f *fixture) gatewaySees(id int) bool {
	f.Helper()
	outcome := f.execute(f.op(record.Get, "acct", id))
	f.ok(outcome.Err)
	return outcome.Rows[0] != nil
}

func TestGatewayHasTheSettingsOfTheUserThatItActsAs(t *testing.T) {
	f, second := twoTenants(t)
	f.admin("GRANT DELETE ON acct TO " + second + "; ALTER ROLE tidemark IN DATABASE " + f.name + " SET app.every = 'on'")
	f.side = f.open()
	f.require(f.gatewaySees(1) && !f.gatewaySees(2), "the gateway does not see what the first user does")
	f.execute(f.op(record.Delete, "acct", 1))
	f.ok(f.execute(f.op(record.Delete, "acct", 2)).Err)
	f.want("SELECT array_agg(id) FROM acct WHERE id <= 2", "{1}")
	f.require(f.gatewaySees(1), "the second user's settings outlasted its transaction")
	f.problem(f.check(), "sets app.every")
}

func TestGatewayRefusesATableWhosePolicyGoesByTheLogin(t *testing.T) {
	f, _ := twoTenants(t)
	f.admin("CREATE FUNCTION who() RETURNS name LANGUAGE plpgsql AS 'BEGIN RETURN session_user; END'")
	for _, login := range []string{"session_user", "who()"} {
		f.admin("ALTER POLICY own ON acct USING (id = 1 OR " + login + " = 'tidemark')")
		err := f.execute(f.op(record.Get, "acct", 2)).Err
		f.fails(err, side.ErrForbidden)
		f.require(strings.Contains(err.Error(), "current_user"), "the refusal is %v", err)
	}
	f.admin("ALTER POLICY own ON acct USING (id = 1 OR current_user = 'tidemark')")
	f.require(f.gatewaySees(1) && !f.gatewaySees(2), "the gateway does not keep to the mended policy")
}

func TestGatewayActsAsALaterUserWithRightsOnColumnsUntilThatIsLocked(t *testing.T) {
	f, second := twoTenants(t)
	f.admin("GRANT INSERT (id, bal, note), UPDATE (id, bal, note) ON acct TO " + second)
	put := f.op(record.Put, "acct", 2, 5, "y")
	for lock, unlock := range map[string]string{"VALID UNTIL '2020-01-01'": "VALID UNTIL 'infinity'", "CONNECTION LIMIT 0": "CONNECTION LIMIT 5"} {
		f.admin("ALTER ROLE " + second + " " + lock)
		f.fails(f.execute(put).Err, side.ErrForbidden)
		f.admin("ALTER ROLE " + second + " " + unlock)
		f.ok(f.execute(put).Err)
	}
}
