package mapping

import (
	"math"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// This file makes MongoDB expressions of the source's checks. No filter has a $convert or its like, which crashes MongoDB 8.3 in a validator.

// Breach returns a filter that matches the documents which break a check of the codec's table. It is nil if none can tell.
func (c *Codec) Breach(check record.Check) bson.D {
	filter, _ := c.breach(check)
	return filter
}

// breach also reports whether the filter finds every such document.
func (c *Codec) breach(check record.Check) (filter bson.D, whole bool) {
	k := compiler{codec: c, generated: check.OfGenerated(), readable: []any{true}}
	t := k.compile(check.Holds)
	if k.failed {
		return nil, false
	}
	broken := anyOf(t.fails, op("$eq", t.value, false))
	if k.unsure != nil {
		broken = op("$cond", anyOf(k.unsure...), false, broken)
	}
	if filter = expr(op("$cond", op("$and", k.readable...), broken, true)); depthOf(filter) > deepestFilter {
		return nil, false
	}
	return filter, k.unsure == nil
}

// Recomputing returns the update that gives a generated column the value which its check asks for, or null if there is none.
func (c *Codec) Recomputing(check record.Check) bson.A {
	k := compiler{codec: c, generated: true, readable: []any{true}}
	col, t := k.column(check.Holds.Operands[0]), k.compile(check.Holds.Operands[1])
	if to, integer := map[form]string{formInt32: "int", formInt64: "long", formWholeDecimal: "decimal"}[col.form]; integer {
		t.value = bson.D{{Key: "$convert", Value: bson.D{{Key: "input", Value: t.value}, {Key: "to", Value: to}, {Key: "onError", Value: nil}}}}
	} else if col.Scale != nil {
		t.value = op("$add", t.value, op("$multiply", 0, powerOfTen(-*col.Scale, "")))
	}
	known := op("$cond", anyOf(append(k.unsure, t.fails, false)...), nil, t.value)
	return bson.A{bson.D{{Key: "$set", Value: bson.D{{Key: col.field.path, Value: op("$cond", op("$and", k.readable...), known, nil)}}}}}
}

// keepChecks leaves the table the checks that a validator can keep. Any that it cannot keep in full falls to the application.
func (m *mapper) keepChecks(codec *Codec) {
	t := &m.table
	t.Checks = slices.DeleteFunc(slices.Clone(t.Checks), func(check record.Check) bool {
		filter, whole := codec.breach(check)
		if !whole && !check.OfGenerated() {
			t.TakeOver(record.CheckTakeover, check.Name)
		}
		return filter == nil && !check.OfGenerated() // the gateway computes by those
	})
}

// deepestFilter leaves room, within the 180 levels that MongoDB stores, for the validator around a filter and for the report of a refusal.
const deepestFilter = 100

func depthOf(value any) (depth int) {
	switch value := value.(type) {
	case bson.D:
		for _, e := range value {
			depth = max(depth, 1+depthOf(e.Value))
		}
	case bson.A:
		for _, element := range value {
			depth = max(depth, 1+depthOf(element))
		}
	}
	return depth
}

type compiler struct {
	codec *Codec
	// generated allows the reading of one generated column, which a document may lack.
	generated, failed bool
	// readable has a test for each field that is read, without which the expression could be wrong or fail.
	// Where one of unsure holds, the check cannot be judged.
	readable, unsure []any
}

// compiled is an expression of MongoDB's. A time is a list of its milliseconds and the microseconds beyond them.
type compiled struct {
	// value is null for null, and never missing. fails, if set, holds where the source could not compute it.
	value, fails any
	// If bounded, a number has at most so many digits before and after its point.
	bounded      bool
	whole, scale int
}

var (
	comparisons = map[record.ExprOp]string{"=": "$eq", "<>": "$ne", "<": "$lt", "<=": "$lte", ">": "$gt", ">=": "$gte"}
	arithmetic  = map[record.ExprOp]string{"+": "$add", "-": "$subtract", "*": "$multiply"}
	// largest has each integer type's largest value, and integerDigits the length of that.
	largest       = map[record.Type]int64{record.Int16: math.MaxInt16, record.Int32: math.MaxInt32, record.Int64: math.MaxInt64}
	integerDigits = map[record.Type]int{record.Int16: 5, record.Int32: 10, record.Int64: 19}
)

func (k *compiler) compile(e record.Expr) compiled {
	switch {
	case e.Op == record.OpColumn:
		return k.read(e)
	case e.Op == record.OpConstant:
		return k.constant(e.Type, record.ValueOf(e.Value))
	case e.Op == record.OpIsNull && e.Operands[0].Op == record.OpColumn:
		return k.isNull(e.Operands[0])
	case comparisons[e.Op] != "":
		if t, ok := k.compareLong(e); ok {
			return t
		}
	}
	var operands []compiled
	var values, failures []any
	for _, operand := range e.Operands {
		t := k.compile(operand)
		operands, values, failures = append(operands, t), append(values, t.value), append(failures, t.fails)
	}
	if k.failed {
		return compiled{}
	}
	switch {
	case e.Op == record.OpAnd || e.Op == record.OpOr || e.Op == record.OpCoalesce:
		return firstDecisive(e.Op, operands)
	case arithmetic[e.Op] != "":
		return k.calculate(e, operands[0], operands[1])
	case e.Op == record.OpComputedAs:
		// The source would round a finer number.
		stored, value := operands[0], operands[1]
		k.failed = (stored.bounded || k.column(e.Operands[0]).Scale != nil) && (!value.bounded || value.scale > stored.scale)
		return compiled{value: op("$or", isNull(values[0]), op("$eq", values[0], values[1]))}
	}
	t := compiled{value: k.apply(e, values), fails: anyOf(failures...)}
	t.whole, t.bounded = integerDigits[e.Type]
	return t
}

// apply returns the value of an operation that never fails.
func (k *compiler) apply(e record.Expr, values []any) any {
	const a, b = "$$a", "$$b"
	blanks := func(operator string) bson.D {
		return bson.D{{Key: operator, Value: bson.D{{Key: "input", Value: values[0]}, {Key: "chars", Value: " "}}}}
	}
	switch e.Op {
	case record.OpIsNull:
		return isNull(values[0])
	case record.OpNot:
		return unlessNull(op("$not", a), values[0])
	case record.OpIn: // To both, NaN equals itself.
		return unlessNull(op("$in", a, bson.A(values[1:])), values[0])
	case record.OpCount:
		return unlessNull(op("$cond", a, 1, 0), values[0])
	case record.OpLength:
		return unlessNull(op("$strLenCP", a), values[0])
	case record.OpTrim:
		return blanks("$trim")
	case record.OpTrimEnd:
		return blanks("$rtrim")
	case record.OpMatches:
		return k.matches(e, values[0])
	case "||":
		return op("$concat", values...)
	}
	k.failed = comparisons[e.Op] == ""
	return unlessNull(op(comparisons[e.Op], ordered(a, e.Operands[0].Type), ordered(b, e.Operands[1].Type)), values...)
}

// ordered puts NaN above all numbers, as PostgreSQL has it: to MongoDB it is below them, and a text is above.
func ordered(value any, typ record.Type) any {
	if typ != record.Decimal && !typ.IsFloat() {
		return value
	}
	return op("$cond", op("$eq", value, math.NaN()), "NaN", value)
}

// firstDecisive compiles AND, OR and COALESCE.
func firstDecisive(operation record.ExprOp, operands []compiled) compiled {
	decisive := operation == record.OpOr
	t := compiled{bounded: true}
	var values []any
	for _, operand := range slices.Backward(operands) {
		if t.fails != nil && operation == record.OpCoalesce {
			t.fails = op("$and", isNull(operand.value), t.fails)
		} else if t.fails != nil {
			t.fails = op("$and", op("$ne", operand.value, decisive), t.fails)
		}
		t.fails, values = anyOf(operand.fails, t.fails), slices.Insert(values, 0, operand.value)
		t.bounded, t.whole, t.scale = t.bounded && operand.bounded, max(t.whole, operand.whole), max(t.scale, operand.scale)
	}
	if operation == record.OpCoalesce {
		t.value = op("$ifNull", append(values, nil)...)
	} else {
		t.value = let(op("$cond", op("$in", decisive, "$$a"), decisive, op("$cond", op("$in", nil, "$$a"), nil, !decisive)), bson.A(values))
	}
	return t
}

// calculate works in Decimal128, and takes only what that has the digits for. An integer that lacks them is out of its type's range anyway.
func (k *compiler) calculate(e record.Expr, a, b compiled) compiled {
	t := compiled{bounded: true, whole: max(a.whole, b.whole) + 1, scale: max(a.scale, b.scale), fails: anyOf(a.fails, b.fails)}
	if e.Op == "*" {
		t.whole, t.scale = a.whole+b.whole, a.scale+b.scale
	}
	var decimals []any
	for i, operand := range []compiled{a, b} {
		decimals = append(decimals, op("$multiply", powerOfTen(0, ""), operand.value))
		if kind := e.Operands[i].Op; kind == record.OpColumn || kind == record.OpCoalesce { // MongoDB would round a driver's longer double
			long := op("$gte", op("$abs", "$$a"), powerOfTen(doubleDigits-operand.scale, ""))
			t.fails = anyOf(t.fails, let(op("$cond", op("$eq", op("$type", "$$a"), "double"), long, false), operand.value))
		}
	}
	t.value = op(arithmetic[e.Op], decimals...)
	if most, integer := largest[e.Type]; integer {
		t.whole, t.fails = integerDigits[e.Type], anyOf(t.fails, unlessNull(op("$or", op("$gt", "$$a", most), op("$lt", "$$a", -most-1)), t.value))
	}
	k.failed = !a.bounded || !b.bounded || t.whole+t.scale > decimalDigits
	return t
}

// let names one or two values $$a and $$b within an expression.
func let(in any, values ...any) bson.D {
	var names bson.D
	for i, value := range values {
		names = append(names, bson.E{Key: "ab"[i : i+1], Value: value})
	}
	return bson.D{{Key: "$let", Value: bson.D{{Key: "vars", Value: names}, {Key: "in", Value: in}}}}
}

// unlessNull is let, and null if any of the values is.
func unlessNull(in any, values ...any) bson.D {
	return let(op("$cond", op("$in", nil, bson.A{"$$a", "$$b"}[:len(values)]), nil, in), values...)
}

func isNull(value any) bson.D { return op("$eq", value, nil) }

// anyOf joins the conditions that are set. It is nil if none is.
func anyOf(conditions ...any) any {
	conditions = slices.DeleteFunc(slices.Clone(conditions), func(c any) bool { return c == nil })
	if len(conditions) == 0 {
		return nil
	}
	return op("$or", conditions...)
}

func search(operator string, text any, pattern string) bson.D {
	return bson.D{{Key: operator, Value: bson.D{{Key: "input", Value: text}, {Key: "regex", Value: literal(pattern)}}}}
}

func literal(value any) bson.D { return bson.D{{Key: "$literal", Value: value}} }
