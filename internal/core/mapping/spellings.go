package mapping

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Spelling is a way to write a column's value that would get
// past a unique index, since that compares documents as they are written.
type Spelling struct {
	// Rule names the index, and Advice says how to write the value instead.
	Rule, Advice string
	// Found is a filter that matches a document with the spelling.
	Found bson.D
	// InRows says that some values have no other spelling, so that the source's own rows may have it.
	InRows bool
	// Unfit says that a document with it fits no row.
	Unfit bool
	// Receipt says that it is not the value that is wrong, but the receipt of its claim.
	Receipt bool
}

// Patterns of text, in MongoDB's dialect.
const (
	wholeDigits = `(0|[1-9]\d*)`
	// longDecimal looks ahead for the digits that no Decimal128 holds, and longWithoutZeros for those that none holds with fewer last zeros.
	longDecimal      = `(?=-?[0.]*[1-9](\.?\d){34}|.*\.\d{6177})`
	longWithoutZeros = `(?=[+-]?([0.]*+[1-9](\.?\d){33}[0.]*+[1-9]|\d*+\.\d{6176}0*+[1-9]|0*+[1-9]\d{6145}))`
	// longFraction is longDecimal for a number with a point and no exponent.
	longFraction = `(?=\+?` + longDecimal + `[+-]?\d*+\.\d++\z)`
	isoDay       = `(-?\d{4}|[+-][1-9]\d{4,})-\d\d-\d\d`
	isoTime      = isoDay + `T\d\d:\d\d:\d\d\.\d{6}`
	// newCapitals are the capital letters of Unicode 9 to 16. MongoDB's ICU has Unicode 8, and pairs them with no small letter.
	newCapitals = `[\x{1C89}\x{1C90}-\x{1CBF}\x{2C2F}\x{A7AE}\x{A7B8}\x{A7BA}\x{A7BC}\x{A7BE}\x{A7C0}\x{A7C2}\x{A7C4}-\x{A7C7}\x{A7C9}\x{A7CB}\x{A7CC}` +
		`\x{A7D0}\x{A7D6}\x{A7D8}\x{A7DA}\x{A7DC}\x{A7F5}\x{104B0}-\x{104D3}\x{10570}-\x{10595}\x{10D50}-\x{10D65}\x{16E40}-\x{16E5F}\x{1E900}-\x{1E921}]`
)

// lastMicrosDate is the last date whose microseconds since 1970 all fit an int64.
const lastMicrosDate = bson.DateTime(math.MaxInt64/1000 - 1)

// Spellings lists what has to be refused for the collection's unique indexes to mean what the source's do.
func (c *Codec) Spellings(shardKey ...int) (spellings []Spelling) {
	key := record.Index{Name: c.table.NameOfKey(), Columns: c.table.Key}
	if len(key.Columns) > 1 {
		spellings = append(spellings, c.disorderedID())
	}
	rules := slices.DeleteFunc(slices.Clone(c.table.Indexes), func(index record.Index) bool {
		return !index.Unique || !index.HoldsUnder(shardKey) || c.table.Loses(index.Name)
	})
	for _, index := range append(rules, key) {
		for i := range c.columns {
			for _, s := range c.columns[i].spellings(useOf(index, i)) {
				if s.Rule = index.Name; !slices.ContainsFunc(spellings, func(other Spelling) bool { return other.Advice == s.Advice }) {
					spellings = append(spellings, s)
				}
			}
		}
	}
	for _, claim := range c.claims {
		spellings = append(spellings, claim.Unreceipted()...)
	}
	return append(spellings, c.elementRules()...)
}

// disorderedID finds an _id whose fields are in another order, which MongoDB takes for another _id.
func (c *Codec) disorderedID() Spelling {
	var ordered bson.D
	var names []string
	for _, f := range c.id.children {
		if ordered = append(ordered, bson.E{Key: f.name, Value: "$" + f.path}); f.role == holdsValue {
			names = append(names, f.name)
		}
	}
	return Spelling{
		Rule: c.table.NameOfKey(), Advice: fmt.Sprintf("write the fields of _id in the order %q", names),
		Found: expr(op("$ne", "$"+idField, ordered)), Unfit: true,
	}
}

// use is what a rule does with a column.
type use struct {
	// keyed says that it tells rows apart, and keyedIfNull that its nulls collide too.
	keyed, keyedIfNull bool
	// listed says that the condition compares it with constants for equality, and ranged that the filter does so by order.
	listed, ranged bool
	caseless       bool
}

func useOf(index record.Index, column int) (u use) {
	u.keyed = slices.Contains(index.Columns, column)
	u.keyedIfNull = u.keyed && index.NullsEqual
	u.caseless = index.Collation != nil && index.Collation.Strength < 3 && !index.Collation.CaseLevel
	for _, test := range slices.Concat(index.Where...) {
		if test.Column == column && len(test.Values) > 0 {
			u.listed, u.ranged = u.listed || test.Operator == record.In, u.ranged || test.Operator != record.In
		}
	}
	return u
}

