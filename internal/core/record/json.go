package record

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/core/record/jsontext"
)

// ParseJSON returns the canonical value that a JSON value stands for in this
// column. The error names the column and quotes no value.
func (c *Column) ParseJSON(text []byte) (Value, error) {
	if err := jsontext.Check(text); err != nil {
		return Value{}, c.fault(err)
	}
	value, _ := jsontext.Cut(text)
	v, err := c.parseJSON(value)
	return v, c.fault(err)
}

func (c *Column) fault(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("column %q: %w", c.Name, cause)
}

func (c *Column) parseJSON(value []byte) (Value, error) {
	switch {
	case value[0] == 'n' && c.NotNull:
		return Value{}, ErrNull
	case value[0] == 'n':
		return Value{}, nil
	case c.Type == Array:
		return c.parseArrayJSON(value)
	}
	text, err := c.Type.textInJSON(value)
	if err != nil {
		return Value{}, err
	}
	b, err := c.AppendParsed(nil, text)
	return ValueOf(b), err
}

// textInJSON returns a JSON value's text, if it is of the kind that the type takes.
func (t Type) textInJSON(value []byte) ([]byte, error) {
	number := value[0] == '-' || leadingDigits(value[:1]) == 1
	wanted := "a JSON string"
	switch t {
	case Bool:
		if wanted = "true or false"; value[0] == 't' || value[0] == 'f' {
			return value, nil
		}
	case Int16, Int32, Int64:
		if wanted = "a JSON number"; number {
			return value, nil
		}
	case Float32, Float64:
		if wanted = `a JSON number, "NaN", "Infinity" or "-Infinity"`; number {
			return value, nil
		}
		if s := string(value); s == `"NaN"` || s == `"Infinity"` || s == `"-Infinity"` {
			return jsontext.Unquote(value)
		}
	default:
		if value[0] == '"' {
			return jsontext.Unquote(value)
		}
	}
	return nil, fmt.Errorf("type %s takes %s", t, wanted)
}

func (c *Column) parseArrayJSON(value []byte) (Value, error) {
	var bounds []int64
	if value[0] == '{' {
		var err error
		if bounds, value, err = cutLowerBounds(value); err != nil {
			return Value{}, err
		}
	}
	if value[0] != '[' {
		return Value{}, errors.New("type array takes a JSON array")
	}
	builder := ArrayBuilder{MaxBytes: MaxRowBytes}
	element := c.ElementColumn()
	if err := element.parseListJSON(&builder, value, 0); err != nil {
		return Value{}, err
	}
	return builder.Value(bounds)
}

func cutLowerBounds(object []byte) (bounds []int64, values []byte, err error) {
	for name, value := range jsontext.Members(object) {
		switch {
		case string(name) == `"`+ValuesName+`"` && values == nil:
			values = value
		case string(name) == `"`+LowerBoundsName+`"` && bounds == nil && value[0] == '[':
			for text := range jsontext.Elements(value) {
				bound, err := parseInteger(Int32, text)
				if err != nil {
					return nil, nil, ErrLowerBounds
				}
				bounds = append(bounds, bound)
			}
		default:
			return nil, nil, ErrLowerBounds
		}
	}
	if values == nil || bounds == nil {
		return nil, nil, ErrLowerBounds
	}
	return bounds, values, nil
}

func (c *Column) parseListJSON(builder *ArrayBuilder, list []byte, depth int) error {
	if depth == MaxDimensions {
		return ErrArrayShape
	}
	length := 0
	for entry := range jsontext.Elements(list) {
		var v Value
		var err error
		if entry[0] == '[' {
			err = c.parseListJSON(builder, entry, depth+1)
		} else if v, err = c.parseJSON(entry); err == nil {
			err = builder.Add(depth, v)
		}
		if length++; err != nil {
			return err
		}
	}
	return builder.End(depth, length)
}

// AppendJSON appends a value of this column as JSON. One that is not present is null.
func (c *Column) AppendJSON(dst []byte, v Value) []byte { return c.appendJSON(dst, v, nil) }

// Spill is given the JSON so far, again and again while a row is written, and returns what is to be appended to.
type Spill func(text []byte) []byte

// spillBytes of a value are turned into JSON at a time. Three bytes are four of base64.
const spillBytes = 3 * (16 << 10)

func (spill Spill) on(text []byte) []byte {
	if spill == nil {
		return text
	}
	return spill(text)
}

func (c *Column) appendJSON(dst []byte, v Value, spill Spill) []byte {
	if c.Embeds != nil && v.State == Present {
		return c.Embeds.appendJSON(dst, v, spill)
	} else if c.Type != Array || v.State != Present {
		return c.Type.appendJSON(dst, v, spill)
	}
	dimensions, elements, err := v.CheckedArray()
	if err != nil {
		return Bytes.appendJSON(dst, v, spill) // damage is shown, not hidden
	}
	if StartsAtOne(dimensions) {
		return c.Element.appendListJSON(dst, dimensions, &elements, spill)
	}
	dst = append(dst, `{"`+LowerBoundsName+`":[`...)
	for i, d := range dimensions {
		dst = strconv.AppendInt(appendComma(dst, i), int64(d.LowerBound), 10)
	}
	dst = append(dst, `],"`+ValuesName+`":`...)
	return append(c.Element.appendListJSON(dst, dimensions, &elements, spill), '}')
}

// appendJSON appends an array of the rows, without their links.
func (e *Embedding) appendJSON(dst []byte, v Value, spill Spill) []byte {
	dst, written := append(dst, '['), 0
	for row := range v.Rows() {
		values := row.Values(nil, len(e.Table.Columns))
		for _, link := range e.Link {
			values[link].State = Unchanged
		}
		dst = e.Table.SpillRowJSON(appendComma(dst, written), NewRow(values...), spill)
		written++
	}
	return append(dst, ']')
}

func appendComma(dst []byte, index int) []byte {
	if index == 0 {
		return dst
	}
	return append(dst, ',')
}

func (t Type) appendListJSON(dst []byte, dimensions []Dimension, elements *Row, spill Spill) []byte {
	dst = append(dst, '[')
	for i := 0; len(dimensions) > 0 && i < int(dimensions[0].Length); i++ {
		if dst = appendComma(spill.on(dst), i); len(dimensions) > 1 {
			dst = t.appendListJSON(dst, dimensions[1:], elements, spill)
			continue
		}
		var v Value
		v, *elements = elements.Next()
		dst = t.appendJSON(dst, v, spill)
	}
	return append(dst, ']')
}

func (t Type) appendJSON(dst []byte, v Value, spill Spill) []byte {
	if v.State != Present {
		return append(dst, "null"...)
	}
	switch t {
	case Text, Literal, JSON, JSONB, Bytes:
		dst = append(dst, '"')
		for piece := range slices.Chunk(v.Bytes, spillBytes) {
			if t == Bytes {
				dst = spill.on(t.AppendText(dst, Value{State: Present, Bytes: piece}))
			} else {
				dst = spill.on(jsontext.AppendEscaped(dst, piece))
			}
		}
		return append(dst, '"')
	case Bool, Int16, Int32, Int64:
		return t.AppendText(dst, v)
	case Float32, Float64:
		if f := v.Float(); !math.IsNaN(f) && !math.IsInf(f, 0) {
			return t.AppendText(dst, v)
		}
	}
	return append(t.AppendText(append(dst, '"'), v), '"')
}
