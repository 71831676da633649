package state

import (
	"context"
	_ "embed" // for the SQL
	"strings"
)

// The keepers are the event triggers of keeper.sql. Only a superuser may make one, so for any other user an
// administrator installs the deputy: a function that makes and drops those of the fence, and no others.

// deputyScript stays in users' databases across upgrades, so the function's parameters cannot change.
// Its schema's name is matched by a dump's pattern _tidemark*, and is not that of a state which was set aside.
//
//go:embed sql/deputy.sql
var deputyScript string

// hasDeputy is a condition. It passes over a function that anyone but a superuser could have written.
const hasDeputy = `EXISTS (
	SELECT FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
	WHERE (nspname, proname) = ('_tidemarkadmin', 'set_event_trigger') AND prosecdef
	  AND NOT EXISTS (SELECT FROM pg_catalog.pg_roles r WHERE r.oid IN (proowner, nspowner) AND NOT rolsuper)
	  AND has_schema_privilege(n.oid, 'USAGE') AND has_function_privilege(p.oid, 'EXECUTE'))`

// DeputyScript returns, on one line, what a superuser runs to let a user have the fence's event triggers. The user's name must be quoted.
func DeputyScript(user string) string {
	return strings.ReplaceAll(strings.Join(strings.Fields(deputyScript), " "), "TO tidemark;", "TO "+user+";")
}

// KeeperGap describes a fence that cannot have its event triggers.
type KeeperGap struct {
	// Openers lists the fenced users who own a table or can make one in its place, if there are any.
	Openers string
	// Fix ends in a comment, so that it still runs when other advice has been added to it.
	Fix string
}

// KeeperGap returns the zero value if this user can have the event triggers. It needs no state to be installed.
func (s State) KeeperGap(ctx context.Context, tables []uint32) (KeeperGap, error) {
	if may, err := s.mayMakeKeepers(ctx); may || err != nil {
		return KeeperGap{}, err
	}
	var user, openers string
	err := s.Pool.QueryRow(ctx, `
		WITH homes AS MATERIALIZED (
			SELECT DISTINCT relowner, relnamespace, nspowner FROM (`+membersQuery+`) AS m
			JOIN pg_catalog.pg_class c ON c.oid = member JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace)
		SELECT quote_ident(current_user), coalesce(string_agg(quote_ident(rolname), ', ' ORDER BY rolname), '') FROM pg_catalog.pg_roles r
		WHERE rolcanlogin AND NOT rolsuper AND NOT pg_has_role(r.oid, current_user, 'MEMBER') AND EXISTS (
			SELECT FROM homes WHERE pg_has_role(r.oid, relowner, 'MEMBER') OR pg_has_role(r.oid, nspowner, 'MEMBER') OR has_schema_privilege(r.oid, relnamespace, 'CREATE'))`,
		tables).Scan(&user, &openers)
	if err != nil {
		return KeeperGap{}, err
	}
	return KeeperGap{Openers: openers, Fix: DeputyScript(user) + " -- run this as a superuser"}, nil
}

func (s State) mayMakeKeepers(ctx context.Context) (may bool, err error) {
	if err := s.Pool.QueryRow(ctx, "SELECT "+hasDeputy).Scan(&may); may || err != nil {
		return may, err
	}
	// No catalog shows whom a managed service allows this. The server checks the right before it finds that there is no such event.
	_, err = s.Pool.Exec(ctx, "DO 'BEGIN CREATE EVENT TRIGGER tidemark_probe ON no_event EXECUTE FUNCTION no_function(); EXCEPTION WHEN syntax_error THEN END'")
	if Code(err) == InsufficientPrivilege {
		return false, nil
	}
	return err == nil, err
}
