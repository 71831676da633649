package record

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"time"
)

// ErrNotComputed says that a write needs a generated value which only the source knows.
var ErrNotComputed = errors.New("only PostgreSQL computes its value")

// Compute returns the row that the op has made of old, with the generated values that need no source: those of sums, products,
// joined texts and COALESCE. Any other is ErrNotComputed. If trusted, the columns are the application's: a new value that the op
// gives is left, and one that cannot be computed may stay null, if it takes that.
func (op Op) Compute(old, row Row, trusted bool) (Row, error) {
	t := op.Table
	if op.Row == nil || !t.NeedsComputing(old, row) {
		return row, nil
	}
	values, given, changed := row.Values(nil, len(t.Columns)), op.Row.Values(nil, len(t.Columns)), t.changes(old, row)
	isNull := func(column int) bool { return values[column].State != Present }
	for i := range t.Columns {
		c, outdated := &t.Columns[i], old == nil || t.anyInput(i, changed)
		named := op.Row.Partial() && given[i].State != Unchanged || values[i].State == Present && changed(i)
		if !t.Computable(i) || !outdated && !changed(i) {
			continue
		}
		switch v, err := t.compute(i, values); {
		case trusted && named:
		case err == nil:
			values[i] = v
		case !errors.Is(err, ErrNotComputed):
			return nil, err
		case !outdated:
			values[i] = old.Values(nil, i+1)[i]
		case !trusted:
			return nil, c.fault(err)
		case values[i].State != Present && c.NeverNull:
			return nil, c.fault(fmt.Errorf("%w, and the migration has ended: give the value", err))
		case values[i].State != Present && (old != nil && changed(i) || old == nil && !t.anyInput(i, isNull)):
			return nil, c.fault(fmt.Errorf("%w, and the migration has ended: give the value, or first update it to null", err))
		}
		if c.NeverNull && isNull(i) && (outdated || named) {
			return nil, c.fault(errors.New("it is generated, and takes no null"))
		}
	}
	return NewRow(values...), nil
}

// compute returns the value of one generated column.
func (t *Table) compute(column int, values []Value) (v Value, err error) {
	at := slices.IndexFunc(t.Checks, func(check Check) bool { return check.OfGenerated() && t.placeOf(check.Holds.Operands[0]) == column })
	c := &t.Columns[column]
	if _, scale, _ := c.Digits(); at < 0 || scale < 0 {
		return v, ErrNotComputed
	}
	text, known := t.evaluate(t.Checks[at].Holds.Operands[1], values)
	if known && text != nil && t.Checks[at].Holds.Operands[1].Type == Float64 {
		text, known = doubleAs(c.Type, text)
	}
	if !known {
		return v, ErrNotComputed
	}
	if text != nil {
		b, err := c.AppendParsed([]byte{}, c.rounded(text))
		if err != nil {
			return v, c.fault(err)
		}
		v = c.Conform(ValueOf(b), false)
	}
	return v, c.CheckDeclared(v)
}

// rounded gives a number the column's scale. As on PostgreSQL, a half goes away from zero.
func (c *Column) rounded(text []byte) []byte {
	scale := c.Scale
	if c.Type.IsInteger() {
		scale = new(0)
	}
	if scale == nil {
		return text
	}
	for range 2 { // the second drops the sign of a zero
		if x, finite := new(big.Rat).SetString(string(text)); finite {
			text = []byte(x.FloatString(*scale))
		}
	}
	return text
}

func (t *Table) placeOf(column Expr) int {
	return slices.IndexFunc(t.Columns, func(c Column) bool { return c.Number == column.Column })
}

