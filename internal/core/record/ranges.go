package record

import (
	"cmp"
	"math/big"
	"strconv"
	"strings"
	"time"
)

const (
	wholeNumber = `(0|-?[1-9]\d*)`
	printedDay  = `(\d{4}|[1-9]\d{4,6})-(0[1-9]|1[0-2])-(0[1-9]|[12]\d|3[01])`
	printedTime = printedDay + ` ([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d{0,5}[1-9])?`
)

// printedRanges has the forms of PostgreSQL's own ranges. It gives those of integers and dates one kind of bound at each end.
var printedRanges = map[string]Printed{
	"int4range": printedRange(`(\(|\[`+wholeNumber+`),`+wholeNumber+`?\)`, "[1,4)", integerBound(32)),
	"int8range": printedRange(`(\(|\[`+wholeNumber+`),`+wholeNumber+`?\)`, "[1,4)", integerBound(64)),
	"daterange": printedRange(`(\(|\[(`+printedDay+`|"`+printedDay+` BC")|[(\[]-?infinity),((`+printedDay+`|"`+printedDay+` BC")?\)|-?infinity[)\]])`,
		"[2027-01-01,2027-01-04)", timeBound(EndDay*secondsPerDay)),
	"tsrange":   printedRange(anyBounds(`"`+printedTime+`( BC)?"|-?infinity`), `["2027-01-01 09:30:00",)`, timeBound(EndMicro/1_000_000)),
	"tstzrange": printedRange(anyBounds(`"`+printedTime+`\+00( BC)?"|-?infinity`), `["2027-01-01 09:30:00+00",)`, timeBound(EndMicro/1_000_000)),
	"numrange":  printedRange(anyBounds(`-?(0|[1-9]\d*)(\.\d+)?|-?Infinity|NaN`), "[1.5,4]", decimalBound),
}

func anyBounds(bound string) string { return `(\(|[(\[](` + bound + `)),(\)|(` + bound + `)[)\]])` }

// unordered places the bounds that are no numbers: past all that are, and in PostgreSQL's order.
var unordered = map[string]int{"-infinity": -1, "-Infinity": -1, "infinity": 1, "Infinity": 1, "NaN": 2}

// printedRange takes the pattern of a range that is not empty, and what gives a finite bound's place, or nil if it has none.
func printedRange(pattern, example string, place func(bound string) *big.Rat) Printed {
	return Printed{Like: `empty|` + pattern, Example: example, Reworded: true, Holds: func(text string) bool {
		lower, upper, bounded := strings.Cut(text[1:len(text)-1], ",")
		if !bounded {
			return true
		}
		var places [2]*big.Rat
		for i, bound := range []string{lower, upper} {
			if places[i] = new(big.Rat); bound != "" && unordered[bound] == 0 {
				places[i] = place(bound)
			}
		}
		if places[0] == nil || places[1] == nil {
			return false
		}
		order := cmp.Or(unordered[lower]-unordered[upper], places[0].Cmp(places[1]))
		return lower == "" || upper == "" || order < 0 || order == 0 && text[0] == '[' && text[len(text)-1] == ']'
	}}
}

func integerBound(bits int) func(string) *big.Rat {
	return func(bound string) *big.Rat {
		n, err := strconv.ParseInt(bound, 10, bits)
		if err != nil {
			return nil
		}
		return big.NewRat(n, 1)
	}
}

func decimalBound(bound string) *big.Rat {
	if printed, err := AppendDecimal(nil, []byte(bound), nil); err != nil || string(printed) != bound {
		return nil
	}
	n, _ := new(big.Rat).SetString(bound)
	return n
}

// timeBound places a date or a time by its seconds since 2000, of which end is the first that is too many.
func timeBound(end int64) func(string) *big.Rat {
	return func(bound string) *big.Rat {
		text, early := strings.CutSuffix(strings.Trim(bound, `"`), " BC")
		text, fraction, _ := strings.Cut(strings.TrimSuffix(text, "+00"), ".")
		var parts [6]int
		for i, digits := range strings.FieldsFunc(text, func(r rune) bool { return r < '0' || r > '9' }) {
			parts[i], _ = strconv.Atoi(digits) // it has matched the pattern
		}
		year := parts[0]
		if early {
			year = 1 - year
		}
		at := time.Date(year, time.Month(parts[1]), parts[2], parts[3], parts[4], parts[5], 0, time.UTC)
		seconds := at.Unix() - EpochUnixMicro/1_000_000
		if parts[0] == 0 || at.Day() != parts[2] || seconds < FirstDay*secondsPerDay || seconds >= end {
			return nil
		}
		place, _ := new(big.Rat).SetString("0." + fraction + "0")
		return place.Add(place, big.NewRat(seconds, 1))
	}
}
