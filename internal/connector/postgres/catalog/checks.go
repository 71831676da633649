package catalog

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/postgres/expression"
	"github.com/tidemark/tidemark/internal/core/record"
)

// checkReader turns a printed expression into a record.Expr.
type checkReader struct {
	ruleReader
	// numbers has each column's number by its name in the expression.
	numbers map[string]int
	// failed says that some part has a form that no Expr means exactly.
	failed bool
	// forGateway says that some part has a form which the gateway can compute, and a validator cannot.
	forGateway bool
}

// term is an expression with the name of its type on the server, which casts may have widened.
type term struct {
	record.Expr
	typ string
}

// read returns the Expr of an expression's text.
func (r *checkReader) read(text string) (_ term, ok bool) {
	nodes, err := expression.Parse(text)
	if err != nil || len(nodes) != 1 {
		return term{}, false
	}
	t := r.term(nodes[0])
	return t, !r.failed && !r.forGateway
}

// computed returns the condition that a generated column has the value of an expression.
func (r *checkReader) computed(column int, text string) (_ term, ok bool) {
	value, ok := r.read(text)
	stored := r.column(column)
	// For any other type, storing the value may change it.
	exact := family(stored.typ) == "number" || stored.typ == "boolean" || stored.typ == "text"
	if ok && exact && family(stored.typ) == family(value.typ) {
		return condition(record.OpComputedAs, stored, value), true
	}
	alike := family(stored.typ) == family(value.typ) && checkedTypes[stored.typ] != "" || stored.typ == "numeric" && value.Type == record.Float64
	return condition(record.OpStoredFrom, stored, unpadded(value)), !r.failed && alike
}

func (r *checkReader) require(ok bool) { r.failed = r.failed || !ok }

func apply(op record.ExprOp, typ string, operands ...term) term {
	t := term{record.Expr{Op: op, Type: checkedTypes[typ]}, typ}
	for _, operand := range operands {
		t.Operands = append(t.Operands, operand.Expr)
	}
	return t
}

func condition(op record.ExprOp, operands ...term) term { return apply(op, "boolean", operands...) }

func negation(t term) term { return condition(record.OpNot, t) }

func (r *checkReader) term(n expression.Node) term {
	switch n.Form {
	case expression.Column:
		return r.column(slices.IndexFunc(r.relation.Table.Columns, func(c record.Column) bool { return c.Number == r.numbers[n.Text] }))
	case expression.Constant:
		return r.constant(n.Text, typeOfBare(n.Text))
	case expression.Cast:
		if n.Operands[0].Form == expression.Constant && n.Text != "real" && n.Text != "double precision" {
			return r.constant(n.Operands[0].Text, n.Text)
		}
		return r.cast(n.Operands[0], n.Text)
	case expression.Negative:
		t := r.term(n.Operands[0])
		r.forGateway = true
		return r.calculation("*", t, r.constant("-1", t.typ))
	case "= ANY", "<> ALL":
		return r.membership(n)
	case "IS NULL":
		return r.isNull(n.Operands[0])
	case "IS NOT NULL":
		return negation(r.isNull(n.Operands[0]))
	case expression.Call:
		return r.call(n)
	}
	return r.operation(n.Form, r.terms(n.Operands))
}

func (r *checkReader) terms(nodes []expression.Node) (terms []term) {
	for _, n := range nodes {
		terms = append(terms, r.term(n))
	}
	return terms
}

func (r *checkReader) operation(form string, operands []term) term {
	if v, ok := verdicts[form]; ok {
		t := condition(record.OpCoalesce, operands[0], r.constant(map[bool]string{true: "f", false: "t"}[v.is], "boolean"))
		if !v.holds() {
			return negation(t)
		}
		return t
	}
	switch op := record.ExprOp(strings.ToLower(form)); form {
	case "AND", "OR", "NOT":
		return condition(op, operands...)
	case "=", "<>", "<", "<=", ">", ">=":
		r.require(op == "=" || op == "<>" || slices.Contains(orderedFamilies, family(operands[0].typ)))
		return condition(op, r.compared(operands)...)
	case "IS DISTINCT FROM":
		a, b := operands[0], operands[1]
		return condition(record.OpCoalesce, r.operation("<>", operands), condition("<>", condition(record.OpIsNull, a), condition(record.OpIsNull, b)))
	case "+", "-", "*":
		return r.calculation(op, operands[0], operands[1])
	case "||":
		for _, t := range operands {
			r.require(t.typ == "text" || family(t.typ) == "number")
			r.forGateway = r.forGateway || t.typ != "text"
		}
		return apply(op, "text", operands...)
	case "~":
		return r.match(operands[0], operands[1])
	case "!~":
		return negation(r.match(operands[0], operands[1]))
	}
	r.failed = true
	return term{}
}

