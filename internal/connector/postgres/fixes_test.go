package postgres_test

import (
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func (f *fixture) check() []side.Problem {
	f.Helper()
	s := f.open()
	defer s.Close()
	problems, err := s.Check(f.ctx)
	f.ok(err)
	return problems
}

// runFixes requires a problem with each of these words, runs its fix as printed, and requires it to be gone.
func (f *fixture) runFixes(problems ...string) {
	f.Helper()
	for _, words := range problems {
		says := func(p side.Problem) bool { return strings.Contains(p.Text, words) }
		found := slices.DeleteFunc(f.check(), func(p side.Problem) bool { return !says(p) })
		f.require(len(found) > 0, "no problem says %q", words)
		for _, p := range found {
			f.require(unicode.IsUpper(rune(p.Fix[0])), "the fix of %q is no SQL: %s", words, p.Fix)
			f.admin(p.Fix)
		}
		f.admin("SELECT pg_reload_conf(), pg_sleep(0.1)")
		f.require(!slices.ContainsFunc(f.check(), says), "%q outlived its fix: %+v", words, found)
	}
	f.side = f.open()
}

func TestPrintedFixesRunAndChangeNothingForTheApplication(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t, "max_slot_wal_keep_size = -1"), acct+`CREATE TABLE "Odd ""name" (id int PRIMARY KEY, "a b" int);
		CREATE FUNCTION veto() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'no'; END$$;
		CREATE TRIGGER idle BEFORE UPDATE ON acct EXECUTE FUNCTION veto(); ALTER TABLE acct ENABLE REPLICA TRIGGER idle;
		CREATE TRIGGER busy BEFORE DELETE ON acct EXECUTE FUNCTION veto(); ALTER TABLE acct ENABLE ALWAYS TRIGGER busy;
		CREATE RULE swallow AS ON INSERT TO acct DO INSTEAD NOTHING; ALTER TABLE acct ENABLE REPLICA RULE swallow`)
	lead, deputy, analyst := f.user("lead", ""), f.user("deputy", ""), f.user("analyst", "")
	f.exec(`GRANT SELECT, INSERT ON acct, "Odd ""name" TO ` + lead + " WITH GRANT OPTION")
	f.session(lead).do("GRANT SELECT, INSERT ON acct TO " + deputy + ` WITH GRANT OPTION; GRANT SELECT ("a b") ON "Odd ""name" TO PUBLIC`)
	f.session(deputy).do("GRANT SELECT ON acct TO " + analyst)
	f.runFixes("would fire again", "would rewrite", "has passed", "may not end the sessions", "no limit on the log")

	app := f.session(pgtest.App).do("UPDATE acct SET bal = 1; INSERT INTO acct VALUES (0)")
	app.refused("P0001", "DELETE FROM acct")
	f.want("SELECT count(*) FROM acct", "1001")
	f.prepare()
	f.cutOver()
	f.move(side.Sealed, side.Live)
	f.session(analyst).do(`TABLE acct; SELECT "a b" FROM "Odd ""name"`).fenced("INSERT INTO acct VALUES (-1)", `TABLE "Odd ""name"`)
}

func TestFixForTheLogsLevelRuns(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t, "wal_level = replica"), acct)
	f.admin(f.problem(f.check(), "wal_level").Fix)
	f.want("SELECT setting FROM pg_file_settings WHERE name = 'wal_level' ORDER BY seqno DESC LIMIT 1", "logical")
}
