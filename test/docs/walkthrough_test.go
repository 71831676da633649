package docs

import (
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/evidence"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

var failingLine = regexp.MustCompile(`(?m)^(.*?) +# exits (\d)$`)

// patientCurl gives the gateway the moment that it needs to hear of the cutover's end, as a reader's typing does.
const patientCurl = `curl() {
  for _ in $(seq 600); do
    case $(command curl -s "$(awk '/^Gateways/ {print $2}' up.txt)/v1/route") in *'"live":"target","switching":false'*) break ;; esac
    sleep 0.1
  done
  command curl "$@"
}
`

// The page's sh blocks run as one script, and its text blocks must be in the
// output, in order. An ellipsis stands for anything within a line.
func TestWalkthrough(t *testing.T) {
	t.Parallel()
	prereq.Programs(t, "psql", "curl")
	budget.Admit(t, 2)
	pg := pgtest.New(t)
	pg.MustExec(t, pgtest.Admin, "DROP SCHEMA _tidemarkadmin CASCADE; DROP OWNED BY "+pgtest.Migrator+"; DROP ROLE "+pgtest.Migrator)
	target, err := url.Parse(mongotest.New(t, mongotest.Options{}).Database(t).MigratorURL)
	must(t, err)
	source, err := url.Parse(pg.URL(pgtest.App))
	must(t, err)
	mongoPassword, _ := target.User.Password()
	dir := t.TempDir()
	evidence.Keep(t, "nodes", dir, "cluster/*/node.log")
	t.Cleanup(func() { _ = shell(dir, "tidemark down --dir cluster").Run() })

	script := failingLine.ReplaceAllString(strings.Join(blocks(t, "walkthrough.md", "sh"), ""), `code=0; $1 || code=$$?; [ $$code = $2 ]`)
	output := run(t, dir, patientCurl+script,
		"PG_ADMIN_URL="+pg.URL(pgtest.Admin), "PG_APP_URL="+pg.URL(pgtest.App),
		"PG_DATABASE="+source.Host+source.Path, "PG_PASSWORD=p@ss/w:rd '$1#?",
		"MONGO_DATABASE="+target.Host+target.RequestURI(), "MONGO_PASSWORD="+mongoPassword)

	rest := output
	for line := range strings.Lines(strings.Join(blocks(t, "walkthrough.md", "text"), "")) {
		at := regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(line), "…", ".*")).FindStringIndex(rest)
		if at == nil {
			t.Fatalf("the output lacks %q:\n%s", line, output)
		}
		rest = rest[at[1]:]
	}
	var slots int
	must(t, pg.Connect(t, pgtest.Admin).QueryRow(t.Context(), "SELECT count(*) FROM pg_replication_slots").Scan(&slots))
	if slots != 0 {
		t.Errorf("%d replication slots are left", slots)
	}
}
