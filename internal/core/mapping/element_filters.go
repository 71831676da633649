package mapping

import (
	"math"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// MongoDB takes no $expr within $elemMatch. So a filter that judges a row is applied to an embedded one as an expression.

// matches returns the expression which holds if the document in a variable meets one of this package's filters.
func matches(variable string, filter bson.D) bson.D {
	terms := bson.A{}
	for _, e := range filter {
		switch e.Key {
		case "$expr":
			terms = append(terms, within(variable, e.Value))
		case "$and", "$or", "$nor":
			var each []any
			for _, part := range e.Value.(bson.A) {
				each = append(each, matches(variable, part.(bson.D)))
			}
			if e.Key == "$nor" {
				terms = append(terms, op("$not", op("$or", each...)))
			} else {
				terms = append(terms, op(e.Key, each...))
			}
		default:
			field := variable + "." + e.Key
			for _, test := range e.Value.(bson.D) { // A filter tests each element of an array.
				terms = append(terms, anyIn(op("$cond", op("$isArray", field), op("$concatArrays", field, bson.A{field}), bson.A{field}), "v", passes("$$v", test)))
			}
		}
	}
	return op("$and", terms...)
}

// uses reports whether a filter has an operator.
func uses(filter any, operator string) bool {
	switch f := filter.(type) {
	case bson.D:
		return slices.ContainsFunc(f, func(e bson.E) bool { return e.Key == operator || uses(e.Value, operator) })
	case bson.A:
		return slices.ContainsFunc(f, func(part any) bool { return uses(part, operator) })
	}
	return false
}

// beneath has a filter with no $expr judge the document at a path.
func beneath(path string, filter bson.D) (moved bson.D) {
	for _, e := range filter {
		if parts, joins := e.Value.(bson.A); joins {
			var each []any
			for _, part := range parts {
				each = append(each, beneath(path, part.(bson.D)))
			}
			moved = append(moved, op(e.Key, each...)...)
		} else {
			moved = append(moved, bson.E{Key: path + "." + e.Key, Value: e.Value})
		}
	}
	return moved
}

// passes returns the expression for one operator of a filter.
func passes(v string, test bson.E) bson.D {
	operand := literal(test.Value)
	switch test.Key {
	case "$type":
		if types, several := test.Value.(bson.A); several {
			return op("$in", op("$type", v), types)
		} else if test.Value == "number" {
			return op("$isNumber", v)
		}
		return op("$eq", op("$type", v), operand)
	case "$regex":
		return op("$cond", hasType(v, "string"), search("$regexMatch", v, test.Value.(string)), false)
	case "$mod":
		return op("$cond", op("$isNumber", v), op("$eq", op("$mod", v, test.Value.(bson.A)[0]), test.Value.(bson.A)[1]), false)
	case "$eq", "$in":
		return op(test.Key, v, operand)
	}
	// A filter orders only values of one type, and NaN not at all.
	alike := op("$cond", op("$isNumber", operand), op("$and", op("$isNumber", v), op("$ne", v, math.NaN())), op("$eq", op("$type", v), op("$type", operand)))
	return op("$and", alike, op(test.Key, v, operand))
}

// within has an expression read the fields of the document in a variable.
func within(variable string, expression any) any {
	switch e := expression.(type) {
	case string:
		if path, isField := strings.CutPrefix(e, "$"); isField && !strings.HasPrefix(path, "$") {
			return variable + "." + path
		}
	case bson.A:
		operands := make(bson.A, len(e))
		for i, operand := range e {
			operands[i] = within(variable, operand)
		}
		return operands
	case bson.D:
		fields := make(bson.D, len(e))
		for i, field := range e {
			if fields[i] = field; field.Key != "$literal" {
				fields[i].Value = within(variable, field.Value)
			}
		}
		return fields
	}
	return expression
}

func eachIn(list any, name string, value any) bson.D {
	return bson.D{{Key: "$map", Value: bson.D{{Key: "input", Value: list}, {Key: "as", Value: name}, {Key: "in", Value: value}}}}
}

func anyIn(list any, name string, condition any) bson.D {
	return op("$anyElementTrue", eachIn(list, name, condition))
}
