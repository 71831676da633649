package connector

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func decimal(text string) bson.Decimal128 {
	d, _ := bson.ParseDecimal128(text) // one that has too many digits is NaN
	return d
}

// edgeValues has values of every BSON type, at the edges of every column's.
func edgeValues(random *rand.Rand) []any {
	values := []any{
		nil, true, bson.NewObjectID(), bson.Timestamp{T: 1}, bson.Regex{Pattern: "a"}, bson.JavaScript("1"), bson.Symbol("a"), bson.MinKey{}, bson.MaxKey{}, bson.Undefined{},
		bson.A{}, bson.A{1}, bson.A{"a"}, bson.D{}, bson.M{"time": bson.DateTime(0), "valid": true}, bson.M{"date": bson.DateTime(0)},
		bson.M{"date": "x", "micros": 1}, bson.M{"date": bson.DateTime(0), "micros": 1, "more": 1}, bson.M{"values": bson.A{1}},
	}
	for _, subtype := range []byte{0, 2, 3, 4, 5, 128} {
		values = append(values, bson.Binary{Subtype: subtype, Data: []byte("0123456789abcdef")})
	}
	values = append(values, bson.Binary{}, bson.Binary{Subtype: 128, Data: []byte("b")})
	for _, text := range edgeTexts(random) {
		values = append(values, text)
	}
	return append(append(values, edgeNumbers(random)...), edgeDates(random)...)
}

func edgeNumbers(random *rand.Rand) []any {
	price := 19.99
	values := []any{
		price, price * 100, 0.1, 0.25, 0.0, math.Copysign(0, -1), 3.0, -300.0, 1e15, 1e22, 1e23, 1e300, 5e-324, 123456789012345.125, 1e-30,
		math.MaxFloat32, math.MaxFloat64, math.NaN(), math.Inf(1), math.Inf(-1), int32(0), int32(-7), int32(1200), int32(1<<24 + 1),
		int64(-210866803200000000), int64(-210866803200000001), int64(1_800_000_000_000_000),
	}
	for _, bits := range []int{15, 31, 53, 63} {
		n := int64(uint64(1)<<bits - 1)
		values = append(values, n, n+1, n+2, -n-1, -n-2, float64(n), -float64(n)-1, decimal(fmt.Sprint(n)), decimal(fmt.Sprint(uint64(n)+1)))
	}
	for text := range strings.FieldsSeq("1.500 1.505 0.1 0.5 -0 0E+900 0E-900 12E+3 1E+22 1E+23 1E+100 1E+6000 1E-19 1E-6176 0.00012 NaN Infinity -Infinity " +
		"9999999999.99 10000000000 1234567890123456789012345678901.25 1.000000000000000000000000000000001") {
		values = append(values, decimal(text))
	}
	for range 60 {
		f := math.Ldexp(float64(random.Int64N(1<<(1+random.IntN(53)))), random.IntN(100)-50)
		exact := new(big.Rat).SetFloat64(f)
		places, _ := exact.FloatPrec()
		values = append(values, f, -math.Nextafter(math.Round(f), 1), decimal(exact.FloatString(places)), decimal(fmt.Sprintf("%dE%d", random.Int64N(1e6), random.IntN(50)-25)))
	}
	return values
}

func edgeDates(random *rand.Rand) (values []any) {
	const day, first, endOfTimes, endOfDays = 86_400_000, -210866803200000, 9224318016000000, 185331707078400000
	for _, n := range []int64{
		0, 1, 10, 1000, day, -day, first, first - 1, first - day, endOfTimes - 1, endOfTimes, endOfDays - day, endOfDays, 1_800_000_000_000_000_000,
		math.MaxInt64, math.MinInt64, math.MaxInt64 - 1, random.Int64N(2e12), random.Int64(),
	} {
		values = append(values, bson.DateTime(n))
		for _, micros := range []any{0, 100, 7.0, 6.999999999999999, 1000, -1, nil} {
			values = append(values, bson.D{{Key: "date", Value: bson.DateTime(n)}, {Key: "micros", Value: micros}})
		}
	}
	return values
}

func edgeTexts(random *rand.Rand) []string {
	texts := []string{"", " ", "a\x00b", "\xff", "a\xc3", "\xed\xa0\x80", "US", "US ", "USD  ", "😀😀😀", "sad", strings.Repeat("é", 32), strings.Repeat("e", 63), "1 day"}
	texts = append(texts, strings.Fields(`7 +7 -0 007 7.0 7. .5 . 1.505 1.500 1200 0.00012 0.0012 1E+3 1.5e1 1E-7 0E-8 1e40 1e999999 NaN nan Infinity -Infinity
		9999999999.99 10000000000 9223372036854775807 9223372036854775808 -9223372036854775808 -9223372036854775809 101 1010
		00000000-0000-0000-0000-00000000000a 00000000-0000-0000-0000-00000000000A 0000000000-00-0000-0000-00000000000a
		08:00:2b:01:02:03 08:00:2B:01:02:03 10.0.0.1 10.0.0.1/32 10.0.0.256 ::1 0::1 09:30:00 09:30 09:30:00.125 24:00:00 09:30:00+02 09:30:00+02:00`)...)
	for day := range strings.FieldsSeq(`2027-01-31 2027-04-31 2027-02-29 2028-02-29 1900-02-29 2000-02-29 2027-13-01 27-01-01 0000-02-29 -0004-02-29 -0001-02-29 +10100-02-29
		-4713-11-24 -4713-11-23 -4714-12-01 +294276-12-31 +294277-01-01 +5874897-12-31 +5874898-01-01`) {
		texts = append(texts, day, day+"T23:59:59.000000", day+"T00:00:00.000000Z")
	}
	for clock := range strings.FieldsSeq("T12:00:00Z t12:00:00z T12:00:00.5Z T12:00:00.123456000Z T12:00:00.1234567Z T12:00:00+02:00 T24:00:00Z T12:00:60Z T12:00Z T12:00:00.125") {
		texts = append(texts, "2027-01-31"+clock)
	}
	digits := func(most int) string {
		text := make([]byte, random.IntN(most))
		for i := range text {
			text[i] = "0123456789"[random.IntN(10)]
		}
		return string(text)
	}
	for range 40 {
		texts = append(texts, "0"+digits(45), "-0"+digits(30)+"."+digits(22), "0."+strings.Repeat("0", random.IntN(10))+digits(40))
	}
	return texts
}
