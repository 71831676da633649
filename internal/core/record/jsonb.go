package record

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record/jsontext"
)

// maxJSONBBytes is PostgreSQL's limit. Exponents make a short text expand.
const maxJSONBBytes = 1<<28 - 1

// ErrNUL reports text that PostgreSQL cannot hold.
var ErrNUL = errors.New("the text holds a NUL character")

// CompareJSONBNames orders the names of an object in jsonb's normal form.
func CompareJSONBNames(a, b []byte) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), bytes.Compare(a, b))
}

// AppendJSONB appends the normal form of a JSON text: names in order with the
// last of any duplicates, numbers in plain digits, and one space after each
// comma and colon.
func AppendJSONB(dst, text []byte) ([]byte, error) {
	if err := jsontext.Check(text); err != nil {
		return nil, err
	}
	n := jsonbWriter{out: dst, rest: text, limit: len(dst) + min(maxJSONBBytes, 2*len(text)+MaxRowBytes)}
	if err := n.value(); err != nil {
		return nil, err
	}
	return n.out, nil
}

// jsonbWriter moves valid JSON from rest to out.
type jsonbWriter struct {
	out, rest []byte
	limit     int
}

// jsonbMember is where a name and its value stand in out.
type jsonbMember struct {
	name       []byte
	start, end int
}

func (n *jsonbWriter) value() (err error) {
	if len(n.out) > n.limit {
		return ErrSwollen
	}
	var word []byte
	switch n.rest = jsontext.Skip(n.rest); n.rest[0] {
	case '{':
		return n.object()
	case '[':
		return n.array()
	case '"':
		_, err = n.text()
	case 't', 'f', 'n':
		word, n.rest = jsontext.Cut(n.rest)
		n.out = append(n.out, word...)
	default:
		word, n.rest = jsontext.Cut(n.rest)
		n.out, err = AppendDecimal(n.out, word, nil)
	}
	return err
}

func (n *jsonbWriter) text() ([]byte, error) {
	var quoted []byte
	quoted, n.rest = jsontext.Cut(n.rest)
	content, err := jsontext.Unquote(quoted)
	if bytes.IndexByte(content, 0) >= 0 {
		return nil, ErrNUL
	}
	n.out = jsontext.AppendQuoted(n.out, content)
	return content, err
}

func (n *jsonbWriter) bracket() {
	n.rest = jsontext.Skip(n.rest)
	n.out, n.rest = append(n.out, n.rest[0]), n.rest[1:]
}

func (n *jsonbWriter) array() error {
	n.bracket()
	for separator := ""; !jsontext.AtEnd(n.rest); separator = ", " {
		n.out = append(n.out, separator...)
		if err := n.value(); err != nil {
			return err
		}
	}
	n.bracket()
	return nil
}

func (n *jsonbWriter) object() error {
	n.bracket()
	var members []jsonbMember
	ordered := true
	for separator := ""; !jsontext.AtEnd(n.rest); separator = ", " {
		n.out = append(n.out, separator...)
		start := len(n.out)
		name, err := n.text()
		if err != nil {
			return err
		}
		n.out = append(n.out, ": "...)
		if err := n.value(); err != nil {
			return err
		}
		ordered = ordered && (members == nil || CompareJSONBNames(members[len(members)-1].name, name) < 0)
		members = append(members, jsonbMember{name, start, len(n.out)})
	}
	if !ordered {
		n.reorder(members)
	}
	n.bracket()
	return nil
}

func (n *jsonbWriter) reorder(members []jsonbMember) {
	start := members[0].start
	written := slices.Clone(n.out[start:])
	slices.SortStableFunc(members, func(a, b jsonbMember) int { return CompareJSONBNames(a.name, b.name) })
	n.out = n.out[:start]
	separator := ""
	for i, m := range members {
		if i+1 == len(members) || !bytes.Equal(m.name, members[i+1].name) {
			n.out = append(append(n.out, separator...), written[m.start-start:m.end-start]...)
			separator = ", "
		}
	}
}
