package mapping

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
)

// This file has the patterns, in MongoDB's dialect, of the strings that stand for a value which a column stores as it is.

// fittingPattern matches such a string of a column that is mapped as one. It is empty if no pattern can tell.
func (col *column) fittingPattern() string {
	const infinity = `|-?(?i:infinity)`
	switch col.Type {
	case record.Int64:
		return fmt.Sprintf(`(\+?0*(%s)|-0*(%s))(\.0*)?|%s`, upTo(math.MaxInt64), upTo(-math.MinInt64), scientific(18, 0))
	case record.Decimal:
		if _, _, bounded := col.Digits(); bounded {
			return col.decimalPattern() + `|NaN`
		}
		return col.decimalPattern() + `|NaN|-?Infinity`
	case record.UUID:
		return `(?i:[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})`
	case record.Date:
		return dayPattern(5874897) + infinity
	case record.LocalTimestamp:
		return dayPattern(294276) + col.clockPattern() + infinity
	case record.Timestamp: // An offset could take a time in the first or the last year out of range.
		return `(?=\d|.*[Zz]\z)` + dayPattern(294276) + col.clockPattern() + `([Zz]|[+-]([01]\d|2[0-3]):[0-5]\d)` + infinity
	}
	return ""
}

// upTo matches the digits of the numbers from 0 to most, which has two or more.
func upTo(most uint64) string {
	digits := strconv.FormatUint(most, 10)
	forms := []string{digits, fmt.Sprintf(`\d{1,%d}`, len(digits)-1)}
	for i, digit := range digits {
		if digit > '0' {
			forms = append(forms, fmt.Sprintf(`%s[0-%c]\d{%d}`, digits[:i], digit-1, len(digits)-i-1))
		}
	}
	return strings.Join(forms, "|")
}

// dayPattern matches the days of the calendar from PostgreSQL's first, -4713-11-24, to the end of a year.
func dayPattern(lastYear uint64) string {
	const (
		fourfold = `(0[48]|[2468][048]|[13579][26])`
		leap     = `(?=[+-]?\d*(` + fourfold + `|(00|` + fourfold + `)00)-|(?!.\d+-02-29))`
		tooEarly = `(?!-0*4713-(0|10|11-([01]|2[0-3])))`
		day      = `(0[1-9]|1[0-2])-(0[1-9]|[12]\d)|(0[13-9]|1[0-2])-30|(0[13578]|1[02])-31`
	)
	return fmt.Sprintf(`%s%s(?=.?\d{4})(\d{4}|\+0*(%s)|-0*(%s))-(%s)`, leap, tooEarly, upTo(lastYear), upTo(4713), day)
}

func (col *column) clockPattern() string {
	places := 6
	for tick := col.Tick(); tick > 1; tick /= 10 {
		places--
	}
	return fmt.Sprintf(`[Tt]([01]\d|2[0-3])(:[0-5]\d){2}(\.(?=\d)\d{0,%d}0*)?`, places)
}

// decimalPattern matches a finite number that a Decimal column holds.
func (col *column) decimalPattern() string {
	precision, scale, bounded := col.Digits()
	switch {
	case bounded:
		return col.plainPattern() + `|` + scientific(precision-scale, scale)
	case col.Scale != nil:
		return col.plainPattern() + `|` + scientific(record.MaxIntegerDigits, *col.Scale)
	}
	return col.plainPattern() + `|[+-]?(?=\.?\d)\d{0,999}+(\.\d{0,999})?[eE][+-]?\d{1,4}`
}

// plainPattern matches those that have no exponent.
func (col *column) plainPattern() string {
	whole, fraction := fmt.Sprintf(`(\d{0,%d}+){4}`, record.MaxIntegerDigits/4), fmt.Sprintf(`\d{0,%d}+`, record.MaxFractionDigits) // a pattern cannot count far
	if col.Scale != nil {
		fraction = fmt.Sprintf(`\d{0,%d}+0*+`, max(*col.Scale, 0))
	}
	switch precision, scale, bounded := col.Digits(); {
	case !bounded:
	case scale < 0:
		whole = fmt.Sprintf(`(\d{1,%d}0{%d})?`, precision, -scale)
	case scale > precision:
		whole, fraction = "", fmt.Sprintf(`(0{%d}\d{0,%d}+)?0*+`, scale-precision, precision)
	default:
		whole = fmt.Sprintf(`\d{0,%d}+`, precision-scale)
	}
	return `[+-]?(?=\.?\d)0*+` + whole + `(\.` + fraction + `)?`
}

// scientific matches numbers of so many digits before and after the point, as Java and Python print them: with one digit before the point, and an exponent.
// Each exponent needs a form of its own, so those that no money has are left out.
func scientific(whole, scale int) string {
	const farthest = 40
	forms := []string{`0(\.0*)?[eE][+-]?\d{1,4}`}
	for exponent := max(-scale, -farthest); exponent < min(whole, farthest); exponent++ {
		sign := map[bool]string{true: `-`, false: `\+?`}[exponent < 0]
		forms = append(forms, fmt.Sprintf(`\d(?:\.\d{0,%d}0*)?[eE]%s0*%d`, scale+exponent, sign, max(exponent, -exponent)))
	}
	return `[+-]?(` + strings.Join(forms, "|") + `)`
}

// longPattern matches a number that the column holds, and that its documents may have as a string.
func (col *column) longPattern() string {
	switch {
	case col.DropsZeros && col.Scale == nil:
		return `(` + longWithoutZeros + `|` + longFraction + `)(` + col.decimalPattern() + `)`
	case col.DropsZeros:
		return longWithoutZeros + col.plainPattern()
	case col.Scale == nil:
		return `(?=\+?` + longDecimal + `|[+-]?[1-9][\d.]*+[eE]\+?(3[4-9]|[4-9]\d|[1-9]\d\d))(` + col.decimalPattern() + `)`
	case *col.Scale > exponentBias:
		return col.plainPattern()
	case *col.Scale > decimalDigits:
		return fmt.Sprintf(`(?=[+-]?0*+(\.0{0,%d})?[1-9])`, *col.Scale-decimalDigits-1) + col.plainPattern()
	}
	return fmt.Sprintf(`(?=[+-]?0*+\d{%d})`, decimalDigits+1-*col.Scale) + col.plainPattern()
}
