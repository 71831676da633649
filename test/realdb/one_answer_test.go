package realdb

import (
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

const narrowColumns = `
	CREATE TYPE state AS ENUM ('new', 'paid');
	CREATE DOMAIN currency AS varchar(3);
	CREATE TABLE narrow (id int PRIMARY KEY, milli timestamptz(3), second timestamp(0), times timestamptz(0)[], day date, rate real, wide float8,
		amount numeric(12,2), large numeric(22,2), free numeric, hundreds numeric(5,-2), tiny numeric(2,4), amounts numeric(4,2)[],
		code char(3), codes char(2)[], short varchar(3), shorts varchar(3)[], unit currency, units currency[], label name,
		state state, states state[], span interval, clock time(0), flags bit(3), host inet, ref uuid, a text, b text,
		twice int GENERATED ALWAYS AS (id * 2) STORED);
	CREATE TABLE padded (k char(8) PRIMARY KEY, n int);
	CREATE TABLE bounded (k varchar(3) PRIMARY KEY, n int);
	CREATE TABLE timed (k timestamptz(0) PRIMARY KEY, n int);`

func TestGatewayGivesOneAnswerOnBothSidesAndWhatItTakesComesBack(t *testing.T) {
	m := migrate(t, setup{schema: narrowColumns})
	const invalid, noRow = `"code":"invalid"`, `{"row":null}`
	keyed := func(op, table, key, values string) string {
		return fmt.Sprintf(`{"op": %q, "table": %q, "key": [%q], "values": {%s}}`, op, table, key, values)
	}
	ask := func(firstID int) {
		for i, c := range [][2]string{
			{`"milli": "2027-01-07T03:00:00.123500Z"`, `"milli":"2027-01-07T03:00:00.124000Z"`},
			{`"second": "1999-12-31T23:59:58.5"`, `"second":"1999-12-31T23:59:58.000000"`},
			{`"times": ["2027-01-07T03:00:00.6Z", null, "infinity"]`, `"times":["2027-01-07T03:00:01.000000Z",null,"Infinity"]`},
			{`"milli": "-5000-01-01T00:00:00Z"`, invalid}, {`"day": "-5000-01-01"`, invalid},
			{`"amount": "9999999999.99"`, `"9999999999.99"`}, {`"amount": "10000000000"`, invalid}, {`"amount": "Infinity"`, invalid}, {`"amount": "NaN"`, `"NaN"`},
			{`"hundreds": "150"`, "multiple of 1e2"}, {`"hundreds": "-200"`, `"-200"`}, {`"hundreds": "0"`, `"hundreds":"0"`},
			{`"tiny": "0.0099"`, `"0.0099"`}, {`"tiny": "0.01"`, invalid}, {`"amounts": ["100"]`, invalid},
			{`"code": "é"`, `"code":"é  "`}, {`"code": "EUR  "`, `"code":"EUR"`}, {`"code": "EURO"`, invalid}, {`"code": ""`, `"code":"   "`},
			{`"codes": [["a"], [null]]`, `[["a "],[null]]`}, {`"short": "ééé"`, `"ééé"`}, {`"short": "abc "`, "at most 3 characters"},
			{`"shorts": ["abcd"]`, invalid}, {`"unit": "EURO"`, invalid}, {`"units": ["EURO"]`, invalid}, {`"label": "` + strings.Repeat("n", 64) + `"`, invalid},
			{`"state": "paid"`, `"paid"`}, {`"state": "lost"`, invalid}, {`"states": ["new", "lost"]`, invalid},
			{`"span": "1 hour"`, "as PostgreSQL prints it"}, {`"span": "1 days"`, invalid}, {`"span": "-1 days +02:00:00"`, `"-1 days +02:00:00"`},
			{`"clock": "09:30:00.5"`, invalid}, {`"clock": "09:30:00"`, `"09:30:00"`}, {`"flags": "10"`, invalid},
			{`"host": "2001:db8::1"`, `"2001:db8::1"`}, {`"host": "2001:db8:0:0:0:0:0:1"`, invalid},
		} {
			m.expectReply(c[1], gatewayOp("put", "narrow", firstID+i, c[0]))
		}
		twice := fmt.Sprintf(`"twice":%d`, 2*(firstID-1))
		m.expectReply(twice, gatewayOp("put", "narrow", firstID-1, twice))
		m.expectReply(invalid, gatewayOp("update", "narrow", firstID-1, `"twice": 7`))

		half := strings.Repeat("x", 7<<20)
		m.expectReply(`"results"`, gatewayOp("update", "narrow", firstID-1, `"a": "`+half+`"`))
		m.expectReply(`"too_large"`, gatewayOp("update", "narrow", firstID-1, `"b": "`+half+`"`))
		m.expectReply(`"b":null`, gatewayOp("update", "narrow", firstID-1, `"a": null`))

		m.expectReply(`"AB12    "`, keyed("put", "padded", "AB12", `"k": "AB12 ", "n": 1`))
		m.expectReply(`"n":2`, keyed("add", "padded", "AB12", `"n": 1`))
		m.expectReply(`"n":2`, keyed("get", "padded", "AB12", ""))
		m.expectReply(noRow, keyed("delete", "padded", "AB12", ""))
		m.expectReply(noRow, keyed("get", "padded", "AB12    ", ""))
		for table, keys := range map[string][2]string{"bounded": {"abc", "abc "}, "timed": {"2027-01-07T03:00:00Z", "2027-01-07T03:00:00.2Z"}} {
			m.expectReply(`"n":1`, keyed("put", table, keys[0], `"n": 1`))
			m.expectReply(invalid, keyed("put", table, keys[1], `"n": 2`))
			m.expectReply(noRow, keyed("get", table, keys[1], ""))
			m.expectReply(noRow, keyed("delete", table, keys[1], ""))
			m.expectReply(`"n":1`, keyed("get", table, keys[0], ""))
		}
	}
	ask(100)
	m.sql("ALTER TYPE state ADD VALUE 'held'")
	m.expectReply(`"held"`, gatewayOp("put", "narrow", 1, `"state": "held"`))
	m.cutover()
	ask(200)
	m.expectReply(`"held"`, gatewayOp("put", "narrow", 2, `"state": "held"`))
	if t.Failed() {
		return
	}
	m.rollback()
	m.cli.Must("verify", "--full")

	// The validator is still there, and has yet to hear of this label.
	m.sql("ALTER TYPE state ADD VALUE 'void'")
	m.sql("INSERT INTO narrow (id, state) VALUES (3, 'void')")
	m.cutover()
	m.wantDocuments(1, "narrow", bson.M{"state": "void"})

	m.cli.Must("finish")
	clitest.Eventually(t, "the gateway to hear of the finish", func() bool {
		return strings.Contains(m.transact(gatewayOp("update", "narrow", 3, `"twice": 9`)), `"twice":9`)
	})
	m.expectReply(invalid, gatewayOp("put", "narrow", 4, `"state": "lost"`))
	m.expectReply(invalid, gatewayOp("put", "narrow", 4, `"short": "long"`))
	m.expectReply(`"twice":8`, gatewayOp("put", "narrow", 4, `"state": "void", "short": "fit", "twice": 8`))
	m.expectReply(`"AB12    "`, keyed("put", "padded", "AB12", ""))
}

func TestGatewayLeavesAWidenedColumnToPostgresUntilThePlanFollows(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE pay (id int PRIMARY KEY, at timestamptz(0), memo varchar(3), amount numeric(4,2))`})
	m.expectReply(`"code":"invalid"`, gatewayOp("put", "pay", 1, `"memo": "rent"`))
	for _, control := range m.cli.Role(node.Control) {
		m.ok(control.Kill())
	}
	m.sql("ALTER TABLE pay ALTER at TYPE timestamptz(6), ALTER memo TYPE varchar(9), ALTER amount TYPE numeric(9,2)")
	m.expectReply(`"results"`, gatewayOp("put", "pay", 1, `"at": "2027-01-31T23:59:59.700001Z", "memo": "rent", "amount": "1200.50"`))
	m.wantRows("SELECT to_char(at AT TIME ZONE 'UTC', 'DD.SS.US'), memo, amount FROM pay", "(31.59.700001,rent,1200.50)")
}

func TestPutKeepsAGeneratedValueUntilItsInputChanges(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE line (id int PRIMARY KEY, qty int, note text, total int GENERATED ALWAYS AS (qty * 5) STORED);
		INSERT INTO line VALUES (1, 3, 'a')`})
	m.cutover()
	for _, c := range [][2]string{
		{`"qty": 3, "note": "b", "total": 15`, `"total":15`}, {`"qty": 3`, `"total":15`}, {`"qty": 3, "total": 0`, `"total":15`},
		{`"qty": 4, "total": 15`, `"total":20`}, {`"qty": 5, "total": 25`, `"total":25`},
	} {
		m.expectReply(c[1], gatewayOp("put", "line", 1, c[0]))
	}
	m.cli.Must("finish")
	clitest.Eventually(t, "the column to be the application's", func() bool {
		return strings.Contains(m.transact(gatewayOp("put", "line", 1, `"qty": 5, "total": 25`), gatewayOp("update", "line", 1, `"qty": 6, "total": 25`)), `"qty":6,"note":null,"total":25`)
	})
}

