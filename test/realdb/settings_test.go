package realdb

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// withJapanese returns options for a server that has the locale ja_JP.UTF-8, which few machines have compiled.
func withJapanese(t *testing.T, settings ...string) pgtest.Options {
	dir, err := os.MkdirTemp("", "locales")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	output, err := exec.Command("localedef", "-i", "ja_JP", "-f", "UTF-8", filepath.Join(dir, "ja_JP.UTF-8")).CombinedOutput()
	if err != nil || os.Chmod(dir, 0o755) != nil {
		t.Fatalf("localedef, from the package locales: %v\n%s", err, output)
	}
	return pgtest.Options{Env: []string{"LOCPATH=" + dir}, Settings: settings}
}

func (m *migration) wantReply(ops string, words ...string) {
	m.Helper()
	reply := m.ask(http.MethodPost, "/v1/txn", `{"ops": [`+ops+`]}`)
	for _, word := range words {
		if !strings.Contains(reply, word) {
			m.Fatalf("%s\ngave %s\nwithout %s", ops, reply, word)
		}
	}
}

func TestMoneyIsWhatTheApplicationSees(t *testing.T) {
	m := migrate(t, setup{postgres: withJapanese(t, "lc_monetary = 'ja_JP.UTF-8'"), schema: `
		CREATE DOMAIN fee AS money;
		CREATE TABLE price (id int PRIMARY KEY, yen money, fees fee[]);
		INSERT INTO price VALUES (1, 1500, '{7}')`})
	m.sql("INSERT INTO price VALUES (2, 1500, '{7}')")
	m.wantReply(`{"op": "insert", "table": "price", "key": [3], "values": {"yen": "1500", "fees": ["7"]}}`, "￥1,500", "￥7")
	m.cutover()
	m.wantDocuments(3, "price", bson.M{"yen": "￥1,500", "fees": "￥7"})
	m.set("price", 1, bson.M{"yen": "￥2,000"})
	m.rollback()
	m.wantRows("SELECT sum(yen::numeric) FROM price", "(5000)")

	// No log shows that every amount now reads otherwise.
	m.asAdmin("ALTER ROLE " + pgtest.App + " SET lc_monetary = 'C'")
	m.awaitDocuments(2, "price", bson.M{"yen": "$15.00"})
	m.prove()
}

func TestRulesAndTriggersRunUnderTheApplicationsSettings(t *testing.T) {
	m := prepare(t, setup{postgres: pgtest.Options{Settings: []string{"timezone = 'Asia/Tokyo'", "intervalstyle = iso_8601"}}})
	m.asAdmin(
		"ALTER ROLE "+pgtest.App+" SET search_path = public, \"$user\", tools",
		"ALTER ROLE "+pgtest.App+" SET datestyle = 'SQL, DMY'",
		"ALTER ROLE "+pgtest.App+" SET shop.branch = 'Osaka'",
		"ALTER DATABASE "+pgtest.Database+" SET bytea_output = escape",
		"ALTER DATABASE "+pgtest.Database+" SET extra_float_digits = -10",
		"ALTER ROLE "+pgtest.Migrator+" SET timezone = 'America/Lima'")
	m.sql(`
		CREATE SCHEMA tools; CREATE SCHEMA ` + pgtest.App + `;
		CREATE FUNCTION tools.rate() RETURNS int IMMUTABLE LANGUAGE sql RETURN 2;
		CREATE FUNCTION ` + pgtest.App + `.base() RETURNS int IMMUTABLE LANGUAGE sql RETURN 100;
		CREATE FUNCTION scaled(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN base() + n * rate(); END';
		CREATE TABLE slot (at timestamptz PRIMARY KEY);
		CREATE TABLE shift (id int PRIMARY KEY, starts timestamptz REFERENCES slot, day date CHECK (day = starts::date), n int,
			pay int GENERATED ALWAYS AS (scaled(n)) STORED, stamp timestamp, label text, span interval, during tstzrange, odd float8[], blobs bytea[]);
		CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			NEW.stamp := NEW.starts; NEW.label := concat_ws(' ', current_setting('shop.branch'), NEW.day, NEW.span, 1 / 3::float8, '\x41'::bytea); RETURN NEW; END $$;
		CREATE TRIGGER stamp BEFORE INSERT ON shift FOR EACH ROW EXECUTE FUNCTION stamp();
		INSERT INTO slot VALUES ('2027-02-01 01:00');
		INSERT INTO shift (id, starts, day, n, span, during, odd, blobs)
		VALUES (1, '2027-02-01 01:00', '2027-02-01', 1, '-1 day +02:00', '[2027-02-01 01:00,)', '{0.1234567890123}', '{A}')`)
	m.cli.Refused("RESET timezone", "check", "-f", m.file())
	m.asAdmin("ALTER ROLE " + pgtest.Migrator + " RESET timezone")
	m.start()
	m.cli.Ready()
	m.wantReply(`{"op": "insert", "table": "shift", "key": [2], "values": {"starts": "2027-01-31T16:00:00Z", "day": "2027-02-01", "n": 1,
		"span": "-1 days +02:00:00", "during": "[\"2027-01-31 16:00:00+00\",)", "odd": [0.1234567890123], "blobs": ["QQ=="]}}`,
		`"-1 days +02:00:00"`, `2027-01-31 16:00:00+00`, "0.1234567890123", `"QQ=="`, `"2027-02-01T01:00:00`)
	m.wantRows("SELECT count(DISTINCT to_jsonb(shift) - 'id'), min(label) FROM shift", `(1,"Osaka 01/02/2027 P-1DT2H 0.33333 A")`)

	m.cutover()
	m.set("shift", 1, bson.M{"n": 2})
	later := time.Date(2027, 3, 1, 20, 0, 0, 0, time.UTC)
	m.insert("shift", bson.M{"_id": 3, "starts": later, "day": later.Add(4 * time.Hour), "n": 3})
	m.awaitBlocker("foreign key")
	m.insert("slot", bson.M{"_id": later})
	m.rollback()
	m.wantRows("SELECT pay FROM shift ORDER BY id", "(104) (102) (106)")
	m.prove()
}

func TestGatewayGivesNoOutdatedGeneratedValue(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE line (id int PRIMARY KEY, n bigint, note text, twice bigint GENERATED ALWAYS AS (n * 2) STORED NOT NULL);
		INSERT INTO line VALUES (1, 5)`})
	m.cutover()
	m.wantReply(`{"op": "update", "table": "line", "key": [1], "values": {"note": "x"}}`, `"twice":10`)
	m.wantReply(`{"op": "add", "table": "line", "key": [1], "values": {"n": 1}}`, `"twice":12`)
	m.rollback()
	m.cutover()
	m.wantReply(`{"op": "get", "table": "line", "key": [1]}`, `"twice":12`)
}
