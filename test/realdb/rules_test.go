package realdb

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// candidates has rows that no rule applies to, with few values in each column, so that many collide.
const candidates = `
	CREATE TYPE mood AS ENUM ('sad', 'ok', 'glad');
	CREATE COLLATION anycase (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
	CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level1-kn-ka-shifted', deterministic = false);
	CREATE FUNCTION pick(anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT $1[1 + floor(random() * (cardinality($1) + 1))]';
	CREATE TABLE candidates (id int PRIMARY KEY, k int, n bigint, "$o.d""d" text, s varchar(9), c char(3), m mood, b bool, d numeric, at timestamptz,
		day date, u uuid, w text COLLATE anycase, ip inet, j jsonb);
	SELECT setseed(0.5);
	INSERT INTO candidates SELECT g, pick('{1,2}'::int[]), pick('{-1,0,1,5,4000000000}'::int8[]), pick('{"$gt",it''s,""}'::text[]),
		pick('{paid,open,void,Paid,""}'::text[]), pick('{EUR,EU,""}'::text[]), pick(enum_range(NULL::mood)), pick('{t,f}'::bool[]),
		pick('{0,0.00,1.5,1.50,-2,NaN,Infinity}'::numeric[]),
		'2020-01-01'::timestamptz + pick('{-1,0,1,500,501,1000}'::int[]) * interval '1 microsecond',
		pick('{2020-01-01,2020-01-02,infinity}'::date[]), md5(pick('{a,b}'::text[]))::uuid, pick('{café,Café,CAFE,cafe,ca-fe,a01,a1}'::text[]),
		pick('{10.0.0.1,10.0.0.1/8}'::inet[]), pick('{"[null]",1,"{}"}'::jsonb[])
	FROM generate_series(1, 150) g;`

// keptRules each follow CREATE UNIQUE INDEX ON a table, unless they are statements about the table @.
var keptRules = []string{
	"(k) WHERE s = 'paid'",
	"(k) WHERE s IN ('paid', 'open')",
	"(k) WHERE s NOT IN ('void', 'Paid', '') AND n IS NOT NULL",
	"(k) WHERE s IS DISTINCT FROM 'void'",
	"(k) WHERE at IS NULL",
	"(k) WHERE j IS NOT NULL",
	"(k) WHERE b",
	"(k) WHERE NOT b OR m = 'glad'",
	"(k) WHERE b IS NOT TRUE",
	"(k) WHERE (b AND n > 0) IS NOT FALSE",
	"(k) WHERE NOT (m <> 'sad' OR n BETWEEN 0 AND 4)",
	"(k) WHERE n = ANY ('{-1,4000000000}') OR 1 < n",
	"(k) WHERE d > 0",
	"(k) WHERE d <> 1.5",
	"(k) WHERE at > '2020-01-01 00:00+00'",
	"(k) WHERE at <= '2020-01-01 00:00:00.0005+00'",
	"(k) WHERE at <> '2020-01-01 00:00:00.0005+00'",
	"(k) WHERE at = '2020-01-01 00:00+00' OR day >= '2020-01-02'",
	"(k) WHERE u <> '0cc175b9-c0f1-b6a8-31c3-99e269772661'",
	"(k) WHERE c = 'EU'",
	`(k, "$o.d""d") WHERE "$o.d""d" IN ('$gt', 'it''s')`,
	"(k, n) NULLS NOT DISTINCT",
	"(k, at) NULLS NOT DISTINCT WHERE b",
	"(k) INCLUDE (n, j)",
	"(d)",
	"(ip, m, c)",
	"(s varchar_pattern_ops DESC)",
	"(w)",
	`(w COLLATE "C")`,
	"(w COLLATE loose, k)",
	"(k) WHERE w = 'CAFÉ'",
	"(k, COALESCE(n, 0), COALESCE(s, ''))",
	"(NULLIF(s, ''))",
	"(k, (n IS NULL))",
	"((true)) WHERE m = 'glad'",
	"(md5(s), (n::text))",
	"ALTER TABLE @ ADD EXCLUDE (k WITH =, s WITH =) WHERE (b)",
	`DROP TABLE @; CREATE TABLE @ (LIKE candidates INCLUDING ALL) PARTITION BY RANGE (id);
	 CREATE TABLE @_a PARTITION OF @ FOR VALUES FROM (MINVALUE) TO (50); CREATE TABLE @_b PARTITION OF @ FOR VALUES FROM (50) TO (100);
	 CREATE TABLE @_c PARTITION OF @ DEFAULT; CREATE UNIQUE INDEX ON @_a (k); CREATE UNIQUE INDEX ON @_c (n) WHERE b`,
}