func TestPutStoresNoWrongGeneratedValue(t *testing.T) {
	m := migrate(t, setup{schema: narrowColumns})
	put := gatewayOp("put", "narrow", 1, `"twice": 7`)
	m.expectReply(`"twice":2`, put)
	m.cutover()
	m.expectReply(`"twice":2`, put)

	m.expectReply(`"twice":4`, gatewayOp("put", "narrow", 2, `"twice": 7`))
}

func TestValidatorTakesJustTheValuesThatComeBack(t *testing.T) {
	m := migrate(t, setup{schema: narrowColumns})
	m.cutover()
	decimal := func(text string) bson.Decimal128 {
		d, err := bson.ParseDecimal128(text)
		m.ok(err)
		return d
	}
	midnight, long := time.Date(2027, 1, 7, 0, 0, 0, 0, time.UTC), strings.Repeat("7", 40)
	id := 0
	for _, c := range []struct {
		field      string
		fit, unfit bson.A
	}{
		{"rate", bson.A{0.5, float64(float32(0.1)), math.MaxFloat32, math.SmallestNonzeroFloat32, math.NaN(), math.Inf(-1), 1 << 24, decimal("0.25")},
			bson.A{0.1, 1e300, 1e-300, math.SmallestNonzeroFloat32 / 2, 1<<24 + 1, decimal("0.1")}},
		{"wide", bson.A{0.1, decimal("1.5"), decimal("NaN")}, bson.A{decimal("0.1")}},
		{"amount", bson.A{decimal("1.50"), decimal("NaN"), 3}, bson.A{"1.50", "abc"}},
		{"large", bson.A{decimal("12345678901234567.890")}, bson.A{decimal("12345678901234567.891")}},
		{"free", bson.A{long, decimal("Infinity")}, bson.A{"1.50", "abc", long + "x"}},
		{"hundreds", bson.A{200, 300.0}, bson.A{150, 150.0, decimal("150")}},
		{"amounts", bson.A{bson.A{1, nil}}, bson.A{bson.A{100}, bson.A{"1"}, bson.A{bson.A{0.1}}}},
		{"code", bson.A{"EUR", "é"}, bson.A{"EURO"}},
		{"shorts", bson.A{bson.A{bson.A{"abc"}}}, bson.A{bson.A{"abcd"}, bson.A{1}, bson.D{{Key: "lower_bounds", Value: bson.A{0}}, {Key: "values", Value: bson.A{"abcd"}}}}},
		{"unit", bson.A{"EUR"}, bson.A{"EURO"}},
		{"day", bson.A{midnight}, bson.A{midnight.Add(5 * time.Hour)}},
		{"second", bson.A{midnight.Add(time.Second), bson.DateTime(math.MaxInt64)}, bson.A{midnight.Add(5 * time.Millisecond)}},
		{"milli__us", bson.A{midnight.UnixMicro()}, bson.A{midnight.UnixMicro() + 1}},
		{"state", bson.A{"paid", nil}, bson.A{"lost"}},
		{"states", bson.A{bson.A{bson.A{"new", nil}}}, bson.A{bson.A{"lost"}}},
		{"span", bson.A{"01:00:00", "-1 years -2 mons +3 days -04:00:00.5"}, bson.A{"1 hour", "1 days", ""}},
		{"host", bson.A{"2001:db8::1", "1::1:0:0:1:1", "::ffff:10.0.0.1/120", "10.0.0.1"}, bson.A{"2001:db8::0:1", "1:0:0:1::1:1", "::ffff:a00:1"}},
		{"ref", bson.A{bson.Binary{Subtype: bson.TypeBinaryUUID, Data: make([]byte, 16)}}, bson.A{bson.Binary{Data: make([]byte, 16)}}},
		{"a", bson.A{"two\nlines"}, bson.A{"a\x00b"}},
	} {
		for _, value := range c.fit {
			id++
			if _, err := m.app.Collection("narrow").InsertOne(t.Context(), bson.M{"_id": id, c.field: value}); err != nil {
				t.Errorf("%s = %v was refused: %.500v", c.field, value, err)
			}
		}
		for _, value := range c.unfit {
			_, err := m.app.Collection("narrow").InsertOne(t.Context(), bson.M{"_id": -1, c.field: value})
			if m.wantInvalid(c.field)(nil, err); err == nil {
				t.Fatalf("%s = %v was taken", c.field, value)
			}
		}
	}
	m.rollback()
	m.wantRows("SELECT count(*) FROM narrow", fmt.Sprintf("(%d)", id))
}

