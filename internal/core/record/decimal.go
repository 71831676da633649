package record

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
)

// The most digits in a Decimal, which are PostgreSQL's limits.
const (
	MaxIntegerDigits  = 131072
	MaxFractionDigits = 16383
)

var (
	errNotDecimal   = errors.New("the text is not a decimal number")
	errDecimalRange = fmt.Errorf("the number has more than %d digits before its point or %d after", MaxIntegerDigits, MaxFractionDigits)
)

// AppendDecimal appends the canonical bytes of a number that may have a sign,
// leading zeros and an exponent. The scale is as for Column.Scale.
func AppendDecimal(dst, text []byte, scale *int) ([]byte, error) {
	switch string(text) {
	case "NaN", "Infinity", "-Infinity":
		return append(dst, text...), nil
	}
	exponent := int64(0)
	if e := bytes.IndexAny(text, "eE"); e >= 0 {
		var err error
		if exponent, err = strconv.ParseInt(string(text[e+1:]), 10, 30); errors.Is(err, strconv.ErrRange) {
			return nil, errDecimalRange
		} else if err != nil {
			return nil, errNotDecimal
		}
		text = text[:e]
	}
	negative := len(text) > 0 && text[0] == '-'
	if negative || len(text) > 0 && text[0] == '+' {
		text = text[1:]
	}
	whole, fraction, _ := bytes.Cut(text, []byte{'.'})
	var space [48]byte
	digits := append(append(space[:0], whole...), fraction...)
	if len(digits) == 0 || leadingDigits(digits) < len(digits) {
		return nil, errNotDecimal
	}
	return AppendScaledDigits(dst, negative, digits, int(exponent)-len(fraction), scale)
}

func leadingDigits(text []byte) int {
	for i, c := range text {
		if c < '0' || c > '9' {
			return i
		}
	}
	return len(text)
}

// AppendScaledDigits is AppendDecimal for the number digits × 10^exponent.
func AppendScaledDigits(dst []byte, negative bool, digits []byte, exponent int, scale *int) ([]byte, error) {
	digits = bytes.TrimLeft(digits, "0")
	places := max(-exponent, 0)
	if scale != nil {
		places = max(*scale, 0)
		for exponent < -places && len(digits) > 0 {
			if digits[len(digits)-1] != '0' {
				return nil, fmt.Errorf("the number has more than %d fraction digits", places)
			}
			digits, exponent = digits[:len(digits)-1], exponent+1
		}
	}
	if len(digits) == 0 {
		negative, exponent = false, -places
	}
	whole := len(digits) + exponent
	if whole > MaxIntegerDigits || places > MaxFractionDigits {
		return nil, errDecimalRange
	}
	if negative {
		dst = append(dst, '-')
	}
	split := min(max(whole, 0), len(digits))
	if dst = appendZeros(append(dst, digits[:split]...), exponent); whole <= 0 {
		dst = append(dst, '0')
	}
	if places > 0 {
		dst = append(appendZeros(append(dst, '.'), -whole), digits[split:]...)
		dst = appendZeros(dst, places+min(exponent, 0))
	}
	return dst, nil
}

func appendZeros(dst []byte, n int) []byte {
	for range n {
		dst = append(dst, '0')
	}
	return dst
}

// SameNumbers reports whether two values have the same decimals, but for the zeros that end their fractions.
func (c *Column) SameNumbers(a, b Value) bool {
	trimmed := func(v Value) (row Row) {
		_ = c.eachScalar(v, func(c *Column, v Value) error {
			if c.Type == Decimal && bytes.ContainsRune(v.Bytes, '.') {
				v.Bytes = bytes.TrimSuffix(bytes.TrimRight(v.Bytes, "0"), []byte("."))
			}
			row = row.Append(v)
			return nil
		})
		return row
	}
	return bytes.Equal(trimmed(a), trimmed(b))
}
