package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestGatewayRefusesAPolicyThatReachesTheLoginAtAnyDepth(t *testing.T) {
	f, _ := twoTenants(t)
	f.admin(`CREATE FUNCTION "Login"() RETURNS text LANGUAGE sql AS 'SELECT session_user';
		CREATE FUNCTION tenant() RETURNS text LANGUAGE sql AS 'SELECT lower(public."Login"())'; CREATE FUNCTION plain() RETURNS text LANGUAGE sql AS 'SELECT current_user -- not session_user';
		CREATE VIEW me AS SELECT session_user AS who; CREATE TABLE staff (name text); GRANT SELECT ON me, staff TO PUBLIC;
		ALTER TABLE staff ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON staff USING (name = session_user)`)
	for _, login := range []string{"tenant()", "(TABLE me)", "(TABLE staff)", "current_setting('session_authorization')"} {
		f.admin("ALTER POLICY own ON acct USING (id = 1 OR " + login + " = 'tidemark')")
		f.fails(f.execute(f.op(record.Get, "acct", 2)).Err, side.ErrForbidden)
	}
	f.admin("ALTER POLICY own ON acct USING (id = 1 OR plain() IN ('staff', 'system_user', current_setting('app.session_user', true)))")
	f.require(f.gatewaySees(1) && !f.gatewaySees(2), "the gateway does not keep to a policy on the role")
	f.admin(`ALTER POLICY own ON staff TO payments; CREATE POLICY hire ON staff FOR UPDATE USING (name = session_user);
		ALTER POLICY own ON acct USING (id = 1 OR EXISTS (TABLE staff))`)
	f.require(f.gatewaySees(1), "the gateway heeds policies that do not bind its read")
}

func TestGatewayTakesTheRoleThatALoginStartsWith(t *testing.T) {
	f, _ := twoTenants(t)
	login, group := f.config.AppUsers[0], f.user("group", "")
	f.admin("GRANT SELECT ON acct TO " + group + "; ALTER ROLE " + login + " SET role = " + group + `;
		ALTER POLICY own ON acct USING (id = CASE current_user WHEN '` + group + "' THEN 2 ELSE 1 END)")
	f.require(f.gatewaySees(1), "the gateway takes a role that the login cannot")
	f.admin("GRANT " + group + " TO " + login)
	f.require(f.gatewaySees(2) && !f.gatewaySees(1), "the gateway does not take the login's role")
	f.admin("ALTER ROLE " + login + " IN DATABASE " + f.name + " SET role = none")
	f.require(f.gatewaySees(1), "the gateway passes over the database's setting")
}
