package record

import (
	"bytes"
	"cmp"
	"math/big"
	"slices"
	"unicode"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

// Claims returns a name for the place that a whole row takes in each unique index of its table.
// Two rows that collide share one. Under a collation a few others do too.
func (t *Table) Claims(row Row) (names [][]byte) {
	values := row.Values(nil, len(t.Columns))
	for _, ix := range t.Indexes {
		if !ix.Unique || !t.Covers(ix, values) {
			continue
		}
		name := append([]byte(ix.Name), 0)
		for _, column := range ix.Columns {
			if v := values[column]; v.State == Present {
				name = appendKeyPart(name, t.Columns[column].Type, ix.Collation.loosely(t.Columns[column].Type, v))
			}
		}
		names = append(names, name)
	}
	return names
}

// HasClaims reports whether a target keeps any of the table's rules by claims.
func (t *Table) HasClaims() bool {
	return t.Claimed && slices.ContainsFunc(t.Indexes, func(ix Index) bool { return ix.Claim != "" })
}

// HasIndexedRule reports whether a target keeps any of the table's rules by a unique index.
func (t *Table) HasIndexedRule() bool {
	return slices.ContainsFunc(t.Indexes, func(ix Index) bool { return ix.Unique && ix.Claim == "" })
}

// Covers reports whether a row with these values has a place in a unique index. Under a collation it says so of a few others too.
func (t *Table) Covers(ix Index, values []Value) bool {
	if !ix.NullsEqual && slices.ContainsFunc(ix.Columns, func(column int) bool { return values[column].State != Present }) {
		return false
	}
	fails := func(test Test) bool {
		return !test.mayPass(t.Columns[test.Column].Type, values[test.Column], ix.Collation)
	}
	return ix.Where == nil || slices.ContainsFunc(ix.Where, func(tests []Test) bool { return !slices.ContainsFunc(tests, fails) })
}

func (test Test) mayPass(typ Type, v Value, collation *Collation) bool {
	if v.State != Present || test.Operator == IsNull {
		return v.State != Present && test.Operator == IsNull
	}
	under := func(collation *Collation) func([]byte) int {
		return func(constant []byte) int {
			return compare(typ, collation.loosely(typ, v), collation.loosely(typ, ValueOf(constant)))
		}
	}
	equalsAny := func(order func([]byte) int) bool {
		return slices.ContainsFunc(test.Values, func(constant []byte) bool { return order(constant) == 0 })
	}
	switch exactly := under(nil); test.Operator {
	case In:
		return equalsAny(under(collation))
	case NotIn:
		return !equalsAny(exactly)
	case Below:
		return exactly(test.Values[0]) < 0
	case AtMost:
		return exactly(test.Values[0]) <= 0
	case Above:
		return exactly(test.Values[0]) > 0
	default:
		return exactly(test.Values[0]) >= 0
	}
}

// compare orders two values of one type.
func compare(typ Type, a, b Value) int {
	if typ != Decimal {
		return bytes.Compare(appendKeyPart(nil, typ, a), appendKeyPart(nil, typ, b))
	}
	rank := func(v Value) int { return map[string]int{"-Infinity": -1, "Infinity": 1, "NaN": 2}[string(v.Bytes)] }
	x, finite := new(big.Rat).SetString(string(a.Bytes))
	if y, other := new(big.Rat).SetString(string(b.Bytes)); finite && other {
		return x.Cmp(y)
	}
	return cmp.Compare(rank(a), rank(b))
}

// loosely returns text as its letters and digits alone, if there is a collation.
func (c *Collation) loosely(typ Type, v Value) Value {
	if c == nil || typ != Text {
		return v
	}
	options := []collate.Option{collate.Loose}
	if c.Numeric {
		options = append(options, collate.Numeric)
	}
	return ValueOf(collate.New(language.MustParse("und-u-ka-shifted"), options...).Key(new(collate.Buffer), bytes.Map(collated, norm.NFKD.Bytes(v.Bytes))))
}

var collatedRunes = rangetable.Assigned(collate.UnicodeVersion)

// collated leaves out a character that is newer than the collator's tables, unless it has an older one as another case.
func collated(r rune) rune {
	for other := r; ; {
		if unicode.Is(collatedRunes, other) {
			return other
		} else if other = unicode.SimpleFold(other); other == r {
			return -1
		}
	}
}
