// Package expression reads expressions as pg_get_expr prints them: every
// operation in parentheses, keywords in upper case, and other names in lower
// case or quoted. It knows only the forms that a rule on a document can have.
package expression

import (
	"errors"
	"regexp"
	"slices"
	"strings"
)

// ErrUnknown says that an expression has a form that this package does not read.
var ErrUnknown = errors.New("an expression of an unknown form")

// Node is an expression.
type Node struct {
	// Form is one of the constants below, or an operator as it is printed:
	// "AND", "NOT", "<=", "= ANY", "IS NOT NULL", "IS DISTINCT FROM".
	Form string
	// Text is a Column's or a Call's name, a Constant's text, or a Cast's type.
	Text     string
	Operands []Node
}

// The forms that are no operators.
const (
	Column   = "column"
	Constant = "constant"
	Cast     = "cast"
	Call     = "call"
	Array    = "array"
	Negative = "negative"
)

// DomainValue is the Column that a domain's check is about.
const DomainValue = "VALUE"

var (
	tokenPattern = regexp.MustCompile(`'(?:[^']|'')*'|"(?:[^"]|"")*"|\d[\d.]*|\w+|::|[-+*/<>=~!@#%^&|?]+|\S`)
	namePattern  = regexp.MustCompile(`^["a-z_]`)

	comparisons = []string{"=", "<>", "<", "<=", ">", ">="}
	// infixes are the other operators.
	infixes = []string{"+", "-", "*", "||", "~", "!~"}
	afterIs = []string{"NOT", "NULL", "TRUE", "FALSE", "DISTINCT", "FROM"}
)

// Parse reads a list of expressions with commas between them. Empty text has none.
func Parse(text string) ([]Node, error) {
	p := parser{tokens: tokenPattern.FindAllString(text, -1)}
	if nodes := p.list(""); !p.failed {
		return nodes, nil
	}
	return nil, ErrUnknown
}

// parser takes tokens from the front. Past the end, and after a failure, every token is empty.
type parser struct {
	tokens []string
	failed bool
}

func (p *parser) peek() string {
	if p.failed || len(p.tokens) == 0 {
		return ""
	}
	return p.tokens[0]
}

func (p *parser) next() string {
	token := p.peek()
	p.tokens = p.tokens[min(1, len(p.tokens)):]
	return token
}

func (p *parser) takes(token string) bool { return p.peek() == token && p.next() == token }

func (p *parser) expect(token string) { p.failed = !p.takes(token) || p.failed }

func (p *parser) list(end string) (nodes []Node) {
	for more := p.peek() != end; more; more = p.takes(",") {
		nodes = append(nodes, p.operand())
	}
	p.expect(end)
	return nodes
}

// operation reads what stands between parentheses.
func (p *parser) operation() Node {
	if p.takes("NOT") {
		return Node{Form: "NOT", Operands: []Node{p.operand()}}
	} else if p.takes("-") {
		return Node{Form: Negative, Operands: []Node{p.operand()}}
	}
	first := p.operand()
	n := Node{Form: p.peek(), Operands: []Node{first}}
	switch {
	case n.Form == "AND" || n.Form == "OR":
		for p.takes(n.Form) {
			n.Operands = append(n.Operands, p.operand())
		}
	case p.takes("IS"):
		for slices.Contains(afterIs, p.peek()) {
			n.Form += " " + p.next()
		}
		if strings.HasSuffix(n.Form, "FROM") {
			n.Operands = append(n.Operands, p.operand())
		}
	case slices.Contains(comparisons, n.Form) || slices.Contains(infixes, n.Form):
		if p.next(); p.peek() == "ANY" || p.peek() == "ALL" {
			n.Form += " " + p.next()
		}
		n.Operands = append(n.Operands, p.operand())
	default:
		return first
	}
	return n
}

func (p *parser) operand() Node {
	n := p.primary()
	for p.takes("::") {
		var words []string
		for namePattern.MatchString(p.peek()) || slices.Contains([]string{".", "["}, p.peek()) {
			if words = append(words, p.next()); words[len(words)-1] == "[" {
				p.expect("]")
			}
		}
		n = Node{Form: Cast, Text: typeSpacing.Replace(strings.Join(words, " ")), Operands: []Node{n}}
	}
	return n
}

var typeSpacing = strings.NewReplacer(" . ", ".", " [", "[]")

func (p *parser) primary() Node {
	switch token := p.next(); {
	case token == "(":
		defer p.expect(")")
		return p.operation()
	case token == "ARRAY":
		p.expect("[")
		return Node{Form: Array, Operands: p.list("]")}
	case token == "TRIM":
		for _, word := range []string{"(", "BOTH", "FROM"} {
			p.expect(word)
		}
		return Node{Form: Call, Text: "btrim", Operands: p.list(")")}
	case token == DomainValue:
		return Node{Form: Column, Text: token}
	case token == "true" || token == "false":
		return Node{Form: Cast, Text: "boolean", Operands: []Node{{Form: Constant, Text: token[:1]}}}
	case len(token) > 1 && token[0] == '\'':
		return Node{Form: Constant, Text: unquote(token)}
	case token != "" && '0' <= token[0] && token[0] <= '9':
		return Node{Form: Constant, Text: token}
	case p.takes("("):
		return Node{Form: Call, Text: token, Operands: p.list(")")}
	case len(token) > 1 && token[0] == '"':
		return Node{Form: Column, Text: unquote(token)}
	default:
		p.failed = p.failed || !namePattern.MatchString(token)
		return Node{Form: Column, Text: token}
	}
}

func unquote(token string) string {
	quote := token[:1]
	return strings.ReplaceAll(token[1:len(token)-1], quote+quote, quote)
}
