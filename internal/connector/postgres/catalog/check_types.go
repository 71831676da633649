package catalog

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/postgres/expression"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
)

// This file has the types, constants, casts and patterns that a checkReader takes.

var (
	// checkedTypes are, beside enums, those whose values an expression may look at.
	checkedTypes = map[string]record.Type{
		"boolean": record.Bool, "smallint": record.Int16, "integer": record.Int32, "bigint": record.Int64, "numeric": record.Decimal,
		"real": record.Float32, "double precision": record.Float64, "text": record.Text, "character varying": record.Text, "bpchar": record.Text,
		"uuid": record.UUID, "date": record.Date, "timestamp with time zone": record.Timestamp, "timestamp without time zone": record.LocalTimestamp,
	}
	// numberTypes has the exact ones, from the narrowest.
	numberTypes     = []string{"smallint", "integer", "bigint", "numeric"}
	orderedFamilies = []string{"number", "float", "boolean", "date", "timestamp with time zone", "timestamp without time zone"}
)

// family names the types that are compared with each other by their values alone.
func family(typ string) string {
	switch {
	case slices.Contains(numberTypes, typ):
		return "number"
	case checkedTypes[typ].IsFloat():
		return "float"
	case isText(typ):
		return "text"
	}
	return typ
}

// kindOf returns the typtype of a type that some column has.
func (f *facts) kindOf(typ string) string {
	for _, t := range f.types {
		if t.SQL == typ {
			return t.Kind
		}
	}
	return ""
}

func (f *facts) isChecked(typ string) bool { return checkedTypes[typ] != "" || f.kindOf(typ) == "e" }

// typeOfBare returns the type of a number that is printed with no cast.
func typeOfBare(text string) string {
	if strings.Contains(text, ".") {
		return "numeric"
	}
	return "integer"
}

func (r *checkReader) constant(text, typ string) term {
	codec := value.Codec{Type: cmp.Or(checkedTypes[typ], record.Literal)}
	row, err := codec.AppendParsed(nil, []byte(text))
	if r.require(err == nil && r.isChecked(typ)); r.failed {
		return term{}
	}
	v, _ := row.Next()
	return term{record.Expr{Op: record.OpConstant, Type: codec.Type, Value: v.Bytes}, typ}
}

// cast takes those that change no value, and those of a constant to a float.
func (r *checkReader) cast(n expression.Node, typ string) term {
	if inner := n; checkedTypes[typ].IsFloat() {
		if n.Form == expression.Cast && slices.Contains(numberTypes, n.Text) {
			inner = n.Operands[0]
		}
		if inner.Form == expression.Constant {
			f, err := strconv.ParseFloat(inner.Text, map[string]int{"real": 32, "double precision": 64}[typ])
			r.require(err == nil)
			return term{record.Expr{Op: record.OpConstant, Type: checkedTypes[typ], Value: record.FloatValue(f).Bytes}, typ}
		}
	}
	t := r.term(n)
	switch from := slices.Index(numberTypes, t.typ); {
	case t.typ == "boolean" && typ == "integer":
		return apply(record.OpCount, typ, t)
	case from >= 0 && (typ == "double precision" || isText(typ)):
		r.forGateway = true
	case t.typ == "bpchar" && isText(typ):
		t = unpadded(t)
	default:
		r.require(t.typ == typ || from >= 0 && slices.Index(numberTypes, typ) > from || t.typ == "real" && typ == "double precision" ||
			(isText(t.typ) || r.kindOf(t.typ) == "e") && (isText(typ) || typ == "bpchar"))
	}
	return term{t.Expr, typ}
}

// unpadded drops the blanks that a char(n) ends with, which count for nothing.
func unpadded(t term) term {
	if t.typ != "bpchar" {
		return t
	} else if t.Op == record.OpConstant {
		t.Value = bytes.TrimRight(t.Value, " ")
		return t
	}
	return apply(record.OpTrimEnd, t.typ, t)
}

// plainPattern matches the regular expressions that mean the same to PostgreSQL, in any locale, as to PCRE. It
// repeats no group, on which PCRE could give up. Its groups are all but a final anchor, and that anchor.
var plainPattern = func() *regexp.Regexp {
	const (
		member = `(?:[a-z]-[a-z]|[A-Z]-[A-Z]|\d-\d|[\w +%@/])`
		class  = `\[\^?` + member + `(?:` + member + `|[.:])*-?\]`
		atom   = `(?:[\w .@:/,=%#-]|\\[.+*?()|$^]|` + class + `)`
		repeat = `(?:[*+?]|\{\d{1,3}(?:,\d{0,3})?\})?`
	)
	return regexp.MustCompile(`^(\^?(?:` + atom + repeat + `|\(|\)\??|\|)*)(\$?)$`)
}()

func (r *checkReader) match(text, pattern term) term {
	parts := plainPattern.FindSubmatch(pattern.Value)
	if r.require(parts != nil && pattern.Op == record.OpConstant && pattern.typ == "text" && text.Type == record.Text && r.countsCharacters()); r.failed {
		return term{}
	}
	// To PostgreSQL a dot is a newline too, and $ is only the very end.
	pattern.Value = slices.Concat([]byte("(?s)"), parts[1], bytes.Replace(parts[2], []byte("$"), []byte(`\z`), 1))
	_, err := regexp.Compile(string(pattern.Value))
	r.require(err == nil)
	return condition(record.OpMatches, text, pattern)
}
