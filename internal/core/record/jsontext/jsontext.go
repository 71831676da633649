// Package jsontext walks and writes JSON without decoding it, so that numbers
// stay exact and no character is replaced. Given text that Check has not
// accepted, its functions may give nonsense but do not panic or loop. They keep
// no state.
package jsontext

import (
	"bytes"
	"encoding/json"
	"errors"
	"iter"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// Errors name a cause and quote no text.
var (
	ErrUTF8      = errors.New("the text is not valid UTF-8")
	ErrSyntax    = errors.New("the text is not valid JSON, or is nested more than 10000 deep")
	ErrSurrogate = errors.New("the text has half of a surrogate pair")
)

// Check accepts one JSON value in UTF-8.
func Check(text []byte) error {
	if !utf8.Valid(text) {
		return ErrUTF8
	}
	if !json.Valid(text) {
		return ErrSyntax
	}
	return nil
}

// Skip drops the white space, commas and colons before the next token.
func Skip(text []byte) []byte {
	for len(text) > 0 && (text[0] <= ' ' || text[0] == ',' || text[0] == ':') {
		text = text[1:]
	}
	return text
}

// Cut splits text after its first value.
func Cut(text []byte) (value, rest []byte) {
	text = Skip(text)
	depth := 0
	for i := 0; i < len(text); {
		switch text[i] {
		case '"':
			i = stringEnd(text, i+1)
		case '{', '[':
			depth++
			i++
		case '}', ']':
			depth--
			i++
		default:
			for i++; i < len(text) && depth == 0 && !endsWord(text[i]); {
				i++
			}
		}
		if depth <= 0 {
			return text[:i], text[i:]
		}
	}
	return text, nil
}

func endsWord(c byte) bool { return c <= ' ' || c == ',' || c == '}' || c == ']' }

func stringEnd(text []byte, i int) int {
	for ; i < len(text); i++ {
		switch text[i] {
		case '"':
			return i + 1
		case '\\':
			i++
		}
	}
	return len(text)
}

// AtEnd reports whether the next token closes an object or an array.
func AtEnd(text []byte) bool {
	text = Skip(text)
	return len(text) == 0 || text[0] == '}' || text[0] == ']'
}

// Elements yields the values of an array, which starts at its bracket.
func Elements(array []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := array[1:]; !AtEnd(rest); {
			var value []byte
			if value, rest = Cut(rest); !yield(value) {
				return
			}
		}
	}
}

// Members yields the quoted names and the values of an object, which starts at its brace.
func Members(object []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		for rest := object[1:]; !AtEnd(rest); {
			var name, value []byte
			name, rest = Cut(rest)
			if value, rest = Cut(rest); !yield(name, value) {
				return
			}
		}
	}
}

// The characters with short escapes, and the letters that stand for them.
const (
	escaped       = "\"\\\b\f\n\r\t/"
	escapeLetters = `"\bfnrt/`
)

// Unquote returns a JSON string's content, which may point into it.
func Unquote(quoted []byte) ([]byte, error) {
	if len(quoted) < 2 || quoted[0] != '"' {
		return nil, ErrSyntax
	}
	rest := quoted[1 : len(quoted)-1]
	var content []byte
	for {
		before, after, found := bytes.Cut(rest, []byte{'\\'})
		if !found && content == nil {
			return rest, nil
		}
		if content = append(content, before...); !found {
			return content, nil
		}
		r, size, err := readEscape(after)
		if err != nil {
			return nil, err
		}
		content, rest = utf8.AppendRune(content, r), after[size:]
	}
}

// readEscape reads what follows a backslash.
func readEscape(text []byte) (r rune, size int, err error) {
	if len(text) > 0 {
		if i := bytes.IndexByte([]byte(escapeLetters), text[0]); i >= 0 {
			return rune(escaped[i]), 1, nil
		}
	}
	first, ok := readUnit(text, "u")
	if !ok {
		return 0, 0, ErrSyntax
	}
	if !utf16.IsSurrogate(first) {
		return first, len("uXXXX"), nil
	}
	second, _ := readUnit(text[len("uXXXX"):], `\u`)
	if r = utf16.DecodeRune(first, second); r == utf8.RuneError {
		return 0, 0, ErrSurrogate
	}
	return r, len(`uXXXX\uXXXX`), nil
}

func readUnit(text []byte, prefix string) (rune, bool) {
	digits, ok := bytes.CutPrefix(text, []byte(prefix))
	if !ok || len(digits) < 4 {
		return 0, false
	}
	unit, err := strconv.ParseUint(string(digits[:4]), 16, 16)
	return rune(unit), err == nil
}

// AppendQuoted appends text as a JSON string, escaped as PostgreSQL escapes it.
func AppendQuoted(dst, text []byte) []byte {
	return append(AppendEscaped(append(dst, '"'), text), '"')
}

// AppendEscaped appends what stands between the quotes. A text may be cut anywhere, and given in pieces.
func AppendEscaped(dst, text []byte) []byte {
	const hex = "0123456789abcdef"
	plain := 0
	for i, c := range text {
		if c >= ' ' && c != '"' && c != '\\' {
			continue
		}
		dst, plain = append(dst, text[plain:i]...), i+1
		if short := bytes.IndexByte([]byte(escaped), c); short >= 0 {
			dst = append(dst, '\\', escapeLetters[short])
		} else {
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
	}
	return append(dst, text[plain:]...)
}
