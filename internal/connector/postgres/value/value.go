// Package value converts between PostgreSQL's wire formats and record values.
//
// Queries return fixed-width types and bytea in the binary format and all else
// as text. The log gives everything as text, because its binary option is all
// or nothing and a Literal is the server's text. Writes are text. Every text
// form assumes Settings and Styles. Nothing here has state, and no error holds a value.
package value

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/tidemark/tidemark/internal/core/record"
)

// ErrFormat reports bytes that are not a value of their column's type.
var ErrFormat = errors.New("not a value of the column's type")

// Codec converts the values of one column.
type Codec struct {
	Type record.Type
	// Element and Delimiter describe an Array.
	Element   record.Type
	Delimiter byte
	// XML is set if the values, or their elements, have any.
	XML *XML
}

// The wire's format codes.
const (
	TextFormat   int16 = 0
	BinaryFormat int16 = 1
)

// Format returns the format in which queries should return the column.
func (c Codec) Format() int16 {
	switch c.Type {
	case record.Decimal, record.Array, record.Literal, record.JSON, record.JSONB:
		return TextFormat
	default:
		return BinaryFormat
	}
}

// AppendResult appends to row a query's value, which is in c.Format or nil for null.
func (c Codec) AppendResult(row record.Row, wire []byte) (record.Row, error) {
	if wire == nil {
		return row.Append(record.Value{}), nil
	}
	switch c.Type {
	case record.Array:
		return c.appendArray(row, wire)
	case record.Int16:
		if len(wire) == 2 {
			return appendInt(row, int64(int16(binary.BigEndian.Uint16(wire)))), nil
		}
	case record.Int32, record.Date:
		if len(wire) == 4 {
			return appendInt(row, c.widen(int32(binary.BigEndian.Uint32(wire)))), nil
		}
	case record.Float32:
		if len(wire) == 4 {
			return appendFloat(row, float64(math.Float32frombits(binary.BigEndian.Uint32(wire)))), nil
		}
	case record.Float64:
		if len(wire) == 8 {
			return appendFloat(row, math.Float64frombits(binary.BigEndian.Uint64(wire))), nil
		}
	case record.JSONB:
		return appendJSONB(row, wire)
	default:
		return row.Append(record.ValueOf(wire)), nil
	}
	return nil, ErrFormat
}

// appendJSONB puts names in the order that they have in UTF-8. The server orders them by their bytes in its own encoding.
func appendJSONB(row record.Row, text []byte) (_ record.Row, err error) {
	if !record.IsASCII(text) {
		text, err = record.AppendJSONB(make([]byte, 0, len(text)), text)
	}
	return row.Append(record.ValueOf(text)), formatError(err != nil)
}

// widen keeps a date's infinities at the extremes.
func (c Codec) widen(n int32) int64 {
	switch {
	case c.Type == record.Date && n == math.MaxInt32:
		return math.MaxInt64
	case c.Type == record.Date && n == math.MinInt32:
		return math.MinInt64
	}
	return int64(n)
}

func appendInt(row record.Row, n int64) record.Row {
	return binary.BigEndian.AppendUint64(appendSize(row, 8), uint64(n))
}

func appendFloat(row record.Row, f float64) record.Row {
	return appendInt(row, int64(record.FloatBits(f)))
}

// appendSize starts a value whose bytes the caller appends.
func appendSize(row record.Row, size int) record.Row {
	return binary.AppendUvarint(row, uint64(size)+uint64(record.Present))
}