func (col *column) spellings(u use) []Spelling {
	if u.ranged = u.ranged && !col.ordersStrings; !u.keyed && !u.listed && !u.ranged {
		return nil
	}
	s := col.unjudged(u)
	if s.Found == nil {
		// The mapping takes only its own spelling of an _id.
		if s = col.misspelled(u); col.inKey {
			s.InRows, s.Unfit = false, true
		}
	}
	if s.Found == nil {
		return nil
	}
	s.Advice = fmt.Sprintf("write field %q %s", col.field.path, s.Advice)
	return []Spelling{s}
}

// unjudged finds the values that the index cannot compare, however they are written.
func (col *column) unjudged(u use) Spelling {
	switch path := col.field.path; {
	case col.form == formDecimal && u.ranged && col.outgrowsDecimal128():
		return Spelling{InRows: true, Found: where(path, "$type", "string"), Advice: "with at most 34 digits"}
	case col.Type == record.Text && u.caseless:
		return Spelling{InRows: true, Found: where(path, "$regex", newCapitals), Advice: "with no capital letter that is newer than Unicode 8"}
	}
	return Spelling{}
}

// hasSubtype is an operator of filters for which there is no expression.
const hasSubtype = "$_internalSchemaBinDataSubType"

// misspelled finds the values that are not as the mapping writes them.
func (col *column) misspelled(u use) Spelling {
	switch path := col.field.path; {
	case col.micros != nil:
		return Spelling{Found: col.hasStaleCompanion(u), Advice: fmt.Sprintf("as a date, and unset %q whenever you set it", col.micros.path)}
	case col.form == formTimestamp:
		return Spelling{Found: expr(byType{"object": isOtherPair("$" + path)}.of("$" + path)), Advice: "as a date, or with microseconds as {date, micros} in that order"}
	case col.form == formMicros:
		hasNumber := func(date string) any {
			return byType{"date": op("$or", op("$lte", millisOf(date), int64(lastMicrosDate)), isInfinite(millisOf(date)))}.of(date)
		}
		found := op("$or", hasNumber("$"+path), hasNumber("$"+path+"."+dateName), byType{"object": isOtherPair("$" + path)}.of("$"+path))
		return Spelling{Found: expr(found), Advice: "as a number of microseconds"}
	case col.form == formDate:
		s := col.unfit()
		s.Unfit = true
		return s
	case col.form == formBinary: // Binary values are ordered by length first, and no documented operator reads a subtype before MongoDB 8.3.
		generic := where(path, hasSubtype, int(bson.TypeBinaryGeneric))
		return Spelling{Unfit: true, Found: append(where(path, "$type", "binData"), op("$nor", generic)...), Advice: "as binary of subtype 0"}
	case col.form == formUUID:
		bound := func(fill byte) bson.Binary {
			return bson.Binary{Subtype: bson.TypeBinaryUUID, Data: bytes.Repeat([]byte{fill}, 16)}
		}
		return Spelling{Unfit: true, Found: op("$or", where(path, "$lt", bound(0x00)), where(path, "$gt", bound(0xFF))), Advice: "as binary of subtype 4"}
	case col.form == formText && col.Width > 0:
		filled := fmt.Sprintf(`(?s)(.{1000}){%d}.{%d}`, col.Width/1000, col.Width%1000) // a pattern cannot count far
		if !u.keyed {                                                                   // the filter also has each constant without its blanks
			filled += `|(.*[^ ])?`
		}
		return Spelling{Found: otherString(path, filled), Advice: fmt.Sprintf("with the blanks that fill it up to %d characters", col.Width)}
	case col.printedPattern() != "":
		return Spelling{Unfit: true, Found: otherString(path, col.printedPattern()), Advice: "as PostgreSQL prints it"}
	case col.form == formDecimal && col.outgrowsDecimal128() && col.Scale == nil:
		return Spelling{
			InRows: true, Found: col.hasOtherDigits(0, `-?`+wholeDigits+`(\.\d*[1-9])?`),
			Advice: "as a Decimal128 if it has up to 34 digits, and otherwise as a string whose fraction does not end in 0",
		}
	case col.padded:
		return Spelling{
			Found:  col.hasOtherDigits(*col.Scale, col.textPattern()),
			Advice: "as a Decimal128 if it has up to 34 digits at the column's scale, and otherwise as a string at that scale",
		}
	case col.isLong():
		return Spelling{
			Found:  col.hasOtherDigits(*col.Scale, col.textPattern()),
			Advice: "as a Decimal128 if it has up to 34 digits without its last zeros, and otherwise as a string at the column's scale",
		}
	case col.form == formString && col.textPattern() != "":
		return Spelling{Found: otherString(path, col.textPattern()), Advice: "as the gateway prints it"}
	}
	return Spelling{}
}

