package mapping

import (
	"fmt"
	"math"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// doubleDigits is how many digits of a double MongoDB keeps when it tests for a multiple.
const doubleDigits = 15

// anyDecimal matches what record.AppendDecimal reads as a finite number.
const anyDecimal = `[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?`

// finestBinaryFraction is 2 to the power of -48. No Decimal128 has enough digits for a double with a finer fraction.
var finestBinaryFraction, _ = bson.ParseDecimal128("3.552713678800500929355621337890625E-15")

var numberTypes = []string{"int", "long", "double", "decimal"}

// bsonTypes has the types that each form may be read from.
var bsonTypes = map[form][]string{
	formText: {"string"}, formString: {"string"}, formArrayText: {"string"}, formBool: {"bool"},
	formInt32: numberTypes, formInt64: numberTypes, formDouble: numberTypes, formDecimal: append([]string{"string"}, numberTypes...),
	formBinary: {"binData"}, formUUID: {"binData"},
	formTimestamp: {"date", "object"}, formMicros: append([]string{"date", "object"}, numberTypes...), formDate: {"date"},
	formJSONB: append([]string{"object", "array", "string", "bool", "binData"}, numberTypes...), formArray: {"array", "object"},
}

// Schema returns a MongoDB $jsonSchema that refuses unknown fields, those that must not be missing,
// wrong types, and numbers and text that do not fit. It does not look into jsonb. Unfit has the rest.
func (c *Codec) Schema() bson.D { return c.schemaOf(c.root) }

func (c *Codec) schemaOf(f *field) bson.D {
	if f.role == holdsValue {
		return c.columns[f.column].schema()
	} else if f.role != holdsFields {
		return bson.D{}
	}
	properties, required := bson.D{}, []string(nil)
	for _, child := range f.children {
		if properties = append(properties, bson.E{Key: child.name, Value: c.schemaOf(child)}); c.requires(child) {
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
		schema = append(schema, typed([]string{"object"}, c.requires(f)))
	}
	return schema
}

// requires reports whether a document must have a field.
func (c *Codec) requires(f *field) bool {
	return f.role == holdsValue && !c.mayBeOmitted(f.column) || slices.ContainsFunc(f.children, c.requires)
}

func typed(types []string, notNull bool) bson.E {
	if !notNull {
		types = append(slices.Clip(types), "null")
	}
	return bson.E{Key: "bsonType", Value: types}
}

func (col *column) schema() bson.D {
	if col.form != formArray || col.element.form == formJSONBElement {
		return append(bson.D{typed(col.types(), col.needsValue())}, col.limits(nil)...)
	}
	// An entry is an element, or a list of the next dimension.
	entry := append(bson.D{typed(append(slices.Clip(col.element.types()), "array"), col.element.needsValue())}, col.element.limits([]string{"array"})...)
	items := entry
	for range record.MaxDimensions - 1 {
		items = append(slices.Clip(entry), bson.E{Key: "items", Value: items})
	}
	list := bson.E{Key: "items", Value: items}
	return bson.D{typed(col.types(), col.needsValue()), list, {Key: "properties", Value: bson.D{{Key: record.ValuesName, Value: bson.D{list}}}}}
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
	case formInt32, formInt64:
		most := map[record.Type]int64{record.Int16: math.MaxInt16, record.Int32: math.MaxInt32, record.Int64: math.MaxInt64}[col.Type]
		return bson.D{{Key: "minimum", Value: -most - 1}, {Key: "maximum", Value: most}, {Key: "multipleOf", Value: 1}}
	case formDouble:
		return exactMultiple([]string{"decimal"}, finestBinaryFraction)
	case formText:
		if length, bounded := col.MaxLength(); bounded {
			add("maxLength", length)
		}
		if pattern := col.printedPattern(); pattern != "" {
			add("pattern", `^(`+pattern+`)\z`)
		}
		if col.Labels != nil {
			add("anyOf", bson.A{bson.D{{Key: "enum", Value: col.Labels}}, bson.D{typed(others, false)}})
		} else if col.Native != "" {
			add("not", bson.D{typed([]string{"string"}, true), {Key: "pattern", Value: `\x00`}})
		}
	case formString:
		if col.Type == record.Decimal || col.Type == record.Int64 {
			add("pattern", `^(`+anyDecimal+`|NaN|-?Infinity)\z`)
		}
	case formDecimal:
		return col.decimalLimits()
	}
	return schema
}

func (col *column) decimalLimits() (schema bson.D) {
	add := func(keyword string, value any) { schema = append(schema, bson.E{Key: keyword, Value: value}) }
	if col.outgrowsDecimal128() {
		add("pattern", `^(?=`+col.longDigits()+`|.*[eE])`+anyDecimal+`\z`)
	}
	if col.Scale != nil && *col.Scale >= 0 && *col.Scale < doubleDigits {
		// Only where a double has no more digits than MongoDB keeps. NaN and the infinities are in no range.
		small := bson.D{{Key: "minimum", Value: powerOfTen(doubleDigits-*col.Scale, "-")}, {Key: "maximum", Value: powerOfTen(doubleDigits-*col.Scale, "")}}
		add("anyOf", bson.A{
			bson.D{{Key: "bsonType", Value: "double"}, {Key: "multipleOf", Value: math.Pow(0.5, float64(*col.Scale))}},
			bson.D{{Key: "not", Value: bson.D{{Key: "bsonType", Value: "double"}}}, {Key: "multipleOf", Value: powerOfTen(-*col.Scale, "")}},
			bson.D{{Key: "not", Value: small}},
		})
	}
	if precision, scale, bounded := col.Digits(); bounded {
		add("not", bson.D{{Key: "bsonType", Value: numberTypes}, {Key: "anyOf", Value: bson.A{
			bson.D{{Key: "minimum", Value: powerOfTen(precision-scale, "")}}, bson.D{{Key: "maximum", Value: powerOfTen(precision-scale, "-")}},
		}}})
		types := []string{"int", "long", "decimal"}
		if scale < 0 && precision-scale <= doubleDigits {
			types = numberTypes
		}
		add("allOf", bson.A{exactMultiple(types, powerOfTen(-scale, ""))})
	}
	return schema
}

// longDigits matches the start of a plain number that, at the column's scale, is too long for a Decimal128.
func (col *column) longDigits() string {
	switch {
	case col.Scale == nil:
		return `\+?` + longDecimal
	case *col.Scale > decimalDigits:
		return ""
	}
	return fmt.Sprintf(`[+-]?0*[1-9]\d{%d}`, decimalDigits-*col.Scale)
}

// exactMultiple has each finite number of these types be a multiple of step.
func exactMultiple(types []string, step bson.Decimal128) bson.D {
	finite := bson.D{
		typed(types, true), {Key: "minimum", Value: math.Inf(-1)}, {Key: "exclusiveMinimum", Value: true},
		{Key: "maximum", Value: math.Inf(1)}, {Key: "exclusiveMaximum", Value: true},
	}
	return bson.D{{Key: "anyOf", Value: bson.A{bson.D{{Key: "not", Value: finite}}, bson.D{{Key: "multipleOf", Value: step}}}}}
}

func powerOfTen(exponent int, sign string) bson.Decimal128 {
	d, _ := bson.ParseDecimal128(fmt.Sprintf("%s1E%d", sign, exponent)) // PostgreSQL's exponents are all within range.
	return d
}
