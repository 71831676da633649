package mapping

import (
	"math"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// This file finds what fits no row within a jsonb value or an array. An expression cannot call itself, so each level is written out.

// judgedJSONLevels is how far down a jsonb value is judged. Each takes six of the levels that MongoDB stores of a validator.
const judgedJSONLevels = 8

var jsonTypes = []string{"missing", "null", "string", "bool", "int", "long", "object", "array", "binData"}

// nestedMisfits lists what a column's field may not have within it. Each Advice follows the field's name.
func (col *column) nestedMisfits() (misfits []Spelling) {
	field := "$" + col.field.path
	if col.form == formJSONB || col.form == formArray && col.element.form == formJSONBElement {
		misfits = append(misfits, Spelling{Found: expr(holdsNoJSON(field, judgedJSONLevels)), Advice: "with only what JSON has, so with a date or an ObjectId as a string, and with no NaN"})
	}
	if col.form == formArray {
		list := op("$cond", hasType(field, "object"), field+"."+record.ValuesName, field)
		nested := op("$cond", op("$isArray", "$$a"), anyIn("$$a", "v", op("$isArray", "$$v")), false)
		ragged := let(op("$cond", nested, isNull(lengthsOf("$$a", record.MaxDimensions)), false), list)
		misfits = append(misfits, Spelling{Found: expr(ragged), Advice: "with inner arrays that all have one length, and none of which is empty"})
	}
	return misfits
}

// holdsNoJSON holds if a value, or one up to so many levels within it, is of a type or a number that JSON lacks.
func holdsNoJSON(v string, levels int) bson.D {
	finite := op("$and", op("$isNumber", v), op("$gt", v, math.Inf(-1)), op("$lt", v, math.Inf(1))) // To an expression, NaN is below all numbers.
	alien := op("$not", op("$or", op("$in", op("$type", v), literal(jsonTypes)), finite))
	if levels == 0 {
		return alien
	}
	entries := op("$cond", op("$isArray", v), v, let("$$a.v", op("$objectToArray", v)))
	return op("$cond", op("$in", op("$type", v), literal([]string{"object", "array"})), anyIn(entries, "j", holdsNoJSON("$$j", levels-1)), alien)
}

// lengthsOf is the list of the lengths of a value's dimensions. It is null if the value is ragged, has an empty array, or has more dimensions than given.
func lengthsOf(v string, dimensions int) any {
	var ofArray any
	if dimensions > 0 { // $concatArrays gives null for null.
		inner := op("$setUnion", eachIn(v, "d", lengthsOf("$$d", dimensions-1)))
		ofArray = let(op("$cond", op("$eq", op("$size", "$$a"), 1), op("$concatArrays", bson.A{op("$size", "$$b")}, op("$arrayElemAt", "$$a", 0)), nil), inner, v)
	}
	return op("$cond", op("$isArray", v), ofArray, bson.A{})
}
