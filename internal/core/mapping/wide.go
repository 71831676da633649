package mapping

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// MongoDB searches a document from its start for each field that a $jsonSchema or an $expr names, so a rule for each column
// costs the square of the columns. But in a copy that an $expr has made, it finds each field, or its absence, in a hash table.

const (
	// manySearches is the number that take longer than one such pass.
	manySearches = 100
	// mostRepeatedLabels keeps a long enum from being in a validator twice.
	mostRepeatedLabels = 100
)

// InOnePass returns a filter that matches a document if it fits a Schema, which may be nil, and none of some expressions holds.
// It is nil if they name too few fields to gain by that. It says nothing of the properties that are left, such as arrays.
func (c *Codec) InOnePass(schema bson.D, refusals []any) (filter, left bson.D) {
	var t translator
	tests := []any{op("$eq", op("$bsonSize", "$$CURRENT"), op("$bsonSize", "$$ROOT"))} // The copy has no field twice.
	if schema != nil {
		tests, left = t.fields(schema, "$$ROOT", "$")
	}
	if t.searches+len(refusals) < manySearches {
		return nil, nil
	}
	var passes []any
	repeats := c.root.repeatsAField().(bson.D)
	for _, refusal := range refusals {
		if schema != nil && reflect.DeepEqual(refusal, any(repeats)) { // Its first part is about the top level, which has been seen to.
			refusal = op("$or", append(slices.Clone(repeats[0].Value.(bson.A)[1:]), false)...)
		}
		passes = append(passes, op("$not", refusal))
	}
	copied := bson.D{{Key: "CURRENT", Value: op("$arrayToObject", op("$objectToArray", "$$ROOT"))}}
	all := op("$and", slices.Concat(tests[:1], looped(tests[1:]), looped(passes))...)
	return expr(bson.D{{Key: "$let", Value: bson.D{{Key: "vars", Value: copied}, {Key: "in", Value: all}}}}), left
}

// looped makes one loop of the tests that differ only in their fields. One apiece would outgrow the processor's caches.
func looped(tests []any) (loops []any) {
	var bodies []any
	var inputs []bson.A
	places := map[string]int{}
	for _, test := range tests {
		input := bson.D{}
		body := overFields(test, &input)
		spelled, _ := bson.Marshal(bson.D{{Key: "in", Value: body}}) // All of a validator has an encoding.
		place, known := places[string(spelled)]
		if !known {
			place, places[string(spelled)] = len(bodies), len(bodies)
			bodies, inputs = append(bodies, body), append(inputs, nil)
		}
		inputs[place] = append(inputs[place], input)
	}
	for i, body := range bodies {
		loops = append(loops, op("$allElementsTrue", eachIn(inputs[i], "fields", body)))
	}
	return loops
}

// overFields has an expression read each top-level field from $$fields, and adds it to that document, where a missing one stays missing.
func overFields(expression any, fields *bson.D) any {
	switch e := expression.(type) {
	case string:
		if !strings.HasPrefix(e, "$") || strings.HasPrefix(e, "$$") {
			return e
		}
		top, _, _ := strings.Cut(e, ".")
		place := slices.IndexFunc(*fields, func(field bson.E) bool { return field.Value == top })
		if place < 0 {
			place, *fields = len(*fields), append(*fields, bson.E{Key: fmt.Sprint("f", len(*fields)), Value: top})
		}
		return "$$fields." + (*fields)[place].Key + e[len(top):]
	case bson.A:
		operands := make(bson.A, len(e))
		for i, operand := range e {
			operands[i] = overFields(operand, fields)
		}
		return operands
	case bson.D:
		parts := slices.Clone(e)
		for i, part := range parts {
			if part.Key != "$literal" {
				parts[i].Value = overFields(part.Value, fields)
			}
		}
		return parts
	}
	return expression
}

// translator makes expressions that mean what the keywords of a Schema do.
type translator struct {
	searches int
	// failed says that a keyword has no expression.
	failed bool
}

func keywordOf(schema bson.D, name string) any {
	if i := slices.IndexFunc(schema, func(keyword bson.E) bool { return keyword.Key == name }); i >= 0 {
		return schema[i].Value
	}
	return nil
}

