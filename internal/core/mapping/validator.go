package mapping

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// doubleDigits is how many digits of a double MongoDB keeps when it makes a decimal of it.
const doubleDigits = 15

// anyDecimal matches what record.AppendDecimal reads as a finite number.
const anyDecimal = `[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?`

var numberTypes = []string{"int", "long", "double", "decimal"}

// bsonTypes has the types that each form may be read from.
var bsonTypes = map[form][]string{
	formText: {"string"}, formString: {"string"}, formArrayText: {"string"}, formBool: {"bool"},
	formInt32: numberTypes, formInt64: numberTypes, formDouble: numberTypes, formDecimal: append([]string{"string"}, numberTypes...),
	formWholeDecimal: numberTypes, formBinary: {"binData"}, formUUID: {"binData"},
	formTimestamp: {"date", "object"}, formMicros: append([]string{"date", "object"}, numberTypes...), formDate: {"date"},
	formJSONB: append([]string{"object", "array", "string", "bool", "binData"}, numberTypes...), formArray: {"array", "object"},
}

// Schema returns a MongoDB $jsonSchema that refuses unknown fields, those that must not be missing,
// wrong types, and numbers and text that do not fit. Unfit has the rest.
// The fields with the excused paths may be missing all the same.
func (c *Codec) Schema(excused ...string) bson.D { return c.schemaOf(c.root, excused) }

func (c *Codec) schemaOf(f *field, excused []string) bson.D {
	switch col := &c.columns[f.column]; f.role {
	case holdsValue, holdsCopy:
		if col.form == formRows {
			return col.rowsSchema(excused)
		} else if col.form == formArray && c.hasTooManyLabels() {
			unlabeled := *col
			unlabeled.element = new(*col.element)
			unlabeled.element.Labels = nil
			return unlabeled.schema()
		}
		return col.schema()
	case holdsMicros:
		return append(integers(math.MinInt64, math.MaxInt64), typed(numberTypes, false))
	case holdsExact:
		return append(col.limits(nil), typed(col.types(), false))
	}
	properties, required := bson.D{}, []string(nil)
	for _, child := range f.children {
		if properties = append(properties, bson.E{Key: child.name, Value: c.schemaOf(child, excused)}); c.requires(child, excused) {
			required = append(required, child.name)
		}
	}
	for _, name := range f.retired {
		if _, taken := f.byName[name]; !taken {
			properties = append(properties, bson.E{Key: name, Value: bson.D{}})
		}
	}
	schema := bson.D{{Key: "properties", Value: properties}, {Key: "additionalProperties", Value: false}}
	if required != nil {
		schema = append(schema, bson.E{Key: "required", Value: required})
	}
	if f != c.root {
		schema = append(schema, typed([]string{"object"}, c.requires(f, excused)))
	}
	return schema
}

// mostLabelBytes leaves room for an old validator and a new one in the 16 MiB of a change stream's event.
const mostLabelBytes = 4 << 20

// hasTooManyLabels reports whether the schema has no room for those of the arrays, which it repeats for each dimension of both their forms.
func (c *Codec) hasTooManyLabels() bool {
	const bytesAround = 12
	size := 0
	for i := range c.columns {
		for _, label := range c.columns[i].Labels {
			if c.columns[i].form == formArray {
				size += 2 * record.MaxDimensions * (len(label) + bytesAround)
			}
		}
	}
	return size > mostLabelBytes
}

// requires reports whether a document must have a field.
func (c *Codec) requires(f *field, excused []string) bool {
	return f.role == holdsCopy || f.role == holdsValue && !c.mayBeOmitted(f.column) && !slices.Contains(excused, f.path) ||
		slices.ContainsFunc(f.children, func(child *field) bool { return c.requires(child, excused) })
}

func typed(types []string, notNull bool) bson.E {
	if !notNull {
		types = append(slices.Clip(types), "null")
	}
	return bson.E{Key: "bsonType", Value: types}
}

func (col *column) schema() bson.D {
	schema := bson.D{typed(col.types(), col.needsValue())}
	if col.form != formArray {
		return append(schema, col.limits(nil)...)
	}
	list := func(items bson.D) bson.D { return bson.D{typed([]string{"array"}, true), {Key: "items", Value: items}} }
	items, bound := col.items(), append(integers(math.MinInt32, math.MaxInt32), typed(numberTypes, true))
	return slices.Concat(schema, bson.D{{Key: "items", Value: items}}, pairOf(record.LowerBoundsName, list(bound), record.ValuesName, list(items)))
}

