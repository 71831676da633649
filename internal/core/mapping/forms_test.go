package mapping_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

const noon = `{"$date":"2027-01-05T12:00:00.123Z"}`

var (
	money   = record.Column{Type: record.Decimal, Scale: new(2)}
	sqlText = record.Column{Type: record.Text, Native: "text", NotNull: true}
)

func dec(text string) string { return `{"$numberDecimal":"` + text + `"}` }

func TestStoredForms(t *testing.T) {
	long := "1234567890123456789012345678901234567.89"
	for _, c := range []struct {
		column       record.Column
		value, field string
	}{
		{of(record.Int16), `-5`, `-5`},
		{of(record.Int64), `5`, `{"$numberLong":"5"}`},
		{of(record.Text), `null`, `null`},
		{of(record.Text), `"a\u0000b"`, `"a\u0000b"`},
		{of(record.Float64), `-0.0`, `{"$numberDouble":"-0.0"}`},
		{of(record.Decimal), `"-1.10"`, dec("-1.10")},
		{of(record.Decimal), `"` + long + `"`, `"` + long + `"`},
		{of(record.Decimal), `"1e-6176"`, dec("1E-6176")},
		{of(record.Decimal), `"1e-6177"`, `"0.` + strings.Repeat("0", 6176) + `1"`},
		{of(record.Decimal), `"-Infinity"`, dec("-Infinity")},
		{record.Column{Type: record.Decimal, As: "string"}, `"1.10"`, `"1.10"`},
		{of(record.UUID), `"00112233-4455-6677-8899-aabbccddeeff"`, `{"$uuid":"00112233-4455-6677-8899-aabbccddeeff"}`},
		{of(record.Timestamp), `"2027-01-05T12:00:00.123Z"`, noon},
		{of(record.Timestamp), `"2027-01-05T12:00:00.123456Z"`, noon + `,"v__us":1799150400123456`},
		{of(record.Timestamp), `"1969-12-31T23:59:59.999999Z"`, `{"$date":{"$numberLong":"-1"}},"v__us":{"$numberLong":"-1"}`},
		{of(record.Timestamp), `"Infinity"`, `{"$date":{"$numberLong":"9223372036854775807"}}`},
		{record.Column{Type: record.Timestamp, As: "micros"}, `"2027-01-05T12:00:00.123456Z"`, `1799150400123456`},
		{of(record.Date), `"1999-12-31"`, `{"$date":"1999-12-31T00:00:00Z"}`},
		{of(record.JSON), `"{ \"a\":1 }"`, `"{ \"a\":1 }"`},
		{of(record.JSONB), `"{\"n\":9007199254740995,\"a.b\":[null,0.5,1.10],\"$x\":1}"`, `{"n":9007199254740995,"%24x":1,"a%2Eb":[null,0.5,` + dec("1.10") + `]}`},
		{of(record.JSONB), `"null"`, `{"$binary":{"base64":"bnVsbA==","subType":"80"}}`},
		{array(record.Int32), `[[1,null],[3,4]]`, `[[1,null],[3,4]]`},
		{array(record.Int32), `{"lower_bounds":[0],"values":[7]}`, `{"lower_bounds":[0],"values":[7]}`},
		{array(record.Timestamp), `["2027-01-05T12:00:00.123456Z"]`, `[{"date":` + noon + `,"micros":456}]`},
	} {
		table, codec := withColumn(t, c.column)
		row := record.NewRow(record.IntValue(1), must(table.Columns[1].ParseJSON([]byte(c.value))))
		want := parse(`{"_id":1,"v":` + c.field + `}`)
		if got := bson.Raw(must(codec.AppendDocument(nil, row))); !bytes.Equal(got, want) {
			t.Errorf("%s %s is stored as %s, want %s", c.column.Type, c.value, got, want)
		}
		if back, err := codec.AppendRow(nil, want); !bytes.Equal(back, row) {
			t.Errorf("%s reads as %q, %v", want, back, err)
		}
	}
}