// evaluate returns the text of an expression's value, which is nil for null.
func (t *Table) evaluate(e Expr, values []Value) (text []byte, known bool) {
	var operands [][]byte
	for _, operand := range e.Operands {
		if text, known = t.evaluate(operand, values); !known || text != nil && e.Op == OpCoalesce {
			return text, known
		}
		operands = append(operands, text)
	}
	switch e.Op {
	case OpConstant:
		return exactText(e.Type, ValueOf(e.Value)), true
	case OpColumn:
		if i := t.placeOf(e); values[i].State == Present {
			return exactText(t.Columns[i].Type, values[i]), true
		}
		return nil, true
	case OpTrimEnd:
		return operands[0][:len(bytes.TrimRight(operands[0], " "))], true
	case OpCoalesce:
		return nil, true
	case "+", "-", "*", "||":
		switch {
		case slices.ContainsFunc(operands, func(text []byte) bool { return text == nil }):
			return nil, true
		case e.Op == "||":
			return append([]byte{}, bytes.Join(operands, nil)...), true
		case e.Type.IsFloat():
			return calculateFloats(e, operands[0], operands[1])
		case e.Type == Date || e.Operands[0].Type == Date:
			return calculateDays(e, operands)
		}
		return calculate(e.Op, operands[0], operands[1])
	}
	return nil, false
}

// exactText writes a float of either width as a double.
func exactText(t Type, v Value) []byte {
	if t.IsFloat() {
		t = Float64
	}
	return t.AppendText([]byte{}, v)
}

// calculateFloats knows no result that PostgreSQL would refuse as out of range.
func calculateFloats(e Expr, a, b []byte) (text []byte, known bool) {
	x, xErr := strconv.ParseFloat(string(a), 64)
	y, yErr := strconv.ParseFloat(string(b), 64)
	result := map[ExprOp]float64{"+": x + y, "-": x - y, "*": x * y}[e.Op]
	if e.Type == Float32 {
		result = float64(float32(result))
	}
	underflows := e.Op == "*" && result == 0 && x != 0 && y != 0
	return exactText(e.Type, FloatValue(result)), xErr == nil && yErr == nil && !math.IsInf(result, 0) && !underflows
}

// doubleAs converts a double as PostgreSQL does, which gives a numeric 15 digits of it.
func doubleAs(t Type, text []byte) (_ []byte, known bool) {
	if t != Decimal {
		return calculateFloats(Expr{Op: "*", Type: t}, text, []byte("1"))
	}
	x, err := strconv.ParseFloat(string(text), 64)
	if err == nil {
		x, err = strconv.ParseFloat(strconv.FormatFloat(x, 'g', 15, 64), 64)
	}
	if x == 0 {
		x = 0 // A numeric zero has no sign.
	}
	return strconv.AppendFloat(nil, x, 'f', -1, 64), err == nil && !math.IsInf(x, 0)
}

// calculateDays moves a date by some days, or counts those between two. It knows only the years 1 to 9999.
func calculateDays(e Expr, operands [][]byte) (text []byte, known bool) {
	const daySeconds = 24 * 60 * 60
	for i, operand := range operands {
		if date, err := time.Parse(time.DateOnly, string(operand)); err == nil {
			operands[i] = strconv.AppendInt(nil, date.Unix()/daySeconds, 10)
		}
	}
	if text, known = calculate(e.Op, operands[0], operands[1]); e.Type != Date {
		return text, known
	}
	days, err := strconv.ParseInt(string(text), 10, 32)
	date := time.Unix(days*daySeconds, 0).UTC()
	return date.AppendFormat(nil, time.DateOnly), err == nil && date.Year() >= 1 && date.Year() <= 9999
}

// calculate gives a result PostgreSQL's scale. It knows only finite numbers.
func calculate(op ExprOp, a, b []byte) (text []byte, known bool) {
	x, xKnown := new(big.Rat).SetString(string(a))
	y, yKnown := new(big.Rat).SetString(string(b))
	if !xKnown || !yKnown {
		return nil, false
	}
	_, aFraction, _ := bytes.Cut(a, []byte("."))
	_, bFraction, _ := bytes.Cut(b, []byte("."))
	if op == "*" {
		return []byte(x.Mul(x, y).FloatString(len(aFraction) + len(bFraction))), true
	}
	if op == "-" {
		y.Neg(y)
	}
	return []byte(x.Add(x, y).FloatString(max(len(aFraction), len(bFraction)))), true
}