// items returns the schema of an array's entries.
func (col *column) items() bson.D {
	if col.element.form == formJSONBElement {
		return bson.D{}
	}
	// An entry is an element, or a list of the next dimension.
	entry := append(bson.D{typed(append(slices.Clip(col.element.types()), "array"), col.element.needsValue())}, col.element.limits([]string{"array"})...)
	items := entry
	for range record.MaxDimensions - 1 {
		items = append(slices.Clip(entry), bson.E{Key: "items", Value: items})
	}
	return items
}

// pairOf has any document consist of two fields.
func pairOf(firstName string, first bson.D, secondName string, second bson.D) bson.D {
	return bson.D{
		{Key: "properties", Value: bson.D{{Key: firstName, Value: first}, {Key: secondName, Value: second}}},
		{Key: "required", Value: []string{firstName, secondName}}, {Key: "maxProperties", Value: 2},
	}
}

func integers(least, most int64) bson.D {
	return bson.D{{Key: "minimum", Value: least}, {Key: "maximum", Value: most}, {Key: "multipleOf", Value: 1}}
}

func (col *column) types() []string {
	if col.form == formDecimal && !col.outgrowsDecimal128() {
		return numberTypes
	}
	return bsonTypes[col.form]
}

// limits returns the keywords that hold a value to the column. They let through null and the other types given.
func (col *column) limits(others []string) (schema bson.D) {
	add := func(keyword string, value any) { schema = append(schema, bson.E{Key: keyword, Value: value}) }
	switch col.form {
	case formInt32, formInt64, formWholeDecimal:
		return integers(-largest[col.Type]-1, largest[col.Type])
	case formTimestamp, formMicros:
		if col.form == formMicros {
			schema = integers(math.MinInt64, math.MaxInt64)
		}
		return append(schema, pairOf(dateName, bson.D{typed([]string{"date"}, true)}, microsName, append(integers(0, 999), typed(numberTypes, true)))...)
	case formText:
		if length, bounded := col.MaxLength(); bounded {
			add("maxLength", length)
		}
		// No pattern matches a text that is not UTF-8.
		switch pattern := col.printedPattern(); {
		case col.Labels != nil:
			add("anyOf", bson.A{bson.D{{Key: "enum", Value: col.Labels}}, bson.D{typed(others, false)}})
		case pattern != "":
			add("pattern", `^(`+pattern+`)\z`)
		case col.Native != "":
			add("pattern", `^[^\x00]*+\z`)
		default:
			add("pattern", `^`)
		}
	case formString:
		add("pattern", `^(`+cmp.Or(col.fittingPattern(), `(?s).*+`)+`)\z`)
	case formDecimal:
		return col.decimalLimits()
	}
	return schema
}

func (col *column) decimalLimits() (schema bson.D) {
	add := func(keyword string, value any) { schema = append(schema, bson.E{Key: keyword, Value: value}) }
	if col.outgrowsDecimal128() {
		add("pattern", `^(`+col.longPattern()+`)\z`)
	}
	if _, scale, _ := col.Digits(); scale < 0 {
		add("anyOf", exactMultiple(powerOfTen(-scale, "")))
	} else if col.Scale != nil && *col.Scale < exponentBias {
		add("anyOf", exactMultiple(powerOfTen(-*col.Scale, "")))
	}
	if precision, scale, bounded := col.Digits(); bounded {
		add("not", bson.D{{Key: "bsonType", Value: numberTypes}, {Key: "anyOf", Value: bson.A{
			bson.D{{Key: "minimum", Value: powerOfTen(precision-scale, "")}}, bson.D{{Key: "maximum", Value: powerOfTen(precision-scale, "-")}},
		}}})
	}
	return schema
}

// exactMultiple returns the alternatives that have each finite number be a multiple of step. They leave doubles to Unfit.
func exactMultiple(step bson.Decimal128) bson.A {
	finite := bson.D{
		typed([]string{"int", "long", "decimal"}, true), {Key: "minimum", Value: math.Inf(-1)}, {Key: "exclusiveMinimum", Value: true},
		{Key: "maximum", Value: math.Inf(1)}, {Key: "exclusiveMaximum", Value: true},
	}
	return bson.A{bson.D{{Key: "not", Value: finite}}, bson.D{{Key: "multipleOf", Value: step}}}
}

func powerOfTen(exponent int, sign string) bson.Decimal128 {
	d, _ := bson.ParseDecimal128(fmt.Sprintf("%s1E%d", sign, exponent)) // PostgreSQL's exponents are all within range.
	return d
}
