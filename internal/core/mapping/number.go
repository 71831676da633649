package mapping

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"math/bits"
	"strconv"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// decimal128 is IEEE 754's binary integer form: a sign bit, 14 bits of biased
// exponent and 113 bits of coefficient.
type decimal128 struct{ high, low uint64 }

const (
	decimalDigits = 34
	exponentBias  = 6176
	exponentShift = 49
	// highestExponent is that of a coefficient's last digit.
	highestExponent = 6111
	decimalSign     = 1 << 63
	// These two set bits mark an infinity, a NaN or an oversized coefficient.
	decimalSpecial  = 0x60 << 56
	decimalInfinity = 0x78 << 56
	decimalNaN      = 0x7c << 56
)

var errInexact = errors.New("the column's type cannot hold the number exactly")

// toDecimal128 converts a canonical decimal, if its digits and scale fit.
func toDecimal128(text []byte) (d decimal128, ok bool) {
	text, negative := bytes.CutPrefix(text, []byte{'-'})
	digits, scale := 0, 0
	for i, c := range text {
		if c == '.' && scale == 0 {
			scale = len(text) - i - 1
			continue
		}
		if digits > 0 || c != '0' {
			digits++
		}
		if c < '0' || c > '9' || digits > decimalDigits {
			return specialDecimal128(text, negative)
		}
		high, low := bits.Mul64(d.low, 10)
		low, carry := bits.Add64(low, uint64(c-'0'), 0)
		d = decimal128{d.high*10 + high + carry, low}
	}
	if d.high |= uint64(exponentBias-scale) << exponentShift; negative {
		d.high |= decimalSign
	}
	return d, len(text) > 0 && scale <= exponentBias
}

func specialDecimal128(text []byte, negative bool) (decimal128, bool) {
	switch {
	case string(text) == "Infinity" && negative:
		return decimal128{high: decimalInfinity | decimalSign}, true
	case string(text) == "Infinity":
		return decimal128{high: decimalInfinity}, true
	}
	return decimal128{high: decimalNaN}, string(text) == "NaN"
}

func (d decimal128) append(dst []byte) []byte {
	return little.AppendUint64(little.AppendUint64(dst, d.low), d.high)
}

// appendText appends the canonical decimal.
func (d decimal128) appendText(dst []byte, scale *int) ([]byte, error) {
	negative := d.high&decimalSign != 0
	switch {
	case d.high&decimalNaN == decimalNaN:
		return append(dst, "NaN"...), nil
	case d.high&decimalNaN == decimalInfinity && negative:
		return append(dst, "-Infinity"...), nil
	case d.high&decimalNaN == decimalInfinity:
		return append(dst, "Infinity"...), nil
	}
	var space [40]byte
	digits, low := space[:0], d.low
	if high := d.high & (1<<exponentShift - 1); high == 0 {
		digits = strconv.AppendUint(digits, low, 10)
	} else {
		high, low = bits.Div64(high, low, 1e18)
		// The added 1e18 keeps the leading zeros of low, and its 1 is dropped.
		var lowSpace [20]byte
		digits = append(strconv.AppendUint(digits, high, 10), strconv.AppendUint(lowSpace[:0], low+1e18, 10)[1:]...)
	}
	if d.high&decimalSpecial == decimalSpecial || len(digits) > decimalDigits {
		return nil, errors.New("the Decimal128 has more than 34 digits")
	}
	exponent := int(d.high&^decimalSign>>exponentShift) - exponentBias
	return record.AppendScaledDigits(dst, negative, digits, exponent, scale)
}

// appendNumber appends the exact value of a BSON number as a canonical decimal.
func appendNumber(dst []byte, v bson.RawValue, scale *int) ([]byte, error) {
	var space [32]byte
	text := space[:0]
	switch v.Type {
	case bson.TypeDecimal128:
		return decimal128{high: little.Uint64(v.Value[8:]), low: little.Uint64(v.Value)}.appendText(dst, scale)
	case bson.TypeInt32:
		text = strconv.AppendInt(text, int64(int32(little.Uint32(v.Value))), 10)
	case bson.TypeInt64:
		text = strconv.AppendInt(text, int64Of(v), 10)
	case bson.TypeDouble:
		text = exactText(math.Float64frombits(little.Uint64(v.Value)))
	default:
		return nil, wrongType(v, "a number")
	}
	return record.AppendDecimal(dst, text, scale)
}

// exactText returns every digit of f.
func exactText(f float64) []byte {
	exact := new(big.Rat).SetFloat64(f)
	if exact == nil {
		return record.Float64.AppendText(nil, record.FloatValue(f))
	}
	places, _ := exact.FloatPrec()
	return []byte(exact.FloatString(places))
}

// readDecimal takes a string only for a number that is too long for a Decimal128 with all its zeros.
func readDecimal(dst []byte, v bson.RawValue, scale *int) ([]byte, error) {
	if v.Type != bson.TypeString {
		return appendNumber(dst, v, scale)
	}
	start := len(dst)
	dst, err := record.AppendDecimal(dst, stringOf(v), scale)
	if err != nil {
		return nil, err
	}
	if _, fits := toDecimal128(dst[start:]); fits {
		return nil, wrongType(v, "a number, unless Decimal128 cannot hold it")
	}
	return dst, nil
}

func readInteger(v bson.RawValue) (int64, error) {
	switch v.Type {
	case bson.TypeInt64:
		return int64Of(v), nil
	case bson.TypeInt32:
		return int64(int32(little.Uint32(v.Value))), nil
	}
	text, err := appendNumber(nil, v, nil)
	if err != nil {
		return 0, err
	}
	integer := record.Column{Type: record.Int64}
	b, err := integer.AppendParsed(nil, text)
	return record.ValueOf(b).Int(), err
}

func readFloatBits(typ record.Type, v bson.RawValue) (int64, error) {
	var f float64
	if v.Type == bson.TypeDouble {
		f = math.Float64frombits(little.Uint64(v.Value))
	} else {
		text, err := appendNumber(nil, v, nil)
		if err != nil {
			return 0, err
		}
		f, _ = strconv.ParseFloat(string(text), 64) // an overflow fails the comparison below
		if !bytes.Equal(exactText(f), trimFraction(text)) {
			return 0, errInexact
		}
	}
	if !typ.HoldsFloat(f) {
		return 0, errInexact
	}
	return int64(record.FloatBits(f)), nil
}

// trimFraction drops the zeros that end a decimal's fraction.
func trimFraction(text []byte) []byte {
	if bytes.IndexByte(text, '.') < 0 {
		return text
	}
	return bytes.TrimSuffix(bytes.TrimRight(text, "0"), []byte("."))
}
