package mapping

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Unfit lists the values that fit no row and that Schema cannot describe. They have no Rule.
func (c *Codec) Unfit() []Spelling { return append(c.unfitValues(), c.unfitElements()...) }

func (c *Codec) unfitValues() []Spelling {
	unfit := []Spelling{{Unfit: true, Found: expr(c.root.repeatsAField()), Advice: "write each field once"}}
	add := func(f *field, found bson.D, advice string) {
		unfit = append(unfit, Spelling{Unfit: true, Found: found, Advice: fmt.Sprintf("write field %q %s", f.path, advice)})
	}
	for i := range c.columns {
		col := &c.columns[i]
		if col.copy != nil {
			unfit = append(unfit, col.strayCopy())
		}
		if col.Withheld {
			unfit = append(unfit, c.withheld(col))
		}
		if s := col.unfit(); s.Found != nil && !col.Excluded {
			add(col.field, s.Found, s.Advice)
		}
		for _, s := range col.nestedMisfits() {
			if !col.Excluded {
				add(col.field, s.Found, s.Advice)
			}
		}
		if col.micros != nil {
			companion := "$" + col.micros.path
			add(col.micros, expr(eachNumber(offTheTick(companion, col.Tick())).of(companion)), "as "+inTicks(col.Tick()))
		}
		if col.exact != nil {
			exact := "$" + col.exact.path
			add(col.exact, expr(eachNumber(op("$ne", exact, "$"+col.field.path)).of(exact)), "with the value that _id has, or unset it")
		}
	}
	return unfit
}

func (col *column) unfit() Spelling {
	field := "$" + col.field.path
	if col.form == formUUID || col.form == formBinary {
		return col.misspelled(use{})
	}
	if col.form == formArray {
		if tests, advice := col.element.misfits("$$this"); tests != nil {
			list := op("$cond", hasType(field, "object"), field+"."+record.ValuesName, field)
			return Spelling{Found: expr(anyElement(list, tests.of("$$this"))), Advice: "with each element " + advice}
		}
	} else if tests, advice := col.misfits(field); tests != nil {
		return Spelling{Found: expr(tests.of(field)), Advice: advice}
	}
	return Spelling{}
}

func expr(expression any) bson.D { return bson.D{{Key: "$expr", Value: expression}} }

// byType has an expression for each of some BSON types, or for "number". It may fail on a value of any other.
type byType map[string]any

func eachNumber(test any) byType { return byType{"number": test} }

// of is the expression for the type of v, and false if there is none.
func (tests byType) of(v string) any {
	var result any = false
	for _, typ := range slices.Sorted(maps.Keys(tests)) {
		is := op("$eq", op("$type", v), typ)
		if typ == "number" {
			is = op("$isNumber", v)
		}
		result = op("$cond", is, tests[typ], result)
	}
	return result
}

// anyElement holds if a test of $$this does for any element of nested lists. Those of the usual one dimension are not wrapped for each of the others.
func anyElement(list, test any) bson.D {
	among := func(list, test any) bson.D {
		return op("$anyElementTrue", bson.D{{Key: "$map", Value: bson.D{{Key: "input", Value: op("$cond", op("$isArray", list), list, bson.A{list})}, {Key: "in", Value: test}}}})
	}
	deeper := test
	for range record.MaxDimensions - 1 {
		deeper = among("$$this", deeper)
	}
	return among(list, op("$cond", op("$isArray", "$$this"), deeper, test))
}

// misfits returns the tests that hold if v, which has passed Schema, is no value of the column, and what to write instead.
// A double is judged by $mod, which is exact. The schema's multipleOf would first round it to 15 digits.
func (col *column) misfits(v string) (byType, string) {
	switch tick := col.Tick(); col.form {
	case formInt32, formInt64, formWholeDecimal:
		return byType{"double": hasRemainder(v, 1.0)}, "as a whole number"
	case formDecimal:
		return col.decimalMisfits(v), "as a Decimal128, unless a double has exactly the column's digits"
	case formDouble:
		return col.floatMisfits(v), fmt.Sprintf("as a number that type %s holds exactly", col.Type)
	case formDate:
		return byType{"date": unfitDate(v, dateOfDays(record.FirstDay), dateOfDays(record.EndDay), millisPerDay)}, "as a date at midnight UTC, from 4714 BC to the year 5874897"
	case formTimestamp, formMicros:
		unfit := func(date string) bson.D {
			return unfitDate(date, dateOf(record.FirstMicro), dateOf(record.EndMicro), tick/1000)
		}
		date, micros := v+"."+dateName, v+"."+microsName
		beyond := eachNumber(op("$or", offTheTick(micros, tick), op("$and", isInfinite(millisOf(date)), op("$ne", micros, 0))))
		tests := byType{"date": unfit(v), "object": byType{"date": op("$or", unfit(date), beyond.of(micros))}.of(date)}
		if col.form == formMicros {
			tests["number"] = op("$or", offTheTick(v, tick), op("$and", op("$lt", v, int64(record.FirstMicro+record.EpochUnixMicro)), op("$not", isInfinite(v))))
		}
		return tests, "as a time from 4714 BC to the year 294276, and " + inTicks(tick)
	case formText:
		if most, bounded := col.MaxBytes(); bounded {
			return byType{"string": op("$gt", op("$strLenBytes", v), most)}, fmt.Sprintf("with at most %d bytes", most)
		}
	}
	return nil, ""
}