func TestGatewayTakesEveryIntervalAsPostgresPrintsIt(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE spans (id int PRIMARY KEY, given interval[], zones timetz[], hosts inet[]);
		INSERT INTO spans SELECT 1, array_agg(make_interval(months => m, days => d, secs => s)),
			'{24:00-15:59,12:00+00,12:00+05:30,00:00:00.5-00:00:01}', '{0.0.0.0/0,255.249.199.9,::,::ffff:1.2.3.4/120,fe80::1/64,1:0:2:3:4:5:6:7}'
		FROM unnest('{-25,-12,-11,-1,0,1,11,12,13,132}'::int[]) m, unnest('{-11,-1,0,1,21}'::int[]) d, unnest('{-3600,-0.5,0,0.000001,360000}'::float8[]) s`})
	var read struct {
		Results []struct{ Row json.RawMessage }
	}
	m.ok(json.Unmarshal([]byte(m.transact(gatewayOp("get", "spans", 1, ""))), &read))
	row := string(read.Results[0].Row)
	m.cutover()
	m.expectReply(row, gatewayOp("put", "spans", 1, row[1:len(row)-1]))
}

// PostgreSQL is the judge: the gateway must take just the texts that it gives back as they are.
func TestGatewayRefusesARangeThatCannotComeBack(t *testing.T) {
	ranges := func(bounds ...string) (texts []string) {
		for _, lower := range append(bounds, "") {
			for _, upper := range append(bounds, "") {
				for _, ends := range []string{"[)", "[]", "()", "(]"} {
					texts = append(texts, ends[:1]+lower+","+upper+ends[1:])
				}
			}
		}
		return append(texts, "empty", "EMPTY", "")
	}
	m := migrate(t, setup{schema: `CREATE TABLE stay (id int PRIMARY KEY, int4range int4range, int8range int8range, numrange numrange,
			daterange daterange, tsrange tsrange, tstzrange tstzrange, cidr cidr, "char" "char", money money, oid oid, xid8 xid8, "interval" interval);
		CREATE FUNCTION printed(given text, type text) RETURNS text LANGUAGE plpgsql SET timezone = UTC AS $$
		DECLARE back text;
		BEGIN EXECUTE format('SELECT concat(%L::%I)', given, type) INTO back; RETURN back; EXCEPTION WHEN data_exception THEN RETURN NULL; END$$`})
	// Either side's gateway may refuse these where PostgreSQL would reword them.
	rare := regexp.MustCompile(`^(cidr|char|xid8) `)
	m.cutover()
	for column, texts := range map[string][]string{
		"int4range": ranges("-1", "5", "05", " +6", "2147483647", "2147483648"),
		"int8range": ranges("5", "10", "9223372036854775808"),
		"numrange":  append(ranges("-0", "1.0", "1.00", "10", ".5e1", "-Infinity", "Infinity", "NaN"), "[0."+strings.Repeat("1", 16384)+",)"),
		"daterange": ranges("2027-01-01", "2026-12-31", "2027-02-29", "10000-01-01", `"0005-02-29 BC"`, `"4714-11-23 BC"`, "infinity", "-infinity"),
		"tsrange":   ranges(`"2027-01-01 09:30:00"`, `"2027-01-01 09:30:00.5"`, `"2027-01-01 09:30:00.50"`, "2027-01-01", `"294277-01-01 00:00:00"`, "infinity"),
		"tstzrange": ranges(`"2027-01-01 09:30:00+00"`, `"2027-01-01 09:30:00+02"`, "2027-01-01T07:30:00.000Z", "2027-01-01T00:00:00.5+05:30",
			"2027-01-01T00:00:00.1234567Z", `"2027-01-01 09:30:00"`, `"0001-01-01 09:30:00.25+00 BC"`, "-infinity"),
		"cidr": {"10.0.0.0/8", "10.0.0.1/8", "10.0.0.1/32", "2001:db8::/32", "2001:db8::1/64", "::ffff:1.2.3.0/120", "::1.2.3.0/120"},
		"oid":  {"4294967295", "4294967296"},
		"xid8": {"18446744073709551615", "18446744073709551616"},
		"interval": {"178956970 years 7 mons", "178956970 years 8 mons", "-178956970 years -8 mons", "-178956970 years -9 mons", "2147483647 days", "2147483648 days",
			"-2147483648 days", "2562047788:00:54.775807", "2562047788:00:54.775808", "-1 days +2562047789:00:00", "-2562047788:00:54.775807", "-2562047788:00:55"},
		"money": {"1.5", "$1,234.50", "-$0.05", "-0", "-0.004", "0.995", "-1000000.125", "007", "1,2,3.", "(5)", "five", "1.2.3",
			"92233720368547758.07", "92233720368547758.08", "-92233720368547758.08", "-92233720368547758.09"},
		"char": {"", "a", "ab", "é", `\`, `\303`, `\101`},
	} {
		var judged []*string
		m.ok(m.judge().QueryRow(t.Context(), "SELECT array_agg(printed(given, $1) ORDER BY n) FROM unnest($2::text[]) WITH ORDINALITY AS u (given, n)", column, texts).Scan(&judged))
		for i, text := range texts {
			reply := m.transact(gatewayOp("put", "stay", 1, fmt.Sprintf("%q: %q", column, text)))
			refused := strings.Contains(reply, `"code":"invalid"`)
			if back := judged[i]; back == nil && !refused {
				t.Errorf("PostgreSQL refuses the %s %.200s, and the gateway gives %.200s", column, text, reply)
			} else if back != nil && !strings.Contains(reply, fmt.Sprintf("%q:%q", column, *back)) && (!refused || *back == text || !rare.MatchString(column+" "+text)) {
				t.Errorf("PostgreSQL prints the %s %s as %s, and the gateway gives %.200s", column, text, *back, reply)
			}
		}
	}
	m.wantInvalid("daterange")(m.app.Collection("stay").InsertOne(t.Context(), bson.M{"_id": 2, "daterange": "[2027-01-01,2027-01-03]"}))
	m.rollback()
}