func (r *checkReader) calculation(op record.ExprOp, a, b term) term {
	typ := ""
	switch i, j := slices.Index(numberTypes, a.typ), slices.Index(numberTypes, b.typ); {
	case i >= 0 && j >= 0:
		return apply(op, numberTypes[max(i, j)], a, b)
	case a.typ == "real" && b.typ == "real":
		typ = "real"
	case family(a.typ) == "float" && family(b.typ) == "float":
		typ = "double precision"
	case a.typ == "date" && b.typ == "date":
		typ = "integer"
	case a.typ == "date" && b.typ == "integer", a.typ == "integer" && b.typ == "date":
		typ = "date"
	}
	r.forGateway = true
	r.require(typ != "")
	return apply(op, typ, a, b)
}

// column returns the term of the column at an index. The target may lack a generated one's value.
func (r *checkReader) column(index int) term {
	if r.require(index >= 0); r.failed {
		return term{}
	}
	c, base := r.relation.Table.Columns[index], r.relation.Columns[index]
	collation, err := r.equality(r.attribute(index).Collation)
	r.require(collation == nil && err == nil)
	return term{record.Expr{Op: record.OpColumn, Type: c.Type, Column: c.Number}, base.BaseSQL}
}

// isNull leaves out a composite, which counts as null when its fields are.
func (r *checkReader) isNull(n expression.Node) term {
	t := r.term(n)
	r.require(r.kindOf(t.typ) != "c")
	return condition(record.OpIsNull, t)
}

// compared returns operands of one family, as its operators see them.
func (r *checkReader) compared(operands []term) []term {
	operands = slices.Clone(operands)
	for i, t := range operands {
		r.require(r.isChecked(t.typ) && family(t.typ) == family(operands[0].typ))
		operands[i] = unpadded(t)
	}
	return operands
}

// membership reads IN and NOT IN, which the server prints with an array.
func (r *checkReader) membership(n expression.Node) term {
	list, casts := n.Operands[1], []string(nil)
	for ; list.Form == expression.Cast; list = list.Operands[0] {
		casts = append(casts, strings.TrimSuffix(list.Text, "[]"))
	}
	r.require(list.Form == expression.Array && len(list.Operands) > 0)
	operands := []term{r.term(n.Operands[0])}
	for _, element := range list.Operands {
		for _, typ := range slices.Backward(casts) {
			element = expression.Node{Form: expression.Cast, Text: typ, Operands: []expression.Node{element}}
		}
		operands = append(operands, r.term(element))
		r.require(operands[len(operands)-1].Op == record.OpConstant)
	}
	in := condition(record.OpIn, r.compared(operands)...)
	if n.Form == "<> ALL" {
		return negation(in)
	}
	return in
}

func (r *checkReader) call(n expression.Node) term {
	if n.Text == "num_nulls" || n.Text == "num_nonnulls" {
		sum := r.constant("0", "integer")
		for _, operand := range n.Operands {
			counted := r.isNull(operand)
			if n.Text == "num_nonnulls" {
				counted = negation(counted)
			}
			sum = apply("+", "integer", sum, apply(record.OpCount, "integer", counted))
		}
		return sum
	}
	operands := r.terms(n.Operands)
	ofText := len(operands) == 1 && checkedTypes[operands[0].typ] == record.Text
	switch {
	case n.Text == "COALESCE":
		r.require(r.isChecked(operands[0].typ) && !slices.ContainsFunc(operands, func(t term) bool { return t.typ != operands[0].typ }))
		return apply(record.OpCoalesce, operands[0].typ, operands...)
	case ofText && slices.Contains([]string{"length", "char_length", "character_length"}, n.Text):
		r.require(r.countsCharacters())
		return apply(record.OpLength, "integer", unpadded(operands[0]))
	case ofText && n.Text == "btrim":
		return apply(record.OpTrim, "text", operands...)
	}
	r.failed = true
	return term{}
}

// countsCharacters reports whether the server knows where a character ends.
func (f *facts) countsCharacters() bool { return f.encoding != "SQL_ASCII" }
