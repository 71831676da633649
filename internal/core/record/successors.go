package record

import (
	"bytes"
	"math/big"
	"slices"
)

// The source judges each version of a row by the table's rules. This file says when a target that is sent only the next version loses no verdict.

// SameUniqueValues reports whether two whole rows agree on all that the table's unique indexes look at.
func (t *Table) SameUniqueValues(a, b Row) bool {
	differs := func(column int) bool { return differAt(a, b, column) }
	return !slices.ContainsFunc(t.Indexes, func(ix Index) bool {
		return ix.Unique && (slices.ContainsFunc(ix.Columns, differs) ||
			slices.ContainsFunc(slices.Concat(ix.Where...), func(test Test) bool { return differs(test.Column) }))
	})
}

func differAt(a, b Row, column int) bool {
	v, w := a.At(column), b.At(column)
	return v.State != w.State || !bytes.Equal(v.Bytes, w.Bytes)
}

// MayHideBreach reports whether a whole row may break one of the source's checks that its successor keeps.
func (t *Table) MayHideBreach(row, next Row) bool {
	var changes func(Expr) bool
	changes = func(e Expr) bool {
		return e.Op == OpColumn && differAt(row, next, t.placeOf(e)) || slices.ContainsFunc(e.Operands, changes)
	}
	return slices.ContainsFunc(t.Checks, func(check Check) bool {
		return !check.OfGenerated() && changes(check.Holds) && t.truthOf(check.Holds, row) < truthNull
	})
}

// truth is that of a condition. The opposite of a known one is its negative.
type truth int

const (
	truthUnknown truth = iota - 2
	truthFalse
	truthNull
	truthTrue
)

func truthIf(holds bool) truth {
	if holds {
		return truthTrue
	}
	return truthFalse
}

// truthOf knows the conditions on nulls and on exact numbers.
func (t *Table) truthOf(e Expr, row Row) truth {
	switch e.Op {
	case OpAnd, OpOr:
		deciding := truthIf(e.Op == OpOr)
		result := -deciding
		for _, operand := range e.Operands {
			if found := t.truthOf(operand, row); found == deciding || found == truthUnknown {
				return found
			} else if found == truthNull {
				result = truthNull
			}
		}
		return result
	case OpNot:
		if found := t.truthOf(e.Operands[0], row); found != truthUnknown {
			return -found
		}
	case OpIsNull:
		if of := e.Operands[0]; of.Op == OpColumn {
			return truthIf(row.At(t.placeOf(of)).State != Present)
		}
	case "=", "<>", "<", "<=", ">", ">=":
		if x, y, known := t.operandsOf(e, row); known && (x == nil || y == nil) {
			return truthNull
		} else if known {
			order := x.Cmp(y)
			return truthIf(map[ExprOp]bool{"=": order == 0, "<>": order != 0, "<": order < 0, "<=": order <= 0, ">": order > 0, ">=": order >= 0}[e.Op])
		}
	}
	return truthUnknown
}

func (t *Table) operandsOf(e Expr, row Row) (x, y *big.Rat, known bool) {
	if len(e.Operands) != 2 {
		return nil, nil, false
	}
	x, xKnown := t.numberOf(e.Operands[0], row)
	y, yKnown := t.numberOf(e.Operands[1], row)
	return x, y, xKnown && yKnown
}

// numberOf returns the value of an integer or a finite decimal, which is nil for null. It knows none that is out of its type's range.
func (t *Table) numberOf(e Expr, row Row) (_ *big.Rat, known bool) {
	if !e.Type.IsInteger() && e.Type != Decimal || !slices.Contains([]ExprOp{OpColumn, OpConstant, "+", "-", "*"}, e.Op) {
		return nil, false
	}
	if len(e.Operands) > 0 {
		if _, _, known = t.operandsOf(e, row); !known {
			return nil, false
		}
	}
	text, known := t.evaluate(e, row.Values(nil, len(t.Columns)))
	if text == nil || !known {
		return nil, known
	}
	x, known := new(big.Rat).SetString(string(text))
	return x, known && (e.Type == Decimal || x.IsInt() && x.Num().BitLen() < map[Type]int{Int16: 16, Int32: 32, Int64: 64}[e.Type])
}
