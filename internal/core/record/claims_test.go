package record

import (
	"bytes"
	"slices"
	"testing"
)

func TestRowsShareAClaimIfTheyCollide(t *testing.T) {
	row := func(text string, amount string) Row {
		if amount == "" {
			return NewRow(TextValue(text), Value{})
		}
		return NewRow(TextValue(text), TextValue(amount))
	}
	where := func(column int, operator Operator, constants ...string) Index {
		test := Test{Column: column, Operator: operator}
		for _, constant := range constants {
			test.Values = append(test.Values, []byte(constant))
		}
		return Index{Where: Condition{{test}}}
	}
	loose := func(ix Index, numeric bool) Index {
		ix.Collation = &Collation{Strength: 1, IgnorePunctuation: true, Numeric: numeric}
		return ix
	}
	text, amount := Index{Columns: []int{0}}, Index{Columns: []int{1}}
	for name, c := range map[string]struct {
		index Index
		a, b  Row
		want  bool
	}{
		"equal":               {text, row("a", "1"), row("a", "2"), true},
		"another case":        {text, row("a", "1"), row("A", "1"), false},
		"another scale":       {amount, row("a", "1.0"), row("b", "1.00"), true},
		"nulls":               {amount, row("a", ""), row("a", ""), false},
		"nulls that are one":  {Index{Columns: []int{1}, NullsEqual: true}, row("a", ""), row("b", ""), true},
		"collated":            {loose(text, false), row("Jo-é", "1"), row("joe", "1"), true},
		"collated and other":  {loose(text, false), row("joe", "1"), row("jon", "1"), false},
		"numeric":             {loose(text, true), row("a01", "1"), row("a1", "1"), true},
		"both in":             {where(0, In, "a", "b"), row("a", "1"), row("b", "1"), true},
		"one in":              {where(0, In, "a"), row("a", "1"), row("b", "1"), false},
		"in under collation":  {loose(where(0, In, "a"), false), row("a", "1"), row("A", "1"), true},
		"neither in":          {where(0, NotIn, "a"), row("b", "1"), row("c", "1"), true},
		"a null is not other": {where(1, NotIn), row("a", "1"), row("a", ""), false},
		"both null":           {where(1, IsNull), row("a", ""), row("b", ""), true},
		"one null":            {where(1, IsNull), row("a", ""), row("b", "1"), false},
		"both below":          {where(1, Below, "-1"), row("a", "-10"), row("a", "-Infinity"), true},
		"one below":           {where(1, Below, "10"), row("a", "9"), row("a", "10.0"), false},
		"both at most":        {where(1, AtMost, "10"), row("a", "9"), row("a", "10.0"), true},
		"one above":           {where(1, Above, "9"), row("a", "9"), row("a", "10"), false},
		"both at least":       {where(1, AtLeast, "9"), row("a", "9"), row("a", "NaN"), true},
	} {
		c.index.Unique = true
		table := &Table{Columns: []Column{{Type: Text}, {Type: Decimal}}, Indexes: []Index{{Columns: []int{0}}, c.index}}
		a, b := table.Claims(c.a), table.Claims(c.b)
		if got := len(a) > 0 && slices.EqualFunc(a, b, bytes.Equal); got != c.want {
			t.Errorf("%s: the claims are %q and %q", name, a, b)
		}
	}
}
