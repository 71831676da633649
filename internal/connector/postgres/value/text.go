package value

import (
	"bytes"
	"encoding/hex"
	"math"
	"strconv"

	"github.com/google/uuid"

	"github.com/tidemark/tidemark/internal/core/record"
)

// AppendParsed appends to row the value that the server wrote as text.
func (c Codec) AppendParsed(row record.Row, text []byte) (record.Row, error) {
	switch c.Type {
	case record.Bool:
		if string(text) == "t" {
			return append(appendSize(row, 1), 1), nil
		}
		return append(appendSize(row, 1), 0), formatError(string(text) != "f")
	case record.Int16, record.Int32, record.Int64:
		n, err := strconv.ParseInt(string(text), 10, 64)
		return appendInt(row, n), formatError(err != nil)
	case record.Float32, record.Float64:
		f, err := strconv.ParseFloat(string(text), c.floatBits())
		return appendFloat(row, f), formatError(err != nil)
	case record.Bytes:
		digits, ok := bytes.CutPrefix(text, []byte(`\x`))
		row, err := hex.AppendDecode(appendSize(row, len(digits)/2), digits)
		return row, formatError(!ok || err != nil)
	case record.UUID:
		id, err := uuid.ParseBytes(text)
		return append(appendSize(row, len(id)), id[:]...), formatError(err != nil)
	case record.Timestamp, record.LocalTimestamp, record.Date:
		n, ok := parseTime(text, c.Type)
		return appendInt(row, n), formatError(!ok)
	case record.Array:
		return c.appendArray(row, text)
	case record.JSONB:
		return appendJSONB(row, text)
	default:
		return row.Append(record.ValueOf(text)), nil
	}
}

// AppendText appends a present value as text for the server to read.
func (c Codec) AppendText(dst []byte, v record.Value) ([]byte, error) {
	switch c.Type {
	case record.Bool:
		if string(v.Bytes) == "\x01" {
			return append(dst, 't'), nil
		}
		return append(dst, 'f'), formatError(string(v.Bytes) != "\x00")
	case record.Int16, record.Int32, record.Int64:
		return strconv.AppendInt(dst, v.Int(), 10), formatError(len(v.Bytes) != 8)
	case record.Float32, record.Float64:
		f := v.Float()
		inexact := c.Type == record.Float32 && float64(float32(f)) != f && !math.IsNaN(f)
		return strconv.AppendFloat(dst, f, 'g', -1, c.floatBits()), formatError(len(v.Bytes) != 8 || inexact)
	case record.Bytes:
		return hex.AppendEncode(append(dst, `\x`...), v.Bytes), nil
	case record.UUID:
		return hex.AppendEncode(dst, v.Bytes), formatError(len(v.Bytes) != 16)
	case record.Timestamp, record.LocalTimestamp, record.Date:
		dst, ok := appendTime(dst, v.Int(), c.Type)
		return dst, formatError(!ok || len(v.Bytes) != 8)
	case record.Array:
		return c.appendArrayText(dst, v)
	default:
		return c.XML.appendPadded(dst, v.Bytes), nil
	}
}

func (c Codec) floatBits() int {
	if c.Type == record.Float32 {
		return 32
	}
	return 64
}

func formatError(failed bool) error {
	if failed {
		return ErrFormat
	}
	return nil
}

// Integer returns a value that a sequence could have given.
func (c Codec) Integer(v record.Value) (n int64, ok bool) {
	switch c.Type {
	case record.Int16, record.Int32, record.Int64:
		return v.Int(), v.State == record.Present
	case record.Decimal, record.Text:
		whole, _, _ := bytes.Cut(v.Bytes, []byte("."))
		n, err := strconv.ParseInt(string(whole), 10, 64)
		return n, err == nil
	default:
		return 0, false
	}
}
