package docs

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// gatedDatabase has the users of docs/mongodb.md.
func gatedDatabase(t *testing.T) *mongotest.Database {
	d := mongotest.New(t, mongotest.Options{}).Database(t)
	must(t, d.GateAppUser(t.Context()))
	return d
}

func TestOneCheckGivesEveryFix(t *testing.T) {
	t.Parallel()
	pg, target := pgtest.New(t), gatedDatabase(t)
	pg.MustExec(t, pgtest.Admin, `CREATE ROLE newcomer LOGIN PASSWORD '`+pgtest.Password+`'; CREATE ROLE other;
		CREATE SCHEMA "Odd name" AUTHORIZATION other;
		CREATE TABLE "Odd name".keyless (n int); ALTER TABLE "Odd name".keyless OWNER TO other`)
	pg.MustExec(t, pgtest.App, `CREATE TABLE fine (id int PRIMARY KEY);
		CREATE UNLOGGED TABLE scratch (id int);
		CREATE TABLE nameless (id int PRIMARY KEY); ALTER TABLE nameless REPLICA IDENTITY NOTHING;
		CREATE TABLE guarded (id int PRIMARY KEY); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "m.yaml"), fmt.Appendf(nil, "name: x\nsource: {url: %q, app_users: [payments]}\ntarget: {url: %q, app_users: [payments]}",
		pg.URL("newcomer"), target.MigratorURL), 0o600))
	output, err := shell(dir, "tidemark check -f m.yaml --json").Output()
	var report api.CheckReport
	if must(t, json.Unmarshal(output, &report)); err == nil {
		t.Fatal("the check passed")
	}
	for _, problem := range report.Problems {
		if !problem.Warning {
			pg.MustExec(t, pgtest.Admin, problem.Fix)
		}
	}
	// A table's rules show once it can be read.
	if text := run(t, dir, "tidemark check -f m.yaml | grep -o 'accept_lost: .*' > line || true; (echo; cat line) >> m.yaml; tidemark check -f m.yaml"); !strings.Contains(text, "5 tables") {
		t.Errorf("after the fixes:\n%s", text)
	}
}

func TestCheckWarnsOfWhatStaysBehind(t *testing.T) {
	t.Parallel()
	pg, target := pgtest.New(t), gatedDatabase(t)
	pg.MustExec(t, pgtest.App, `CREATE SEQUENCE numbers;
		CREATE TABLE people (id serial PRIMARY KEY, email text, tags text[], bio text);
		CREATE UNIQUE INDEX one_email ON people (lower(email));
		CREATE INDEX by_tag ON people USING gin (tags);
		CREATE INDEX by_word ON people USING gin (to_tsvector('simple', bio));
		CREATE INDEX by_email ON people (email);
		CREATE TABLE invoices (name text PRIMARY KEY DEFAULT md5('INV-' || nextval('numbers')), person int REFERENCES people, open bool);
		CREATE UNIQUE INDEX one_open ON invoices (person) WHERE open`)
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "m.yaml"), fmt.Appendf(nil, "name: x\nsource: {url: %q, app_users: [payments]}\ntarget: {url: %q, app_users: [payments]}\naccept_lost: [one_email, invoices.name, invoices_person_fkey, people.tags.values]",
		pg.URL(pgtest.Migrator), target.MigratorURL), 0o600))
	text := run(t, dir, "tidemark check -f m.yaml")
	for words, want := range map[string]bool{
		"by_tag": false,
		"by_word on people is of the type gin, so the target will not have it": true,
		"one_email":     false,
		"one_open":      false,
		"by_email":      false,
		"people_id_seq": false,
	} {
		if strings.Contains(text, words) != want {
			t.Errorf("%q should be there: %t\n%s", words, want, text)
		}
	}
}