// isOtherPair holds if a document with a date and its microseconds has none, or has them first.
func isOtherPair(v string) bson.D {
	date, micros := v+"."+dateName, v+"."+microsName
	return op("$or", op("$eq", micros, 0), op("$ne", v, bson.D{{Key: dateName, Value: date}, {Key: microsName, Value: micros}}))
}

func (col *column) outgrowsDecimal128() bool {
	precision, scale, ok := col.Digits()
	return !ok || precision-min(scale, 0) > decimalDigits
}

// printedPattern matches a literal as PostgreSQL prints it. It is empty if that is not known.
func (col *column) printedPattern() string {
	form, _ := col.PrintedAs()
	if form.Unlike == "" {
		return form.Like
	}
	return `(?!.*(` + form.Unlike + `))(` + form.Like + `)`
}

// textPattern matches the one text that each value is written as. It is empty if no other text can be read.
func (col *column) textPattern() string {
	const infinity = `|-?Infinity`
	switch {
	case col.Type == record.Int64:
		return `0|-?[1-9]\d*`
	case col.Type == record.UUID:
		return `[0-9a-f-]{36}`
	case col.Type == record.Date:
		return isoDay + infinity
	case col.Type == record.LocalTimestamp:
		return isoTime + infinity
	case col.Type == record.Timestamp:
		return isoTime + "Z" + infinity
	case col.Type == record.Decimal && col.Scale == nil && col.inKey:
		return `(-(?=.*[1-9]))?` + wholeDigits + `(\.\d*[1-9])?|NaN` + infinity
	case col.Type != record.Decimal || col.Scale == nil:
		return ""
	case *col.Scale > 0:
		return fmt.Sprintf(`(-(?=.*[1-9]))?%s\.\d{%d}|NaN`, wholeDigits, *col.Scale)
	}
	return `0|-?[1-9]\d*|NaN`
}

// hasStaleCompanion also finds the form that has no companion, and one that adds nothing to its date.
func (col *column) hasStaleCompanion(u use) bson.D {
	date, companion := "$"+col.field.path, "$"+col.micros.path
	start := op("$multiply", millisOf(date), 1000)
	counts := op("$or", op("$gt", millisOf(date), int64(lastMicrosDate)), op("$and", op("$gt", companion, start), op("$lte", companion, op("$add", start, 999))))
	stale := ifType(date, "date", op("$not", counts), u.keyedIfNull)
	return op("$or", where(col.field.path, "$type", "object"), append(where(col.micros.path, "$type", "number"), stale...))
}

// hasOtherDigits finds a string that is not as the mapping writes it, and a number that it would write as a string.
func (col *column) hasOtherDigits(scale int, pattern string) bson.D {
	path := col.field.path
	// A double with 16 digits before the point and 18 after it has no more than a Decimal128.
	const doubleWhole, doubleStep = 16, 1.0 / (1 << 18)
	reaches := func(exponent int) bson.D {
		return op("$or", append(where(path, "$gte", powerOfTen(exponent, "")), op("$nor", where(path, "$eq", math.Inf(1)))...),
			append(where(path, "$lte", powerOfTen(exponent, "-")), op("$nor", where(path, "$eq", math.Inf(-1)))...))
	}
	if !col.padded { // every Decimal128 is then written as one
		return op("$or", otherString(path, longWithoutZeros+"("+pattern+")"), ifType("$"+path, "double", isLongDouble("$"+path), false))
	}
	other := op("$or", otherString(path, longDecimal+"("+pattern+")"), reaches(decimalDigits-scale))
	fine := ifType("$"+path, "double", hasRemainder("$"+path, doubleStep), false)
	if col.inKey && col.Scale != nil { // the tests of doubles would refuse some that are keys
		return other
	} else if col.inKey {
		return op("$or", other, fine)
	}
	return op("$or", other, append(where(path, "$type", "double"), reaches(doubleWhole)...), fine)
}

// isLongDouble holds for a finite double of over 34 digits. One has n decimal places just if it has n binary ones.
func isLongDouble(v string) bson.D {
	lastPlace := op("$pow", 2.0, op("$subtract", op("$floor", op("$log10", "$$a")), decimalDigits-1))
	long := op("$or", op("$gte", "$$a", powerOfTen(decimalDigits, "")), hasRemainder("$$a", lastPlace))
	return let(op("$cond", op("$and", op("$gt", "$$a", 0), op("$lt", "$$a", math.Inf(1))), long, false), op("$abs", v))
}

func op(operator string, operands ...any) bson.D {
	return bson.D{{Key: operator, Value: bson.A(operands)}}
}

func where(path, operator string, operand any) bson.D {
	return bson.D{{Key: path, Value: bson.D{{Key: operator, Value: operand}}}}
}

// ifType is a filter that keeps an expression from the values on which it would fail.
func ifType(v, typ string, test bson.D, otherwise bool) bson.D {
	return expr(op("$cond", op("$eq", op("$type", v), typ), test, otherwise))
}

// otherString finds a string that a pattern does not match whole.
func otherString(path, pattern string) bson.D { return where(path, "$regex", `^(?!(`+pattern+`)\z)`) }
