package value

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/core/record"
)

// maxDimensions is PostgreSQL's own limit.
const maxDimensions = 6

// appendArray reads an array as the server writes it: `[0:1]={"a b",NULL}`.
func (c Codec) appendArray(row record.Row, text []byte) (record.Row, error) {
	start := bytes.IndexByte(text, '{')
	if start < 0 {
		return nil, ErrFormat
	}
	bounds, text := text[:start], text[start:]
	if string(text) == "{}" {
		return row.Append(record.ArrayValue(nil, nil)), nil
	}
	dimensions := make([]record.Dimension, len(text)-len(bytes.TrimLeft(text, "{")))
	for i := range dimensions {
		dimensions[i].LowerBound = 1
		if len(bounds) > 0 {
			var lower []byte
			lower, bounds, _ = bytes.Cut(bounds[1:], []byte(":"))
			_, bounds, _ = bytes.Cut(bounds, []byte("]"))
			n, err := strconv.ParseInt(string(lower), 10, 32)
			if err != nil {
				return nil, ErrFormat
			}
			dimensions[i].LowerBound = int32(n)
		}
	}
	elements, err := c.parseElements(text, dimensions)
	return row.Append(record.ArrayValue(dimensions, elements)), err
}

// ParseSole returns a row with the only element of an array of this codec's values. It is nil if that is no such value.
func (c Codec) ParseSole(text string) record.Row {
	element := bytes.TrimSuffix(bytes.TrimPrefix([]byte(text), []byte("{")), []byte("}"))
	if quoted, ok := bytes.CutPrefix(element, []byte{'"'}); ok {
		element, _ = unquote(nil, quoted)
	}
	row, err := c.AppendParsed(nil, element)
	if err != nil {
		return nil
	}
	return row
}

// parseElements packs the elements between the braces and sets each dimension's length.
func (c Codec) parseElements(text []byte, dimensions []record.Dimension) (elements record.Row, err error) {
	elements = make(record.Row, 0, len(text))
	var unquoted []byte
	for depth := -1; len(text) > 0 && err == nil; {
		switch b := text[0]; {
		case b == '{' && depth+1 < len(dimensions):
			depth++
			dimensions[depth].Length, text = 1, text[1:]
		case b == '{' || depth < 0:
			return nil, ErrFormat
		case b == '}':
			depth, text = depth-1, text[1:]
		case b == c.Delimiter:
			dimensions[depth].Length, text = dimensions[depth].Length+1, text[1:]
		case b == '"':
			unquoted, text = unquote(unquoted[:0], text[1:])
			elements, err = Codec{Type: c.Element}.AppendParsed(elements, unquoted)
		default:
			end := 1
			for end < len(text) && text[end] != c.Delimiter && text[end] != '}' {
				end++
			}
			if string(text[:end]) == "NULL" {
				elements = elements.Append(record.Value{})
			} else {
				elements, err = Codec{Type: c.Element}.AppendParsed(elements, text[:end])
			}
			text = text[end:]
		}
	}
	return elements, err
}

// unquote appends text up to its closing quote, and returns what follows that.
func unquote(dst, text []byte) (unquoted, rest []byte) {
	for i := 0; i < len(text); i++ {
		if text[i] == '"' {
			return dst, text[i+1:]
		}
		if text[i] == '\\' && i+1 < len(text) {
			i++
		}
		dst = append(dst, text[i])
	}
	return dst, nil
}

func (c Codec) appendArrayText(dst []byte, v record.Value) ([]byte, error) {
	dimensions, elements, err := v.Array()
	if err != nil || len(dimensions) > maxDimensions {
		return nil, ErrFormat
	}
	if len(dimensions) == 0 {
		return append(dst, "{}"...), nil
	}
	count := 1
	for _, d := range dimensions {
		// Every element takes a byte at least, which bounds the loops below.
		if count *= int(d.Length); count < 1 || count > len(elements) {
			return nil, ErrFormat
		}
		dst = fmt.Appendf(dst, "[%d:%d]", d.LowerBound, int64(d.LowerBound)+int64(d.Length)-1)
	}
	dst, _, err = c.appendNested(append(dst, '='), dimensions, elements)
	return dst, err
}

func (c Codec) appendNested(dst []byte, dimensions []record.Dimension, elements record.Row) (_ []byte, rest record.Row, err error) {
	if len(dimensions) == 0 {
		element, rest := elements.Next()
		if element.State != record.Present {
			return append(dst, "NULL"...), rest, nil
		}
		text, err := Codec{Type: c.Element, XML: c.XML}.AppendText(nil, element)
		return appendQuoted(dst, text), rest, err
	}
	separator := byte('{')
	for range dimensions[0].Length {
		if dst, elements, err = c.appendNested(append(dst, separator), dimensions[1:], elements); err != nil {
			return nil, nil, err
		}
		separator = c.Delimiter
	}
	return append(dst, '}'), elements, nil
}

// Vector is one column of many rows: a text[] parameter in the binary format,
// which needs no quoting. The zero Vector is ready for use.
type Vector []byte

const vectorLengthOffset = 12

// Append adds a value. If that fails, it adds null.
func (v Vector) Append(c Codec, element record.Value) (Vector, error) {
	if v = v.appendNull(); element.State != record.Present {
		return v, nil
	}
	longer, err := c.AppendText(v, element)
	if err != nil {
		return v, err
	}
	return v.filledAs(longer), nil
}

// AppendText adds a string.
func (v Vector) AppendText(text string) Vector {
	v = v.appendNull()
	return v.filledAs(append(v, text...))
}

func (v Vector) appendNull() Vector {
	if v == nil {
		// One dimension, no flags, the element type, the length and the lower bound.
		for _, word := range [...]uint32{1, 0, pgtype.TextOID, 0, 1} {
			v = binary.BigEndian.AppendUint32(v, word)
		}
	}
	binary.BigEndian.PutUint32(v[vectorLengthOffset:], binary.BigEndian.Uint32(v[vectorLengthOffset:])+1)
	return append(v, 0xFF, 0xFF, 0xFF, 0xFF)
}

// filledAs makes v's last element, which is null, the bytes that longer has beyond v.
func (v Vector) filledAs(longer Vector) Vector {
	binary.BigEndian.PutUint32(longer[len(v)-4:], uint32(len(longer)-len(v)))
	return longer
}

// appendQuoted appends an element of an array, or a field of a composite.
func appendQuoted(dst, text []byte) []byte {
	dst = append(dst, '"')
	for _, b := range text {
		if b == '"' || b == '\\' {
			dst = append(dst, '\\')
		}
		dst = append(dst, b)
	}
	return append(dst, '"')
}