func inTicks(tick int64) string {
	if tick == 1 {
		return "a whole number of microseconds"
	}
	return fmt.Sprintf("a whole multiple of %d microseconds", tick)
}

// hasRemainder is false for NaN and the infinities.
func hasRemainder(number, step any) bson.D { return op("$gt", op("$abs", op("$mod", number, step)), 0) }

// decimalMisfits finds a double with digits past the column's scale. One has n decimal places just if it has n binary ones.
func (col *column) decimalMisfits(v string) byType {
	// No double has more places, and none but zero is a multiple of a higher power of ten.
	const mostPlaces, mostZeros = 1074, 22
	switch _, scale, _ := col.Digits(); {
	case scale < -mostZeros:
		return byType{"double": op("$gt", op("$abs", v), 0)}
	case scale < 0:
		return byType{"double": hasRemainder(v, math.Pow10(-scale))}
	case col.Scale == nil || *col.Scale >= mostPlaces:
		return nil
	}
	return byType{"double": hasRemainder(v, math.Ldexp(1, -*col.Scale))}
}

// floatMisfits finds a finite number that is too large, too small, or has too many significant bits.
func (col *column) floatMisfits(v string) byType {
	// A Decimal128 holds these powers of two exactly. That leaves out a few doubles over 1e49, which are refused as decimals.
	const finest, coarsest = -48, 112
	fractionBits, largest, asDouble := 52, math.MaxFloat64, op("$multiply", v, 1.0)
	ifFinite := func(size, test any) bson.D {
		return op("$cond", op("$and", op("$gt", size, 0), op("$lt", size, math.Inf(1))), op("$or", op("$gt", size, largest), test), false)
	}
	tests := byType{"long": op("$ne", asDouble, v)}
	if col.Type == record.Float32 {
		fractionBits, largest = 23, math.MaxFloat32
		// Veltkamp's splitting gives the leading 24 bits by the arithmetic of doubles alone.
		scaled := op("$multiply", v, float64(1<<29+1))
		leading := op("$subtract", scaled, op("$subtract", scaled, asDouble))
		inexact := ifFinite(op("$abs", asDouble), op("$or", op("$ne", leading, v), hasRemainder(v, math.SmallestNonzeroFloat32)))
		tests = byType{"int": inexact, "long": inexact, "double": inexact}
	}
	two, _ := bson.ParseDecimal128("2")
	lastBit := op("$max", finest, op("$subtract", op("$floor", op("$log", op("$abs", v), 2)), fractionBits))
	tests["decimal"] = ifFinite(op("$abs", v), let(op("$or", op("$gt", "$$a", coarsest), hasRemainder(v, op("$pow", two, "$$a"))), lastBit))
	return tests
}

// millisOf gets a date's number by subtraction, because $toLong in a validator crashes MongoDB 8.3.
func millisOf(date string) bson.D { return op("$subtract", date, bson.DateTime(0)) }

func isInfinite(time any) bson.D {
	return op("$in", time, bson.A{int64(math.MinInt64), int64(math.MaxInt64)})
}

// offTheTick finds a number of microseconds that is no multiple of tick, and no infinity.
func offTheTick(micros string, tick int64) bson.D {
	return op("$and", hasRemainder(micros, tick), op("$not", isInfinite(micros)))
}

// unfitDate finds a date that is no infinity, and is out of range or no multiple of so many milliseconds.
// It names the bounds as numbers: MongoDB's error quotes the rule, and some drivers cannot read such dates.
func unfitDate(date string, first, end, millis int64) bson.D {
	n := millisOf(date)
	unfit := []any{op("$lt", n, first), op("$gte", n, end)}
	if millis > 1 {
		unfit = append(unfit, hasRemainder(n, millis))
	}
	return op("$and", op("$or", unfit...), op("$not", isInfinite(n)))
}

// repeatsAField holds if a document of the mapping, or one within it, has a name twice. The rest of a validator sees only the first.
func (f *field) repeatsAField() any {
	document := "$" + f.path
	if f.path == "" {
		document = "$$ROOT"
	}
	repeats := []any{byType{"object": let(op("$ne", op("$size", "$$a"), op("$size", op("$setUnion", "$$a.k"))), op("$objectToArray", document))}.of(document)}
	for _, child := range f.children {
		if child.role == holdsFields {
			repeats = append(repeats, child.repeatsAField())
		}
	}
	return anyOf(repeats...)
}
