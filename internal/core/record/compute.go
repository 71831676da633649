package record

import (
	"bytes"
	"math/big"
	"slices"
)

// Compute returns the row that the op has made of old, with the generated values that need no source: those of sums, products,
// joined texts and COALESCE. If trusted, a new value that the op itself gives is left.
func (op Op) Compute(old, row Row, trusted bool) (Row, error) {
	t := op.Table
	if op.Row == nil || !t.NeedsComputing(old, row) {
		return row, nil
	}
	values, given, changed := row.Values(nil, len(t.Columns)), op.Row.Values(nil, len(t.Columns)), t.changes(old, row)
	for _, check := range t.Checks {
		if !check.OfGenerated() {
			continue
		}
		i := t.placeOf(check.Holds.Operands[0])
		if named := op.Row.Partial() && given[i].State != Unchanged; trusted && (named || values[i].State == Present && changed(i)) {
			continue
		}
		text, known := t.evaluate(check.Holds.Operands[1], values)
		if !known {
			continue
		}
		c := &t.Columns[i]
		if values[i] = (Value{}); text != nil {
			b, err := c.AppendParsed([]byte{}, text)
			if err != nil {
				return nil, c.fault(err)
			}
			values[i] = c.Conform(ValueOf(b), false)
		}
		if err := c.CheckDeclared(values[i]); err != nil {
			return nil, err
		}
	}
	return NewRow(values...), nil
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
		return e.Type.AppendText([]byte{}, ValueOf(e.Value)), true
	case OpColumn:
		if i := t.placeOf(e); values[i].State == Present {
			return t.Columns[i].Type.AppendText([]byte{}, values[i]), !t.Columns[i].Type.IsFloat() // a float's text depends on its width
		}
		return nil, true
	case OpCoalesce:
		return nil, true
	case "+", "-", "*", "||":
		if slices.ContainsFunc(operands, func(text []byte) bool { return text == nil }) {
			return nil, true
		} else if e.Op == "||" {
			return append([]byte{}, bytes.Join(operands, nil)...), true
		}
		return calculate(e.Op, operands[0], operands[1])
	}
	return nil, false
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
