package alone

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestPostgresAlone(t *testing.T) {
	t.Parallel()
	server := pgtest.New(t)
	conn := server.Connect(t, pgtest.Admin)

	t.Run("a published table that loses its key refuses updates", func(t *testing.T) {
		server.MustExec(t, pgtest.Admin, `CREATE TABLE sent (id int PRIMARY KEY); INSERT INTO sent VALUES (1);
			CREATE PUBLICATION theirs FOR TABLE sent; ALTER TABLE sent DROP CONSTRAINT sent_pkey`)
		if _, err := conn.Exec(t.Context(), "UPDATE sent SET id = 2"); !strings.Contains(fmt.Sprint(err), "replica identity") {
			t.Errorf("got %v", err)
		}
	})
}

// Every hook that PostgreSQL offers refuses here, and no right on the table is left.
func TestNothingStandsBetweenANewMemberOfReadAllDataAndADump(t *testing.T) {
	t.Parallel()
	server := pgtest.New(t)
	const join = "GRANT pg_read_all_data TO " + pgtest.App
	app := server.Connect(t, pgtest.App)
	want := func(refusal string) {
		t.Helper()
		var rows strings.Builder
		_, err := app.PgConn().CopyTo(t.Context(), &rows, "COPY shut TO STDOUT")
		if refusal == "" && rows.String() != "1\n" || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Fatalf("got %q and %v, want the refusal %q", rows.String(), err, refusal)
		}
	}
	server.MustExec(t, pgtest.Admin, `CREATE TABLE shut AS SELECT 1 AS id; REVOKE ALL ON shut FROM PUBLIC, pg_read_all_data;
		CREATE FUNCTION no_plan() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RAISE 'planned'; END$$;
		CREATE STATISTICS guard ON (no_plan()) FROM shut;
		CREATE FUNCTION no_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'seen'; END$$;
		CREATE EVENT TRIGGER before ON ddl_command_start EXECUTE FUNCTION no_ddl(); CREATE EVENT TRIGGER after ON ddl_command_end EXECUTE FUNCTION no_ddl()`)
	want("permission denied")
	if _, err := app.Exec(t.Context(), join); err == nil {
		t.Fatal("a user who is no administrator gave itself the role")
	}
	server.MustExec(t, pgtest.Admin, join)
	want("")

	// Row security does stop it. But under pg_dump's setting it also stops a user whom the policy allows, and an administrator can lift it as silently.
	server.MustExec(t, pgtest.Admin, "SET session_replication_role = replica; CREATE POLICY readers ON shut USING (true); ALTER TABLE shut ENABLE ROW LEVEL SECURITY")
	if _, err := app.Exec(t.Context(), "SET row_security = off"); err != nil {
		t.Fatal(err)
	}
	want("row-level security")
	server.MustExec(t, pgtest.Admin, "ALTER ROLE "+pgtest.App+" BYPASSRLS")
	want("")
}