func TestApplicationsDocumentsAreNormalised(t *testing.T) {
	for _, c := range []struct {
		column       record.Column
		field, value string
	}{
		{of(record.Int64), `5.0`, `5`},
		{of(record.Int64), dec("9007199254740993.00"), `9007199254740993`},
		{of(record.Int16), dec("1E+3"), `1000`},
		{of(record.Float64), `7`, `7`},
		{of(record.Float32), dec("0.250"), `0.25`},
		{of(record.Float64), dec("NaN"), `"NaN"`},
		{money, `3`, `"3.00"`},
		{money, `0.5`, `"0.50"`},
		{money, dec("1.5000"), `"1.50"`},
		{money, dec("-0"), `"0.00"`},
		{of(record.JSONB), `{"bb":0.1,"c":{"z":1e2,"a":-0.0},"a.b":"\n"}`, `"{\"c\": {\"a\": 0, \"z\": 100}, \"bb\": 0.1, \"a.b\": \"\\n\"}"`},
		// The application has set or cleared a date, and left its companion.
		{of(record.Timestamp), `{"$date":"2027-01-05T12:00:00.124Z"},"v__us":1799150400123456`, `"2027-01-05T12:00:00.124000Z"`},
		{of(record.Timestamp), `null,"v__us":1799150400123456`, `null`},
	} {
		table, codec := withColumn(t, c.column)
		row, err := codec.AppendRow(nil, parse(`{"v":`+c.field+`,"_id":1.0}`))
		if got := string(table.AppendRowJSON(nil, row)); got != `{"id":1,"v":`+c.value+`}` {
			t.Errorf("%s as %s reads as %s, %v; want %s", c.field, c.column.Type, got, err, c.value)
		}
	}
	_, codec := withColumn(t, of(record.Text))
	if row, err := codec.AppendRow(nil, parse(`{"_id":1}`)); !bytes.Equal(row, record.NewRow(record.IntValue(1), record.Value{})) {
		t.Errorf("a missing field reads as %q, %v", row, err)
	}
}

func TestUnfitDocumentsAreNamedWithoutTheirValues(t *testing.T) {
	for _, c := range []struct {
		column       record.Column
		field, cause string
	}{
		{of(record.Text), `"a","vv":7777`, `"vv": no column`},
		{of(record.Text), `"a","v":"7777"`, `"v": the document has the field twice`},
		{of(record.Text), `7777`, `"v": the value has BSON type 32-bit integer`},
		{sqlText, `"7777\u0000"`, `"v": the text holds a NUL`},
		{sqlText, `null`, `"v": the value is null`},
		{of(record.Int16), `77777`, `"v": the value is out of`},
		{of(record.Int64), `7777e30`, `"v": the value is out of`},
		{of(record.Int64), `7777.5`, `"v": the number is not an integer`},
		{of(record.Int64), dec("NaN"), `"v": the number is not an integer`},
		{of(record.Float64), `77777777777777777`, `"v": the column's type cannot hold`},
		{of(record.Float32), `0.7777`, `"v": the column's type cannot hold`},
		{money, dec("0.7777"), `"v": the number has more than 2 fraction digits`},
		{money, `7777.99`, `"v": the number has more than 2 fraction digits`},
		{money, `"7777"`, `"v": the value has BSON type string`},
		{of(record.Date), noon, `"v": the date is not at midnight`},
		{of(record.Timestamp), `{"$date":{"$numberLong":"777777777777777777"}}`, `"v": the value is out of`},
		{of(record.Timestamp), noon + `,"v__us":"7777"`, `v__us is not`},
		{of(record.UUID), `{"$binary":{"base64":"7777","subType":"04"}}`, `takes a UUID`},
		{of(record.JSON), `"{7777"`, `"v": the text is not valid JSON`},
		{of(record.JSONB), `{"a":` + noon + `}`, `only what JSON has`},
		{of(record.JSONB), `{"a.b":7777,"a%2Eb":2}`, `a field twice`},
		{of(record.JSONB), dec("NaN"), `JSON has no NaN`},
		{array(record.Int32), `[[7777],[1,2]]`, `ragged`},
		{array(record.Int32), `[7777,[1]]`, `ragged`},
		{array(record.Int32), `{"lower_bounds":[1,1],"values":[7777]}`, `for each dimension`},
	} {
		_, codec := withColumn(t, c.column)
		_, err := codec.AppendRow(nil, parse(`{"_id":1,"v":`+c.field+`}`))
		if err == nil || !strings.Contains(err.Error(), c.cause) || strings.Contains(err.Error(), "7777") {
			t.Errorf("%s as %s: %v; want %s", c.field, c.column.Type, err, c.cause)
		}
	}
}

