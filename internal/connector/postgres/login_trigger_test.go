package postgres_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestLoginTriggerThatUsesAMigratedTableStopsACutover(t *testing.T) {
	f := parallel(t, "CREATE TABLE logins (id uuid PRIMARY KEY)")
	f.admin(`CREATE FUNCTION note() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN END';
		CREATE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM public.note(); END';
		CREATE EVENT TRIGGER greeter ON login EXECUTE FUNCTION on_login()`)
	f.ok(f.side.Rehearse(f.ctx))
	f.admin("CREATE OR REPLACE FUNCTION note() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO public.logins VALUES (gen_random_uuid())'")
	f.problem(f.check(), "login trigger greeter")
	err := f.side.Rehearse(f.ctx)
	f.require(strings.Contains(fmt.Sprint(err), "login trigger greeter"), "the rehearsal gave %v", err)
	f.admin("ALTER EVENT TRIGGER greeter DISABLE")
	f.ok(f.side.Rehearse(f.ctx))
}
