package realdb

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// disguise is a unique rule on a column v, the value of a row that it covers, and other ways to write a duplicate of that row.
type disguise struct {
	typ, rule, as, value string
	duplicates           []bson.M
	// allowed are documents that collide with nothing.
	allowed []bson.M
}

func disguises(m *migration) []disguise {
	v := func(values ...any) (documents []bson.M) {
		for _, value := range values {
			documents = append(documents, bson.M{"v": value})
		}
		return documents
	}
	round, long := "1"+strings.Repeat("0", 39), "1"+strings.Repeat("0", 38)+"1"
	later, micros := noon.Add(time.Hour), noon.UnixMicro()
	const atNoon = "'2022-07-01 12:00Z'"
	return []disguise{
		{"timestamptz", "(v)", "", atNoon,
			[]bson.M{{"v": noon, "v__us": micros - 1}, {"v": noon, "v__us": micros + 1000}, {"v": noon, "v__us": micros}, {"v": bson.M{"date": noon, "micros": 0}}},
			[]bson.M{{"v": noon, "v__us": micros + 999}, {"v": later, "v__us": nil}, {"v": nil, "v__us": micros + 1}}},
		{"timestamptz", "(v) NULLS NOT DISTINCT", "", "NULL", []bson.M{{"v__us": micros + 1}}, v(noon)},
		{"timestamptz", "(k) WHERE v <= " + atNoon + "::timestamptz", "", atNoon, []bson.M{{"v": bson.M{"date": noon, "micros": 0}}}, v(later)},
		{"timestamptz", "(k) WHERE v IS NULL", "", "NULL", nil, []bson.M{{"v": later, "v__us": micros + 1}}},
		{"timestamptz", "(v)", "micros", atNoon, v(noon, bson.M{"date": noon, "micros": 0}), v(micros + 1)},
		{"timestamptz", "(v)", "string", atNoon, v("2022-07-01T12:00:00Z", "2022-07-01T13:00:00.000000+01:00"), v("2022-07-01T12:00:00.000001Z", "-Infinity")},
		{"char(4)", "(v)", "", "'é'", v("é", "é ", "é     "), v("e   ", nil)},
		{"char(4)", "(k) WHERE v = 'a'", "", "'a'", v("a "), v("b", "b   ")},
		{"numeric", "(v)", "", long, v(long+".0", "0"+long, long+"e0"), v(long+".5", 0.5, 7, decimal(m, "1E+39"), decimal(m, "NaN"), decimal(m, "-Infinity"))},
		{"numeric", "(v)", "", round, v(round, round+".0", "0"+round, "1e39"), v(long, decimal(m, "2E+39"))},
		{"numeric", "(v)", "", "1.5", v("1.5", "1.5"+round[1:]), v("1." + long + "1")},
		{"numeric(50, 2)", "(v)", "", long, v(long, long+".000"), v("-"+long+".10", decimal(m, "1E+31"), decimal(m, "1E+39"))},
		{"numeric(50, 2)", "(v)", "", round, v(round, round+".00"), v(long+".00", decimal(m, "2E+39"))},
		{"numeric", "(k) WHERE v > 0", "", "1", v(long), v(-1)},
		{"numeric(9, 2)", "(v)", "string", "0", v("0", "-0.00", "0.000"), v("-0.01", "10.00")},
		{"int8", "(v)", "string", "7", v("07", "+7", "7.0"), v("-7", "0")},
		{"uuid", "(v)", "string", "md5('a')::uuid", v("0CC175B9-C0F1-B6A8-31C3-99E269772661"), v("1cc175b9-c0f1-b6a8-31c3-99e269772661")},
		{"text COLLATE anycase", "(v)", "", "'ა'", v("Ა"), v("É😀")},
	}
}

func TestNoSpellingGetsADuplicatePastAUniqueIndex(t *testing.T) {
	m := prepare(t, setup{mongo: mongotest.Options{Shards: 2}, file: "mapping:\n", schema: acct +
		"CREATE COLLATION anycase (provider = icu, locale = 'und-u-ks-level2', deterministic = false)"})
	all := disguises(m)
	for i, d := range all {
		m.sql(fmt.Sprintf(`CREATE TABLE t%d (id int PRIMARY KEY, k int, v %s); CREATE UNIQUE INDEX rule%[1]d ON t%[1]d %[3]s; INSERT INTO t%[1]d VALUES (0, 1, %[4]s)`,
			i, d.typ, d.rule, d.value))
		m.fileLines += fmt.Sprintf("  t%d: {%s}\n", i, map[bool]string{true: "columns: {v: {as: " + d.as + "}}"}[d.as != ""])
	}
	offer := func() {
		for i, d := range all {
			collection := m.app.Collection(fmt.Sprint("t", i))
			m.did(collection.DeleteMany(t.Context(), bson.M{"_id": bson.M{"$gt": 0}}))
			for n, document := range d.allowed {
				document["_id"], document["k"] = 1+n, 1
				m.did(collection.InsertOne(t.Context(), document))
			}
			for _, document := range d.duplicates {
				document["_id"], document["k"] = 100, 1
				m.wantInvalid(fmt.Sprint("rule", i))(collection.InsertOne(t.Context(), document))
			}
		}
	}
	m.start()
	m.cutover()
	offer()
	m.cli.Must("verify")
	m.proveByTheWayBack()
	m.cutover()
	if output := m.cli.Must("finish"); !strings.Contains(output, `"t0"`) || strings.Contains(output, `"t3"`) || strings.Contains(output, `"acct"`) {
		t.Errorf("finish does not name just the collections that keep a validator: %s", output)
	}
	offer()
	m.insert("t0", bson.M{"_id": "any", "other": "field"})
}