// fields returns the tests of a document, whose fields' names follow a prefix, and the properties that those leave out.
func (t *translator) fields(schema bson.D, document, prefix string) (tests []any, left bson.D) {
	properties, _ := keywordOf(schema, "properties").(bson.D)
	required, _ := keywordOf(schema, "required").([]string)
	known, dotted := bson.D{}, []string(nil)
	for _, property := range properties {
		own, field := translator{searches: 1}, prefix+property.Key
		if strings.Contains(property.Key, ".") { // as BlankField has
			dotted = append(dotted, property.Key)
		} else {
			known = append(known, bson.E{Key: property.Key, Value: field})
		}
		if test := own.holds(property.Value.(bson.D), field, !slices.Contains(required, property.Key)); !own.failed {
			tests, t.searches = append(tests, test), t.searches+own.searches
		} else if left = append(left, property); slices.Contains(required, property.Key) {
			tests = append(tests, op("$not", hasType(field, "missing")))
		}
	}
	for _, name := range dotted {
		named := bson.E{Key: "field", Value: literal(name)}
		value := bson.D{{Key: "$getField", Value: bson.D{named, {Key: "input", Value: document}}}}
		known = bson.D{{Key: "$setField", Value: bson.D{named, {Key: "input", Value: known}, {Key: "value", Value: value}}}}
	}
	// Each document of a Schema has only its properties, by additionalProperties or by maxProperties. Any other field, or one twice, adds to its size.
	return append([]any{op("$eq", op("$bsonSize", known), op("$bsonSize", document))}, tests...), left
}

// holds returns the test of a value. As in a $jsonSchema, a keyword passes those of the types that it is not about.
func (t *translator) holds(schema bson.D, v string, mayBeMissing bool) any {
	var tests, numbers, texts []any
	var object any
	for _, keyword := range schema {
		switch operand := keyword.Value; keyword.Key {
		case "bsonType":
			tests = slices.Insert(tests, 0, any(op("$in", op("$type", v), literal(operand))))
		case "minimum":
			numbers = append(numbers, op(map[bool]string{false: "$gte", true: "$gt"}[keywordOf(schema, "exclusiveMinimum") == true], v, operand))
		case "maximum":
			numbers = append(numbers, op(map[bool]string{false: "$lte", true: "$lt"}[keywordOf(schema, "exclusiveMaximum") == true], v, operand))
			if keywordOf(schema, "minimum") == nil { // To an expression, NaN is below all numbers.
				numbers = append(numbers, op("$gte", v, math.Inf(-1)))
			}
		case "multipleOf":
			numbers = append(numbers, op("$not", op("$mod", v, operand))) // NaN is true.
		case "maxLength":
			texts = append(texts, op("$lte", op("$strLenCP", v), operand))
		case "pattern":
			texts = append(texts, search("$regexMatch", v, operand.(string)))
		case "enum":
			tests, t.failed = append(tests, op("$in", v, literal(operand))), t.failed || len(operand.([]string)) > mostRepeatedLabels
		case "not":
			tests = append(tests, op("$not", t.holds(operand.(bson.D), v, false)))
		case "anyOf":
			var choices []any
			for _, choice := range operand.(bson.A) {
				choices = append(choices, t.holds(choice.(bson.D), v, false))
			}
			tests = append(tests, op("$or", choices...))
		case "properties":
			var inner translator
			within, left := inner.fields(schema, v, v+".")
			if object, t.failed = op("$and", within...), t.failed || left != nil; keywordOf(schema, "additionalProperties") != nil {
				t.searches += inner.searches
			}
		case "exclusiveMinimum", "exclusiveMaximum", "required", "additionalProperties", "maxProperties":
		default:
			t.failed = true
		}
	}
	if numbers != nil {
		tests = append(tests, op("$cond", op("$isNumber", v), allOf(numbers), true))
	}
	if texts != nil {
		tests = append(tests, op("$cond", hasType(v, "string"), allOf(texts), true))
	}
	if object != nil {
		tests = append(tests, op("$cond", hasType(v, "object"), object, true))
	}
	types := outright(schema)
	if mayBeMissing {
		types = append(types, "missing")
	}
	if types == nil {
		return allOf(tests)
	}
	return op("$or", op("$in", op("$type", v), literal(types)), allOf(tests))
}

// outright returns some of the types whose every value fits a schema.
func outright(schema bson.D) (types []string) {
	allowed, _ := keywordOf(schema, "bsonType").([]string)
	if slices.ContainsFunc([]string{"enum", "not", "anyOf"}, func(name string) bool { return keywordOf(schema, name) != nil }) {
		return nil
	}
	takesAll := func(most int64) bool {
		return slices.ContainsFunc([]int64{most, math.MaxInt64}, func(bound int64) bool {
			return keywordOf(schema, "minimum") == -bound-1 && keywordOf(schema, "maximum") == bound && keywordOf(schema, "multipleOf") == 1
		})
	}
	for _, typ := range allowed {
		if slices.Contains([]string{"null", "bool", "date", "binData"}, typ) || typ == "int" && takesAll(math.MaxInt32) || typ == "long" && takesAll(math.MaxInt64) {
			types = append(types, typ)
		}
	}
	return types
}

func allOf(tests []any) any {
	switch len(tests) {
	case 0:
		return true
	case 1:
		return tests[0]
	}
	return op("$and", tests...)
}
