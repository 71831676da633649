package claims

import (
	"math"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestValuesShareANameJustWhenMongoDBTakesThemForOne(t *testing.T) {
	decimal := func(text string) bson.Decimal128 {
		d, _ := bson.ParseDecimal128(text)
		return d
	}
	classes := map[string]int{}
	for class, equal := range [][]any{
		{int32(5), int64(5), 5.0, decimal("5.00"), decimal("0.5E1")},
		{0, math.Copysign(0, -1), decimal("-0.0")},
		{0.5, decimal("0.50")}, {0.1}, {decimal("0.1")},
		{int64(1<<53 + 1)}, {float64(1 << 53)},
		{math.NaN(), decimal("NaN")}, {math.Inf(1), decimal("Infinity")}, {math.Inf(-1), decimal("-Infinity")},
		{"5"}, {bson.Null{}}, {bson.DateTime(5)},
		{doc("0", 1, "1", "a"), doc("0", 1.0, "1", "a")}, {doc("1", "a", "0", 1)}, {doc("0", nil, "1", "a")}, {doc("0", "a", "1", nil)},
	} {
		for i, value := range equal {
			typ, data, err := bson.MarshalValue(value)
			name := nameOf(bson.RawValue{Type: typ, Value: data})
			if known, named := classes[name]; err != nil || named != (i > 0) || named && known != class {
				t.Errorf("%v has the name %q: %v", value, name, err)
			}
			classes[name] = class
		}
	}
}
