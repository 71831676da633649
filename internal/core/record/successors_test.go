package record

import "testing"

func TestOnlyARowThatIsKnownToKeepItsChecksHidesNoBreach(t *testing.T) {
	a, b := Expr{Op: OpColumn, Type: Int32, Column: 1}, Expr{Op: OpColumn, Type: Decimal, Column: 2}
	zero := Expr{Op: OpConstant, Type: Int32, Value: IntValue(0).Bytes}
	of := func(op ExprOp, operands ...Expr) Expr { return Expr{Op: op, Type: Bool, Operands: operands} }
	twice := Expr{Op: "+", Type: Int32, Operands: []Expr{a, a}}
	unknown := of(OpIn, a, zero)
	for name, test := range map[string]struct {
		holds Expr
		a     Value
		b     string
		hides bool
	}{
		"kept":                 {of(">=", a, zero), IntValue(0), "1", false},
		"broken":               {of(">=", a, zero), IntValue(-1), "1", true},
		"null":                 {of(">=", a, zero), Value{}, "1", false},
		"not null":             {of(OpNot, of(OpIsNull, a)), Value{}, "1", true},
		"kept beside decimal":  {of("<", a, b), IntValue(1), "1.5", false},
		"broken by decimal":    {of("<", a, b), IntValue(2), "1.5", true},
		"not a number":         {of(">", a, b), IntValue(2), "NaN", true},
		"sum":                  {of(">", twice, zero), IntValue(1 << 29), "1", false},
		"sum out of range":     {of(">", twice, zero), IntValue(1 << 30), "1", true},
		"and":                  {of(OpAnd, of(">", a, zero), of(">", b, zero)), IntValue(1), "0", true},
		"or":                   {of(OpOr, of(">", a, zero), of(">", b, zero)), IntValue(0), "1", false},
		"neither":              {of(OpOr, of(">", a, zero), of(">", b, zero)), IntValue(0), "0", true},
		"unknown":              {of(OpNot, unknown), IntValue(1), "1", true},
		"decided before that":  {of(OpOr, of(">", a, zero), unknown), IntValue(1), "1", false},
		"broken in both alike": {of(">", b, zero), IntValue(1), "0", false},
	} {
		table := &Table{Columns: []Column{{Name: "a", Type: Int32, Number: 1}, {Name: "b", Type: Decimal, Number: 2}}, Checks: Checks{{Holds: test.holds}}}
		if got := table.MayHideBreach(NewRow(test.a, TextValue(test.b)), NewRow(IntValue(7), TextValue(test.b))); got != test.hides {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
