package mapping

import (
	"bytes"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// This file gives a compiler the values of columns and constants.

const (
	// widestPadded is the widest char(n) that a check may read.
	widestPadded = 1024
	// plainDecimal takes apart a decimal with no exponent: its minus, and its digits before and after the point without the zeros at either end.
	plainDecimal = `^\+?(-?)(?=\.?\d)0*+(\d*+)\.?((?:\d*[1-9])?)0*\z`
)

// readTypes has the types that a check reads a value from, by its form.
var readTypes = map[form][]string{
	formText: {"string"}, formBool: {"bool"}, formInt32: numberTypes, formInt64: numberTypes, formDouble: numberTypes, formDecimal: numberTypes,
	formWholeDecimal: numberTypes, formUUID: {"binData"}, formDate: {"date"}, formTimestamp: {"date"},
}

// column returns the one that an OpColumn names. That fails for one which documents may lack though the row has a value.
func (k *compiler) column(e record.Expr) *column {
	i := slices.IndexFunc(k.codec.columns, func(c column) bool { return c.Number == e.Column })
	col := &k.codec.columns[max(i, 0)]
	k.failed = k.failed || i < 0 || col.Excluded || col.Generated && !k.generated
	return col
}

// orOmitted is a value that is read from a column's field, or else what a document with no such field stands for.
func (col *column) orOmitted(value any, omitted func(record.Value) any) bson.D {
	field := "$" + col.field.path
	var v record.Value
	if row := col.omitted(); row != nil {
		v, _ = row.Next()
	}
	return op("$cond", op("$eq", op("$type", field), "missing"), omitted(v), value)
}

func (k *compiler) isNull(e record.Expr) compiled {
	col := k.column(e)
	return compiled{value: col.orOmitted(isNull("$"+col.field.path), func(v record.Value) any { return v.State != record.Present })}
}

// read returns a column's value. It cannot judge a decimal that is written as a string.
func (k *compiler) read(e record.Expr) compiled {
	col := k.column(e)
	if col.isLong() {
		k.unsure = append(k.unsure, hasType("$"+col.field.path, "string"))
	}
	return k.readColumn(col)
}

func (col *column) isLong() bool { return col.form == formDecimal && col.outgrowsDecimal128() }

func hasType(value string, types ...string) bson.D { return op("$in", op("$type", value), types) }

func (k *compiler) readColumn(col *column) (t compiled) {
	k.failed = k.failed || readTypes[col.form] == nil || col.Width > widestPadded
	field := "$" + col.field.path
	var readable, value any = hasType(field, append([]string{"missing", "null"}, readTypes[col.form]...)...), field
	switch {
	case col.isLong():
		readable = op("$cond", hasType(field, "string"), search("$regexMatch", field, `^`+anyDecimal+`\z`), readable)
	case col.Width > 0:
		value = unlessNull(op("$concat", "$$a", op("$substrCP", strings.Repeat(" ", col.Width), op("$strLenCP", "$$a"), col.Width)), field)
	case col.form == formDate || col.form == formTimestamp:
		readable, value = op("$or", readable, op("$and", hasType(field+"."+dateName, "date"), op("$isNumber", field+"."+microsName))), col.instant()
	}
	k.readable = append(k.readable, readable)
	t.value = col.orOmitted(value, func(v record.Value) any { return k.constant(col.Type, v).value })
	if t.whole, t.bounded = integerDigits[col.Type]; col.Type == record.Decimal {
		precision, scale, _ := col.Digits()
		t.whole, t.scale, t.bounded = max(precision-scale, 0), max(scale, 0), !col.isLong()
	}
	return t
}

// instant reads a time as readWithMicros does: a companion that names another millisecond does not count.
func (col *column) instant() bson.D {
	field := "$" + col.field.path
	var micros any = 0
	if col.micros != nil {
		companion := "$" + col.micros.path
		beyond := op("$subtract", companion, op("$multiply", millisOf(field), 1000))
		micros = op("$cond", op("$isNumber", companion), let(op("$cond", op("$and", op("$gte", "$$a", 0), op("$lte", "$$a", 999)), "$$a", 0), beyond), 0)
	}
	return op("$cond", hasType(field, "date"), bson.A{millisOf(field), micros},
		op("$cond", hasType(field, "object"), bson.A{millisOf(field + "." + dateName), field + "." + microsName}, nil))
}

func (k *compiler) constant(typ record.Type, v record.Value) (t compiled) {
	switch {
	case v.State != record.Present:
		return compiled{value: literal(nil)}
	case typ == record.Date:
		return compiled{value: bson.A{dateOfDays(v.Int()), 0}}
	case typ == record.Timestamp || typ == record.LocalTimestamp:
		if !hasMicros(v.Int()) {
			return compiled{value: bson.A{dateOf(v.Int()), 0}}
		}
		return compiled{value: bson.A{dateOf(v.Int()), (v.Int()%1000 + 1000) % 1000}}
	case typ == record.Decimal || typ.IsInteger():
		text := typ.AppendText(nil, v)
		whole, fraction, _ := bytes.Cut(bytes.TrimLeft(text, "-0"), []byte("."))
		t.whole, t.scale, t.bounded = len(whole), len(fraction), isFinite(text)
	}
	b, written, err := new(newColumn(record.Column{Type: typ}, false)).appendValue(nil, v)
	k.failed = k.failed || err != nil || typ == record.Decimal && written != bson.TypeDecimal128
	t.value = literal(bson.RawValue{Type: written, Value: b})
	return t
}

func isFinite(decimal []byte) bool { return !bytes.ContainsAny(decimal, "NI") }

// compareLong compiles the comparison of a constant with a decimal that may be written as a string, by that string's digits.
// It takes a string with an exponent, which only a driver writes, for a failure.
func (k *compiler) compareLong(e record.Expr) (_ compiled, ok bool) {
	at := slices.IndexFunc(e.Operands, func(operand record.Expr) bool { return operand.Op == record.OpColumn })
	if at < 0 || e.Operands[1-at].Op != record.OpConstant || !k.column(e.Operands[at]).isLong() {
		return compiled{}, false
	}
	col, constant := k.column(e.Operands[at]), e.Operands[1-at]
	field, values := "$"+col.field.path, make([]any, 2)
	values[at], values[1-at] = k.readColumn(col).value, k.compile(constant).value
	parts := search("$regexFind", field, plainDecimal)
	order := bson.A{0, 0}
	order[at] = let(orderOfDigits(constant.Type.AppendText(nil, record.ValueOf(constant.Value))), parts)
	return compiled{
		value: op("$cond", hasType(field, "string"), op(comparisons[e.Op], order...), k.apply(e, values)),
		fails: op("$cond", hasType(field, "string"), isNull(parts), false),
	}, true
}

// orderOfDigits is -1, 0 or 1 as the number that plainDecimal has taken apart in $$a is below, at or above a constant.
func orderOfDigits(constant []byte) any {
	digits, negative := bytes.CutPrefix(constant, []byte("-"))
	sign := map[bool]int{true: -1, false: 1}[negative]
	if !isFinite(constant) {
		return -sign
	}
	whole, fraction, _ := strings.Cut(strings.TrimLeft(string(digits), "0"), ".")
	if fraction = strings.TrimRight(fraction, "0"); whole+fraction == "" {
		sign = 0
	}
	part := func(i int) bson.D { return op("$ifNull", op("$arrayElemAt", "$$a.captures", i), "") }
	ownSign := op("$cond", op("$eq", op("$concat", part(1), part(2)), ""), 0, op("$cond", op("$eq", part(0), "-"), -1, 1))
	magnitude := op("$cmp", bson.A{op("$strLenBytes", part(1)), part(1), part(2)}, bson.A{len(whole), whole, fraction})
	return op("$cond", op("$eq", ownSign, sign), op("$multiply", sign, magnitude), op("$cmp", ownSign, sign))
}