// Each rule is offered the same rows in the same order on both databases, and has to take the same ones.
func TestUniquenessMeansTheSameOnTheTarget(t *testing.T) {
	t.Parallel()
	t.Run("replica set", func(t *testing.T) { judgeUniqueness(t, setup{}) })
	t.Run("sharded", func(t *testing.T) { judgeUniqueness(t, setup{mongo: mongotest.Options{Shards: 2}}) })
}

func judgeUniqueness(t *testing.T, s setup) {
	s.schema = candidates + "CREATE TABLE words (w text COLLATE anycase PRIMARY KEY); INSERT INTO words VALUES ('one');"
	for i, rule := range keptRules {
		if !strings.Contains(rule, "@") {
			rule = "CREATE UNIQUE INDEX ON @ " + rule
		}
		s.schema += strings.ReplaceAll("CREATE TABLE @ (LIKE candidates INCLUDING ALL);"+rule+`;
			INSERT INTO @ SELECT * FROM candidates ORDER BY id ON CONFLICT DO NOTHING;`, "@", fmt.Sprint("t", i))
	}
	m := migrate(t, s)
	m.cutover()
	want, offers := m.rows(), m.find("candidates", bson.M{})
	slices.SortFunc(offers, func(a, b bson.Raw) int { return int(a.Lookup("_id").Int32() - b.Lookup("_id").Int32()) })
	for i, rule := range keptRules {
		name := fmt.Sprint("t", i)
		taken := m.documentIDs(name)
		if len(taken) == len(offers) {
			t.Errorf("%s refuses no candidate", rule)
		}
		m.did(m.app.Collection(name).DeleteMany(t.Context(), bson.M{}))
		m.offer(name, offers)
		if got := m.documentIDs(name); !slices.Equal(got, taken) {
			t.Errorf("%s: the target takes\n%v, and the source took\n%v", rule, got, taken)
		}
	}
	m.wantDuplicate("words", bson.M{"_id": "ONE"})
	if t.Failed() {
		return
	}
	m.rollback()
	if text := difference(m.rows(), want); text != "" {
		t.Fatalf("after the rollback, the source has %s", text)
	}
}

// offer inserts the documents in order, and goes on past each duplicate.
func (m *migration) offer(collection string, documents []bson.Raw) {
	for len(documents) > 0 {
		_, err := m.app.Collection(collection).InsertMany(m.Context(), documents)
		refusal, ok := errors.AsType[mongo.BulkWriteException](err)
		if !ok || !mongo.IsDuplicateKeyError(err) {
			m.ok(err)
			return
		}
		documents = documents[refusal.WriteErrors[0].Index+1:]
	}
}

func (m *migration) documentIDs(collection string) (ids []int32) {
	for _, document := range m.find(collection, bson.M{}) {
		ids = append(ids, document.Lookup("_id").Int32())
	}
	slices.Sort(ids)
	return ids
}

func (m *migration) wantDuplicate(collection string, document bson.M) {
	m.Helper()
	if _, err := m.app.Collection(collection).InsertOne(m.Context(), document); !mongo.IsDuplicateKeyError(err) {
		m.Fatalf("inserting %v into %s gives the error %v, want a duplicate key", document, collection, err)
	}
}

var acceptLostLine = regexp.MustCompile(`accept_lost: \[(.*)\]`)

// acceptLost adds to the file the line that check prints.
func (m *migration) acceptLost() {
	output, _ := m.cli.Run("check", "-f", m.file())
	m.fileLines += "\n" + acceptLostLine.FindString(output)
}