func TestRowThatAUniqueIndexWouldMisjudgeIsRefusedByName(t *testing.T) {
	const long = "1.0000000000000000000000000000000000000000"
	m := prepare(t, setup{schema: `
		CREATE TABLE old (id int PRIMARY KEY, v numeric CONSTRAINT old_once UNIQUE); INSERT INTO old VALUES (1, ` + long + `);
		CREATE TABLE new (id int PRIMARY KEY, v numeric CONSTRAINT new_once UNIQUE);
		CREATE TABLE late (id int PRIMARY KEY, at timestamptz); INSERT INTO late VALUES (1, '2020-01-01 00:00:00.000001Z')`})
	m.start()
	m.awaitBlocker(`the index "old_once" cannot be built`)
	m.cli.Must("waive", "old_once")
	m.cli.Ready()
	m.sql("INSERT INTO new VALUES (1, " + long + ")")
	m.cli.Refused("validator", "verify")
	m.cli.Refused("refuses the row", "cutover")
	m.sql("UPDATE new SET v = 1")
	m.cutover()
	m.set("late", 1, bson.M{"at": noon})
	m.sql("CREATE UNIQUE INDEX late_once ON late (at)")
	m.cli.Run("rollback", "--dry-run")
	m.cli.Refused("late", "finish")
	m.did(m.app.Collection("late").UpdateByID(t.Context(), 1, bson.M{"$unset": bson.M{"at__us": true}}))
	m.rollback()
	m.cutover()
	m.wantDuplicate("late", bson.M{"_id": 2, "at": noon})
}

func TestDateThatIsPutBackKeepsItsMicroseconds(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Shards: 2}, schema: "CREATE TABLE t (id int PRIMARY KEY, at timestamptz)"})
	m.cutover()
	now := time.Now().Truncate(time.Millisecond)
	for id, between := range []any{nil, noon} {
		m.insert("t", bson.M{"_id": id, "at": now, "at__us": now.UnixMicro() + 123})
		m.set("t", id, bson.M{"at": between})
		m.set("t", id, bson.M{"at": now})
	}
	m.cli.Must("verify", "--full")
	m.rollback()
	m.wantRows("SELECT extract(microseconds FROM at)::int % 1000 FROM t", "(123) (123)")
}

// Such a document fits no row, but it would be acknowledged beside the one that it duplicates.
func TestKeyThatIsWrittenInAnotherWayIsRefusedAtOnce(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Shards: 2}, schema: `
		CREATE TABLE t (a int, at timestamptz, c char(3), d numeric, u uuid UNIQUE, day date UNIQUE, mac macaddr UNIQUE, ip inet UNIQUE, hour time UNIQUE, PRIMARY KEY (a, at, c, d));
		INSERT INTO t SELECT g, '2020-01-01Z'::timestamptz + g * interval '1 microsecond', 'a', (ARRAY[1.50, 1e40 + 0.50, 'NaN'])[1 + g % 3], md5(g::text)::uuid,
			(ARRAY['infinity', '-infinity', '1900-01-01']::date[])[g], ('AA:00:00:00:00:0' || g)::macaddr,
			(ARRAY['10.0.0.1', '10.0.0.0/8', '::', 'A::0:1/32', '::ffff:1.0.3.4', '1:0:2:0:3:0:4:0']::inet[])[g], '24:00'::time - g * interval '0.5 s'
		FROM generate_series(0, 6) g;
		CREATE TABLE one (id uuid PRIMARY KEY)`})
	m.prove()
	m.cutover()
	id := bson.D{{Key: "a", Value: 1}, {Key: "at", Value: noon}, {Key: "c", Value: "a  "}, {Key: "d", Value: 1}}
	with := func(i int, parts ...bson.E) bson.D {
		return slices.Replace(slices.Clone(id), i, i+len(parts), parts...)
	}
	legacy := bson.Binary{Subtype: bson.TypeBinaryUUIDOld, Data: make([]byte, 16)}
	for advice, document := range map[string]bson.M{
		"in the order": {"_id": with(0, id[1], id[0])}, "blanks": {"_id": with(2, bson.E{Key: "c", Value: "a"})},
		"unset":     {"_id": slices.Insert(slices.Clone(id), 2, bson.E{Key: "at__us", Value: 5})},
		"subtype 4": {"_id": id, "u": legacy}, "midnight": {"_id": id, "day": noon},
		"mac": {"_id": id, "mac": "AA:00:00:00:00:01"}, "ip": {"_id": id, "ip": "10.0.0.1/32"}, "hour": {"_id": id, "hour": "24:00"},
	} {
		m.wantInvalid(advice)(m.app.Collection("t").InsertOne(t.Context(), document))
	}
	m.wantInvalid("one_pkey")(m.app.Collection("one").InsertOne(t.Context(), bson.M{"_id": legacy}))
	m.insert("t", bson.M{"_id": id})
	m.cli.Must("verify")
}