func TestIDsThatMongoDBTellsApartHaveDifferentKeys(t *testing.T) {
	composite := []record.Column{{Name: "a", Type: record.Int64}, {Name: "b", Type: record.Timestamp}}
	for _, c := range []struct {
		key           []record.Column
		same, foreign []string
	}{
		{[]record.Column{of(record.Int64)}, []string{`1`, `1.0`, dec("1.00")},
			[]string{`"1"`, `1.5`, `null`, `{"a":1}`, `{"$oid":"00112233445566778899aabb"}`, `{"$minKey":1}`}},
		{[]record.Column{of(record.Decimal)}, []string{dec("1.5"), dec("1.500"), `1.5`}, []string{`"1.5"`, `0.1`}},
		{[]record.Column{of(record.Decimal)}, []string{dec("1E+40"), dec("100E+38")}, []string{`"1` + strings.Repeat("0", 40) + `"`}},
		{[]record.Column{of(record.Float64)}, []string{`0`, `-0.0`, dec("0.0")}, []string{dec("0.1")}},
		{[]record.Column{of(record.JSONB)}, []string{`"[1, 2]"`}, []string{`"[1,2]"`}},
		{[]record.Column{of(record.Timestamp)}, []string{noon}, []string{`{"date":` + noon + `,"micros":0}`}},
		{composite, []string{`{"a":1,"b":` + noon + `}`, `{"a":1.0,"b":` + noon + `}`},
			[]string{`{"b":` + noon + `,"a":1}`, `{"a":1}`, `{"a":1,"b":` + noon + `,"b__us":5}`, `{"a":1,"b":` + noon + `,"c":1}`, `1`}},
	} {
		table, codec := mapped(t, &record.Table{Name: "t", Columns: c.key, Key: []int{0, 1}[:len(c.key)]}, mapping.TableRule{})
		keyOf := func(id string) record.Key { return codec.AppendKey(nil, parse(`{"_id":`+id+`}`).Lookup("_id")) }
		for _, id := range c.same {
			if _, foreign := keyOf(id).Foreign(); foreign || !bytes.Equal(keyOf(id), keyOf(c.same[0])) {
				t.Errorf("%s has key %q, and %s has %q", id, keyOf(id), c.same[0], keyOf(c.same[0]))
			}
		}
		for _, id := range c.foreign {
			doc, key := parse(`{"_id":`+id+`}`), keyOf(id)
			_, foreign := key.Foreign()
			if _, err := codec.AppendRow(nil, doc); !foreign || err == nil {
				t.Errorf("%s has key %q, and its row the error %v", id, key, err)
			}
			if back, err := codec.AppendIDDocument(nil, key); !bytes.Equal(back, doc) || !json.Valid(table.AppendKeyJSON(nil, key)) {
				t.Errorf("foreign key %q gives %s, %v", key, bson.Raw(back), err)
			}
		}
	}
}

func TestKeyKeepsItsScaleOutsideID(t *testing.T) {
	_, codec := mapped(t, &record.Table{Name: "t", Key: []int{0}, Columns: []record.Column{{Name: "k", Type: record.Decimal}}}, mapping.TableRule{})
	want := parse(`{"_id":` + dec("1.1") + `,"k__exact":` + dec("1.10") + `}`)
	if got := must(codec.AppendDocument(nil, record.NewRow(record.TextValue("1.10")))); !bytes.Equal(got, want) {
		t.Errorf("got %s, want %s", bson.Raw(got), want)
	}
	if row, err := codec.AppendRow(nil, parse(`{"_id":1,"k__exact":2}`)); err == nil {
		t.Errorf("a companion changed the key to %q", row)
	}
}

func TestDecimal128AgreesWithTheDriver(t *testing.T) {
	_, codec := withColumn(t, of(record.Decimal))
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`-?[1-9]\d{0,16}(\.\d{1,17})?|[1-9]\d{33}|10{20}\d{5}`).Draw(t, "text")
		row := record.NewRow(record.IntValue(1), record.TextValue(text))
		want := parse(`{"_id":1,"v":` + dec(text) + `}`)
		if got := must(codec.AppendDocument(nil, row)); !bytes.Equal(got, want) || !bytes.Equal(must(codec.AppendRow(nil, want)), row) {
			t.Fatalf("got %s, want %s", bson.Raw(got), want)
		}
	})
}
