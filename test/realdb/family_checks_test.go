package realdb

import (
	"regexp"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
)

func TestCheckRefusesAnEmbeddingWithFixesThatRunAsPrinted(t *testing.T) {
	m := prepare(t, setup{schema: `
		CREATE TABLE "Orders" (id int PRIMARY KEY);
		CREATE TABLE bare (id int PRIMARY KEY, "the order" int, body text);
		ALTER TABLE bare ADD FOREIGN KEY ("the order") REFERENCES "Orders" NOT VALID;
		CREATE TABLE indexed (id int PRIMARY KEY, o int NOT NULL REFERENCES "Orders", UNIQUE (id, o));
		CREATE TABLE parted (id int PRIMARY KEY, b int NOT NULL REFERENCES bare, body text) PARTITION BY HASH (id);
		CREATE TABLE parted_0 PARTITION OF parted FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE notes (id int PRIMARY KEY REFERENCES parted);
		CREATE TABLE names (name text COLLATE "C" PRIMARY KEY);
		CREATE TABLE aliases (name text COLLATE "POSIX" PRIMARY KEY DEFAULT '' REFERENCES names ON DELETE SET DEFAULT)`})
	const file = `
accept_lost: [bare_pkey, indexed_pkey, parted_pkey, aliases_name_fkey, notes_id_fkey]
mapping:
  bare: {embed: {in: Orders}}
  indexed: {embed: {in: Orders}}
  parted: {embed: {in: bare}}`
	m.fileLines = file
	var report api.CheckReport
	m.cli.JSON(&report, "check", "-f", m.file())
	fixes := 0
	for _, p := range report.Problems {
		if !p.Warning {
			m.sql(p.Fix)
			fixes++
		}
	}
	if m.cli.Must("check", "-f", m.file()); fixes != 10 {
		t.Errorf("the problems were %+v", report.Problems)
	}

	m.fileLines = file + "\n  aliases: {embed: {in: names}}"
	m.cli.Refused("collation", "check", "-f", m.file())
	m.cli.Refused("ON DELETE SET DEFAULT", "check", "-f", m.file())
	m.fileLines = strings.Replace(file, "bare_pkey, ", "", 1)
	m.cli.Refused("rows of different parents are not compared", "check", "-f", m.file())

	m.fileLines = file
	m.sql(`INSERT INTO "Orders" SELECT generate_series(1, 100); INSERT INTO bare SELECT g, g FROM generate_series(1, 100) g;
		INSERT INTO parted SELECT g, greatest(42, 100 - g), repeat('x', 1000) FROM generate_series(1, 500) g`)
	if output := m.cli.Must("check", "-f", m.file()); !strings.Contains(output, "warning in Orders: the rows that are embedded under its key [42]") {
		t.Errorf("check says %s", output)
	}
	m.sql("UPDATE parted SET body = repeat('x', 20000)")
	m.asAdmin("ANALYZE")
	m.cli.Refused("over half of what MongoDB allows", "check", "-f", m.file())

	m.sql("UPDATE parted SET body = ''")
	if output := m.cli.Must("check", "-f", m.file()); !regexp.MustCompile(`about ([7-9]\d\d|[\d,]{4,}) rows`).MatchString(output) {
		t.Errorf("of 100 roots and 600 embedded rows, check says %s", output)
	}
	if sample := m.cli.Must("sample", "-f", m.file(), "parted", "bare"); strings.Count(sample, "COLLECTION Orders") != 1 {
		t.Errorf("the sample of two children is %s", sample)
	}
	m.start()
	m.cli.Ready()
	m.sql("UPDATE parted SET b = 1 WHERE id = 1")
	m.cutover()
	m.wantDocuments(1, "Orders", bson.M{"_id": 1, "bare.parted.id": 1})
	if status := m.cli.Must("status"); strings.Contains(status, "over again") {
		t.Errorf("the fixes did not let a move be replayed: %s", status)
	}
}

func TestInitProposesEmbeddingsThatWorkWhenUncommented(t *testing.T) {
	m := prepare(t, setup{gated: true, schema: `
		CREATE TABLE units (code text PRIMARY KEY);
		CREATE TABLE clients (id int PRIMARY KEY);
		CREATE TABLE orders (id int PRIMARY KEY, client int NOT NULL REFERENCES clients);
		CREATE TABLE parts (id int PRIMARY KEY, unit text NOT NULL REFERENCES units, o int NOT NULL REFERENCES orders ON DELETE CASCADE CHECK (o > 0));
		CREATE TABLE fees (part int REFERENCES parts, n int, PRIMARY KEY (part, n));
		CREATE TABLE labels (o int PRIMARY KEY REFERENCES orders, former int REFERENCES orders);
		CREATE TABLE visits (id int PRIMARY KEY, unit text NOT NULL REFERENCES units, client int REFERENCES clients);
		INSERT INTO units VALUES ('kg'); INSERT INTO clients SELECT generate_series(1, 50); INSERT INTO orders SELECT g, 1 + g % 50 FROM generate_series(1, 100) g;
		INSERT INTO parts SELECT g, 'kg', 1 + g % 100 FROM generate_series(1, 300) g; INSERT INTO fees VALUES (100, 7); INSERT INTO labels VALUES (1, 2);
		INSERT INTO visits SELECT g, 'kg' FROM generate_series(1, 300) g`})
	m.asAdmin("ANALYZE")
	var made struct{ File string }
	m.cli.JSON(&made, "init", "--source", m.sourceURL, "--target", m.targetURL)
	_, rest, _ := strings.Cut(made.File, "\naccept_lost:")
	rest, _, _ = strings.Cut(rest, "\n# Every table")
	for _, statement := range regexp.MustCompile(`(?m)^#   (.*);$`).FindAllStringSubmatch(rest, -1) {
		m.sql(statement[1])
	}
	accepted, proposed, _ := strings.Cut(rest, "if you use both.")
	if m.fileLines = "accept_lost:" + accepted + strings.ReplaceAll(proposed, "\n# ", "\n"); strings.Count(proposed, "{embed:") != 3 {
		t.Fatalf("init gives %s", made.File)
	}
	m.start()
	m.cli.Ready()
	m.wantDocuments(1, "orders", bson.M{"_id": 1, "parts.fees.n": 7, "labels": bson.M{"former": 2}})
	m.prove()
}
