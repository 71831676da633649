package direct

import (
	"database/sql"
	"fmt"
	"math/big"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5/pgtype"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/models"
	"github.com/tidemark/tidemark/internal/core/record"
)

// These print something other than their values.
type (
	cents    int64
	unsigned uint32
	rate     float64
	masked   string
)

func (c cents) String() string    { return fmt.Sprintf("%d.%02d", int64(c)/100, int64(c)%100) }
func (u unsigned) String() string { return "0" }
func (r rate) String() string     { return fmt.Sprint(float64(r) * 100) }
func (masked) String() string     { return "1" }

func TestEitherSideGetsWhatPgxWouldHaveSent(t *testing.T) {
	place := func(kind mapping.Kind, typ record.Type) mapping.Place {
		return mapping.Place{Field: "v", Kind: kind, Type: typ}
	}
	list := func(p mapping.Place) mapping.Place { p.Kind, p.Element = mapping.KindArray, p.Kind; return p }
	decimal, long, jsonb := place(mapping.KindDecimal, record.Decimal), place(mapping.KindLong, record.Int64), place(mapping.KindJSON, record.JSONB)
	text, literal := place(mapping.KindString, record.Text), place(mapping.KindString, record.Literal)
	exact, _ := bson.ParseDecimal128("1.10")
	for _, c := range []struct {
		place mapping.Place
		given any
		// An empty source means a refusal.
		source, target string
	}{
		{decimal, cents(1999), "1999", `{"$numberDecimal":"1999"}`},
		{decimal, new(cents(1999)), "1999", `{"$numberDecimal":"1999"}`},
		{decimal, unsigned(7), "7", `{"$numberDecimal":"7"}`},
		{decimal, rate(0.25), "0.25", `{"$numberDecimal":"0.25"}`},
		{decimal, masked("4.50"), "4.50", `{"$numberDecimal":"4.50"}`},
		{decimal, float32(0.1), "0.10000000149011612", `{"$numberDecimal":"0.10000000149011612"}`},
		{decimal, uint64(1<<64 - 1), "18446744073709551615", `{"$numberDecimal":"18446744073709551615"}`},
		{decimal, pgtype.Numeric{Int: big.NewInt(150), Exp: -2, Valid: true}, "1.50", `{"$numberDecimal":"1.50"}`},
		{decimal, exact, "1.10", `{"$numberDecimal":"1.10"}`},
		{decimal, big.NewRat(1, 3), "", ""},
		{decimal, sql.NullInt64{}, "<nil>", "null"},
		{list(decimal), []cents{1999}, `[1:1]={"1999"}`, `[{"$numberDecimal":"1999"}]`},
		{place(mapping.KindString, record.Decimal), cents(1999), "1999", `"1999"`},
		{place(mapping.KindString, record.Int64), cents(1999), "1999", `"1999"`},
		{long, cents(1999), "1999", `{"$numberLong":"1999"}`},
		{long, masked("42"), "42", `{"$numberLong":"42"}`},
		{long, time.Second, "1000000000", `{"$numberLong":"1000000000"}`},
		{long, rate(1.5), "", ""},
		{long, uint64(1 << 63), "", ""},
		{place(mapping.KindDouble, record.Float64), rate(0.25), "0.25", `{"$numberDouble":"0.25"}`},
		{text, masked("4111"), "4111", `"4111"`},
		{text, time.March, "March", `"March"`},
		{text, []byte("a"), "a", `"a"`},
		{text, "", "", `""`},
		{literal, masked("sent"), "sent", `"sent"`},
		{literal, 90 * time.Minute, "01:30:00", `"01:30:00"`},
		{literal, netip.MustParsePrefix("10.0.0.0/8"), "10.0.0.0/8", `"10.0.0.0/8"`},
		{place(mapping.KindString, record.UUID), [16]byte{15: 1}, strings.Repeat("0", 31) + "1", `"` + uuid.UUID{15: 1}.String() + `"`},
		{list(jsonb), []string{`{"a": true}`}, `[1:1]={"{\"a\": true}"}`, `[{"a":true}]`},
		{list(jsonb), [][]byte{[]byte(`"b"`)}, `[1:1]={"\"b\""}`, `["b"]`},
		{list(jsonb), []string{"b"}, "", ""},
		{jsonb, "b", `"b"`, `"b"`},
	} {
		var source, target string
		if settled, err := settleCell(models.Column{Place: c.place}, c.given, true); err == nil {
			document, _ := bson.MarshalExtJSON(settled.fields, true, false)
			source, target = fmt.Sprint(settled.text), strings.TrimSuffix(strings.TrimPrefix(string(document), `{"v":`), "}")
		}
		if source != c.source || target != c.target {
			t.Errorf("%T %#v for %s gives %s and %s, want %s and %s", c.given, c.given, c.place.Type, source, target, c.source, c.target)
		}
	}
}
