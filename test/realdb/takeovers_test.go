package realdb

import (
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// startFromInit starts the migration with the file that init writes, unedited, and returns its text.
func (m *migration) startFromInit() string {
	m.Helper()
	var written struct{ File string }
	m.cli.JSON(&written, "init", "--app-user", pgtest.App, "--source", m.sourceURL, "--target", m.targetURL)
	text := strings.NewReplacer("${SOURCE_PASSWORD}", passwordOf(m, m.sourceURL), "${TARGET_PASSWORD}", passwordOf(m, m.targetURL)).Replace(written.File)
	if output, code := m.cli.Run("start", "-f", m.cli.File(text)); code != 0 {
		m.Fatalf("the file from init does not start:\n%s\n%s", text, output)
	}
	return text
}

func passwordOf(m *migration, url string) string {
	m.Helper()
	login, _, _ := strings.Cut(url, "@")
	return login[strings.LastIndexByte(login, ':')+1:]
}

// takeovers returns what check lists, as "kind: name".
func (m *migration) takeovers() (listed []string) {
	m.Helper()
	var report api.CheckReport
	m.cli.JSON(&report, "check", "-f", m.file())
	for _, takeover := range report.Takeover {
		listed = append(listed, string(takeover.Kind)+": "+takeover.Name)
	}
	slices.Sort(listed)
	return listed
}

func TestWhatTheApplicationTakesOverIsRefusedUntilAccepted(t *testing.T) {
	m := prepare(t, setup{schema: `
		CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE DOMAIN word AS text CHECK (VALUE = lower(VALUE));
		CREATE TABLE bill (id serial PRIMARY KEY, ref int CONSTRAINT twin UNIQUE, made timestamptz NOT NULL DEFAULT now(), seen timestamptz DEFAULT now(),
			state text NOT NULL DEFAULT 'new', memo varchar(9) DEFAULT NULL, days daterange, meta jsonb, tag word, at inet);
		CREATE TABLE line (id int PRIMARY KEY, bill int REFERENCES bill ON DELETE CASCADE, other int CONSTRAINT twin REFERENCES bill,
			code text CHECK (md5(code) > 'a'), hash text GENERATED ALWAYS AS (md5(code)) STORED) PARTITION BY RANGE (id);
		CREATE TABLE line_1 PARTITION OF line FOR VALUES FROM (0) TO (100);
		CREATE TRIGGER audit BEFORE UPDATE ON line FOR EACH ROW EXECUTE FUNCTION pass();
		CREATE TRIGGER off BEFORE UPDATE ON bill FOR EACH ROW EXECUTE FUNCTION pass(); ALTER TABLE bill DISABLE TRIGGER off`})
	want := []string{
		"check: line_code_check", "check: word_check", "default: bill.seen.default", "default: bill.state.default",
		"foreign key: line_bill_fkey", "foreign key: twin (foreign key of line)", "generated column: line.hash.generated",
		"partition bound: line.partitions", "trigger: line.audit", "unchecked column: bill.days.values", "unchecked column: bill.meta.values",
	}
	if got := m.takeovers(); !slices.Equal(got, want) {
		t.Errorf("check lists %q, want %q", got, want)
	}
	m.cli.Refused("line_bill_fkey", "start", "-f", m.file())
	text := m.startFromInit()
	if lines := strings.Count(text, "\n  - "); lines != len(want) {
		t.Errorf("init wrote %d lines for %d takeovers:\n%s", lines, len(want), text)
	}
	m.cli.Ready() // so nothing that Tidemark has put on the tables counts

	m.sql("ALTER TABLE bill ADD CONSTRAINT late FOREIGN KEY (ref) REFERENCES bill")
	m.cli.Refused("tidemark waive late", "cutover")
	m.cli.Must("waive", "late")
	m.cutover()

	m.sql("CREATE TRIGGER later BEFORE UPDATE ON bill FOR EACH ROW EXECUTE FUNCTION pass()")
	m.cli.Refused("tidemark waive bill.later", "finish")
	m.rollback()
	m.awaitBlocker("bill.later")
	m.cli.Must("waive", "every trigger")
	m.cli.Ready()
}

func TestFileFromInitLeavesSchemaToolsTheirTables(t *testing.T) {
	m := prepare(t, setup{schema: acct + `CREATE TABLE gorp_migrations (id text PRIMARY KEY, applied_at timestamptz DEFAULT now());
		CREATE SCHEMA ops; CREATE TABLE ops.databasechangelog (id text); CREATE TABLE migrations (id int PRIMARY KEY, bird text)`})
	if text := m.startFromInit(); strings.Count(text, "gorp_migrations") != 1 {
		t.Errorf("the file does more with the tool's table than to leave it out:\n%s", text)
	}
	m.cutover()
	m.sql("INSERT INTO gorp_migrations VALUES ('1_add_note.sql'); INSERT INTO ops.databasechangelog VALUES ('1')")
	m.insert("migrations", bson.M{"_id": 1, "bird": "swift"})
	m.awaitTrue("count(*) = 1 FROM migrations")
}
