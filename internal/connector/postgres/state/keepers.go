package state

import (
	"context"
	_ "embed" // for the SQL
	"strings"

	"github.com/tidemark/tidemark/internal/core/side"
)

// The keepers are the event triggers of keeper.sql. Only a superuser may make one, so for any other user an
// administrator installs the deputy: a function that makes and drops those of the fence, and no others. A second one
// revokes the rights on a table that a restore has given another owner, and can grant nothing.

// deputyScript stays in users' databases across upgrades, so the functions' parameters cannot change.
// Its schema's name is matched by a dump's pattern _tidemark*, and is not that of a state which was set aside.
//
//go:embed sql/deputy.sql
var deputyScript string

// hasDeputy is a condition on the name $1 of one of those functions. It passes over a function that anyone but a superuser could have written.
const hasDeputy = `EXISTS (
	SELECT FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
	WHERE (nspname, proname) = ('_tidemarkadmin', $1::name) AND prosecdef
	  AND NOT EXISTS (SELECT FROM pg_catalog.pg_roles r WHERE r.oid IN (proowner, nspowner) AND NOT rolsuper)
	  AND has_schema_privilege(n.oid, 'USAGE') AND has_function_privilege(p.oid, 'EXECUTE'))`

// DeputyScript returns, on one line, what a superuser runs to let a user have the fence's event triggers. The user's name must be quoted.
func DeputyScript(user string) string {
	return strings.ReplaceAll(strings.Join(strings.Fields(deputyScript), " "), "TO tidemark;", "TO "+user+";")
}

// CheckKeepers warns if this user cannot have the event triggers, without which only a cutover is refused. It needs no state to be installed.
func (s State) CheckKeepers(ctx context.Context) ([]side.Problem, error) {
	return s.keepersWarning(ctx, "the migration's user may make no event triggers, so a cutover is refused: a GRANT or a new table could open a closed table, and a write to it could be lost")
}

// CheckClosedKeepers warns of a closed side that lacks them, as an earlier release may have left it.
func (s State) CheckClosedKeepers(ctx context.Context) ([]side.Problem, error) {
	var kept bool
	err := s.Pool.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_catalog.pg_event_trigger WHERE evtfoid = '_tidemark.keep_grants'::regproc)").Scan(&kept)
	if kept || err != nil {
		return nil, err
	}
	return s.keepersWarning(ctx, "PostgreSQL is closed without event triggers, so a GRANT or a table that is made anew opens a closed table for a moment, and a write to it can be lost")
}

func (s State) keepersWarning(ctx context.Context, text string) ([]side.Problem, error) {
	if may, err := s.mayMakeKeepers(ctx); may || err != nil {
		return nil, err
	}
	var user string
	err := s.Pool.QueryRow(ctx, "SELECT quote_ident(current_user)").Scan(&user)
	return []side.Problem{{Text: text, Fix: DeputyScript(user), Warning: true}}, err
}

func (s State) mayMakeKeepers(ctx context.Context) (may bool, err error) {
	if err := s.Pool.QueryRow(ctx, "SELECT "+hasDeputy, "set_event_trigger").Scan(&may); may || err != nil {
		return may, err
	}
	// No catalog shows whom a managed service allows this. The server checks the right before it finds that there is no such event.
	_, err = s.Pool.Exec(ctx, "DO 'BEGIN CREATE EVENT TRIGGER tidemark_probe ON no_event EXECUTE FUNCTION no_function(); EXCEPTION WHEN syntax_error THEN END'")
	if Code(err) == InsufficientPrivilege {
		return false, nil
	}
	return err == nil, err
}