func TestRulesThatWouldVanishAreRefusedUntilAccepted(t *testing.T) {
	m := prepare(t, setup{gated: true, file: "mapping: {t: {columns: {d: {as: string}}}}\n", schema: `
		CREATE EXTENSION citext;
		CREATE COLLATION swedish (provider = icu, locale = 'sv-u-ks-level1', deterministic = false);
		CREATE TABLE t (id int PRIMARY KEY, s text, e citext CONSTRAINT on_citext UNIQUE, n int CONSTRAINT deferred UNIQUE DEFERRABLE,
			r int4range, CONSTRAINT overlap EXCLUDE USING gist (r WITH &&), a int[] CONSTRAINT on_array UNIQUE, j jsonb CONSTRAINT on_jsonb UNIQUE,
			i interval CONSTRAINT on_interval UNIQUE, d numeric CONSTRAINT as_string UNIQUE, c bpchar CONSTRAINT unpadded UNIQUE,
			g int GENERATED ALWAYS AS (n * 2) STORED CONSTRAINT on_generated UNIQUE, kept int UNIQUE);
		CREATE UNIQUE INDEX on_lower ON t (lower(s));
		CREATE UNIQUE INDEX on_path ON t ((j ->> 'k'));
		CREATE UNIQUE INDEX two_columns ON t (s) WHERE n < kept;
		CREATE UNIQUE INDEX by_pattern ON t (n) WHERE s LIKE 'a%';
		CREATE UNIQUE INDEX by_text_order ON t (n) WHERE s > 'a';
		CREATE UNIQUE INDEX by_array ON t (n) WHERE a IS NULL;
		CREATE UNIQUE INDEX by_cut_text ON t (n) WHERE s = 'abc'::varchar(2);
		CREATE UNIQUE INDEX tailored ON t (s COLLATE swedish);
		CREATE TABLE mail (address citext CONSTRAINT citext_key PRIMARY KEY);
		CREATE TABLE pay (id int PRIMARY KEY, n int) PARTITION BY HASH (id);
		CREATE TABLE pay_0 PARTITION OF pay FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE UNIQUE INDEX in_hash_partition ON pay_0 (n);
		CREATE TABLE mine (id int PRIMARY KEY, owner text);
		INSERT INTO mine SELECT g, g FROM generate_series(1, 100) g;
		CREATE POLICY "only, mine" ON mine USING (owner = '1');
		ALTER TABLE mine ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE TABLE shut (id int PRIMARY KEY); ALTER TABLE shut ENABLE ROW LEVEL SECURITY;
		CREATE TABLE open (id int PRIMARY KEY); CREATE POLICY not_in_force ON open USING (false)`})
	m.asAdmin("ALTER ROLE " + pgtest.Migrator + " BYPASSRLS")
	m.cli.Refused("row-security", "start", "-f", m.file())
	output, _ := m.cli.Run("check", "-f", m.file())
	const want = `citext_key, "only, mine", in_hash_partition, shut, by_cut_text, by_pattern, by_text_order, deferred, on_citext, on_generated, ` +
		`on_interval, on_jsonb, on_lower, on_path, overlap, tailored, two_columns, unpadded, as_string, on_array, by_array, ` +
		`t.g.generated, t.a.values, t.i.values, t.j.values, t.r.values, pay.partitions`
	line := acceptLostLine.FindStringSubmatch(output)
	if line == nil || line[1] != want {
		t.Fatalf("check does not offer to accept %s:\n%s", want, output)
	}
	lines := m.fileLines
	m.fileLines = lines + strings.Replace(line[0], "on_lower, ", "", 1)
	m.cli.Refused("on_lower", "check", "-f", m.file())
	m.fileLines = lines + line[0]
	m.start()
	m.cutover()
	m.wantDocuments(100, "mine", bson.M{})
	m.insert("t", bson.M{"_id": 1, "kept": 1, "e": "a"})
	m.wantDuplicate("t", bson.M{"_id": 2, "kept": 1})
	m.wantDuplicate("t", bson.M{"_id": 2, "e": "a"}) // the part of a lost rule that can be kept
}

func TestBuiltInTargetLosesEveryUniqueIndex(t *testing.T) {
	m := prepare(t, setup{gated: true, schema: acct + "CREATE UNIQUE INDEX once ON acct (bal) WHERE note = 'paid'", up: []string{"--target-shards", "1"}})
	file := func(line string) string {
		return m.cli.File(fmt.Sprintf("name: ledger\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q}\n%s\n", m.sourceURL, pgtest.App, m.cli.Target, line))
	}
	m.cli.Refused("accept_lost: [once]", "check", "-f", file(""))
	m.cli.Must("start", "-f", file("accept_lost: [once]"))
	m.cutover()
}
