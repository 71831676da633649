package mapping

import (
	"bytes"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// This file decides which decimals are stored as strings: those that no Decimal128 gives back.
//
// A column without record.Column.DropsZeros may also have strings that are too long only by their last zeros. Those always
// read. They are still written where a key or a unique rule compares the field for equality. MongoDB takes
// a string and a number for two values, so the validator allows one spelling there, and keeps to it after finish.

// Decimal returns a canonical decimal as a document holds it. Scaled says that its column has a scale, and padded is as in Place.
func Decimal(text []byte, scaled, padded bool) bson.RawValue {
	value, typ := appendDecimal(nil, text, scaled, padded)
	return bson.RawValue{Type: typ, Value: value}
}

func appendDecimal(dst, text []byte, scaled, padded bool) ([]byte, bson.Type) {
	d, ok := toDecimal128(text)
	// With no scale, the zeros that end a fraction are a part of the value.
	if !ok && !padded && (scaled || !bytes.ContainsRune(text, '.')) {
		d, ok = withFewerZeros(text)
	}
	if !ok {
		return appendString(dst, text), bson.TypeString
	}
	return d.append(dst), bson.TypeDecimal128
}

// withFewerZeros converts a finite canonical decimal that is too long as it stands. It drops as few of its last zeros as it must.
func withFewerZeros(text []byte) (_ decimal128, ok bool) {
	text, negative := bytes.CutPrefix(text, []byte{'-'})
	whole, fraction, _ := bytes.Cut(text, []byte{'.'})
	var space [80]byte
	digits := bytes.TrimLeft(append(append(space[:0], whole...), fraction...), "0")
	dropped := max(len(digits)-decimalDigits, len(fraction)-exponentBias, 0)
	kept, exponent := max(len(digits)-dropped, 0), dropped-len(fraction)
	if len(text) == 0 || exponent > highestExponent || len(bytes.TrimRight(digits, "0")) > kept {
		return decimal128{}, false
	}
	d, ok := toDecimal128(digits[:kept])
	if d.high = d.high&(1<<exponentShift-1) | uint64(exponentBias+exponent)<<exponentShift; negative {
		d.high |= decimalSign
	}
	return d, ok || kept == 0
}

// hasLongDecimals reports whether a column, or each of its elements, may be a decimal that is stored as a string.
func hasLongDecimals(c record.Column, inKey bool) bool {
	if formOf(&c, inKey) == formArray {
		c = c.ElementColumn()
	}
	return !c.Excluded && (&column{Column: c, form: formOf(&c, inKey)}).isLong()
}

// mayHavePaddedStrings reports whether a table was copied when a decimal's last zeros counted as digits.
func mayHavePaddedStrings(t *record.Table) bool {
	for i, c := range t.Columns {
		if !c.DropsZeros && hasLongDecimals(c, slices.Contains(t.Key, i)) {
			return true
		}
	}
	return false
}

func setDropsZeros(t *record.Table, drops bool) {
	for i, c := range t.Columns {
		t.Columns[i].DropsZeros = drops && hasLongDecimals(c, slices.Contains(t.Key, i))
	}
}

// ForNewCopy returns a mapped table as it is defined once the target has none of its documents.
func ForNewCopy(planned *record.Table) *record.Table {
	t := new(*planned)
	t.Columns = slices.Clone(t.Columns)
	setDropsZeros(t, true)
	for i, c := range t.Columns {
		if c.Embeds != nil {
			t.Columns[i].Embeds = new(*c.Embeds)
			t.Columns[i].Embeds.Table = ForNewCopy(c.Embeds.Table)
		}
	}
	return t
}

// Padded reports whether a column's decimals are written as strings even where only their last zeros are too many.
func Padded(t *record.Table, column int) bool {
	c, inKey := &t.Columns[column], slices.Contains(t.Key, column)
	if c.DropsZeros || c.Type != record.Decimal || !hasLongDecimals(*c, inKey) {
		return false
	}
	return inKey || slices.Contains(t.ShardKey, column) || slices.ContainsFunc(t.Indexes, func(index record.Index) bool {
		u := useOf(index, column)
		return index.Unique && (u.keyed || u.listed)
	})
}

// LosesZeros reports whether a column's successor would read some stored number with fewer last zeros than its row has.
func LosesZeros(was, now record.Column) bool {
	return was.Scale != nil && *was.Scale > 0 && now.Scale == nil && hasLongDecimals(was, false)
}
