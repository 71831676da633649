package record

import (
	"encoding/json"
	"fmt"
)

// Check is a condition on each row, which a row breaks if it is false or cannot be computed. Null passes.
type Check struct {
	Name  string `json:"name"`
	Holds Expr   `json:"holds"`
}

// Checks are a table's.
type Checks []Check

// UnmarshalJSON leaves out those that were NOT VALID, which the plans of v0.6.0 and earlier releases have.
// A validator with one would refuse every update of the rows that break it.
func (c *Checks) UnmarshalJSON(text []byte) error {
	var stored []struct {
		Check
		NotValid bool `json:"not_valid"`
	}
	err := json.Unmarshal(text, &stored)
	*c = nil
	for _, check := range stored {
		if !check.NotValid {
			*c = append(*c, check.Check)
		}
	}
	return err
}

// OfGenerated reports whether it is no constraint of the source's, and only holds a generated column to its value.
func (c Check) OfGenerated() bool { return c.Holds.Op == OpComputedAs || c.Holds.Op == OpStoredFrom }

// Expr is an expression over one row, with PostgreSQL's meaning.
type Expr struct {
	Op ExprOp `json:"op"`
	// Type is that of the result. Arithmetic fails beyond the range of an integer type.
	Type Type `json:"type"`
	// Column is the Number of an OpColumn, and Value the bytes of an OpConstant.
	Column   int    `json:"column,omitempty"`
	Value    []byte `json:"value,omitempty"`
	Operands []Expr `json:"operands,omitempty"`
}

// ExprOp is what an Expr does: one of the constants, a comparison ("=", "<>", "<", "<=", ">", ">="), "+", "-", "*", or "||".
// Unless it says otherwise, a null operand makes the result null. Texts are only compared for equality, by their bytes.
type ExprOp string

// The operations that have no sign.
const (
	OpColumn   ExprOp = "column"
	OpConstant ExprOp = "constant"
	// OpAnd, OpOr and OpCoalesce look at no operand after the one that decides the result.
	OpAnd      ExprOp = "and"
	OpOr       ExprOp = "or"
	OpCoalesce ExprOp = "coalesce"
	OpNot      ExprOp = "not"
	// OpIsNull is never null.
	OpIsNull ExprOp = "is null"
	// OpIn looks for its first operand among the others, which are constants.
	OpIn ExprOp = "in"
	// OpCount is 1 for true and 0 for false.
	OpCount ExprOp = "count"
	// OpLength counts characters.
	OpLength ExprOp = "length"
	// OpTrim drops the blanks at both ends of a text, and OpTrimEnd those at its end.
	OpTrim    ExprOp = "trim"
	OpTrimEnd ExprOp = "trim end"
	// OpMatches searches a text for a constant pattern in PCRE's dialect.
	OpMatches ExprOp = "matches"
	// OpComputedAs holds if a generated column is null, or has the value of the second operand.
	OpComputedAs ExprOp = "computed as"
	// OpStoredFrom is OpComputedAs for the gateway alone. Its arithmetic may be on floats and dates, and a number may stand for a float or a text.
	OpStoredFrom ExprOp = "stored from"
)

// CheckReason is why either side refuses a row that breaks a check.
const CheckReason = "it breaks a check, or fits no partition"

// Reason is CheckReason, with the check's name.
func (c Check) Reason() string { return fmt.Sprintf("%s: constraint %q", CheckReason, c.Name) }

// GiveUpChecks leaves the table's checks to the application. The gateway still computes generated columns by theirs.
func (t *Table) GiveUpChecks() {
	var kept []Check
	for _, check := range t.Checks {
		if check.OfGenerated() {
			check.Holds.Op = OpStoredFrom
			kept = append(kept, check)
		} else {
			t.TakeOver(CheckTakeover, check.Name)
		}
	}
	t.Checks, t.Validations = kept, nil
}
