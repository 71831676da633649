package record

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// ErrBeyondColumn reports a value that is of the column's type, and that no row has because the column is narrower.
var ErrBeyondColumn = errors.New("the column cannot hold the value")

// ErrTooWide is the ErrBeyondColumn of a value that PostgreSQL would refuse, and not trim or round.
var ErrTooWide = fmt.Errorf("%w", ErrBeyondColumn)

// PostgreSQL's limits. The ends are the first values past them.
const (
	maxNameValueBytes = 63
	FirstDay          = -2451545
	EndDay            = 2145031949
	FirstMicro        = FirstDay * secondsPerDay * 1_000_000
	EndMicro          = 9223371331200000000
)

// MaxBytes returns the most bytes that a Text value may have.
func (c *Column) MaxBytes() (most int, bounded bool) {
	return maxNameValueBytes, c.declared().head == "name"
}

// Conform returns a value as PostgreSQL would store it: a char(n) with its blanks, a timestamp rounded to the
// column's digits, and a range or a vector in its words. A key is not rounded or reworded, since that would make two keys one.
// JSON that the target holds nested is as that would give it back.
func (c *Column) Conform(v Value, inKey bool) Value {
	switch {
	case v.State != Present || c.Native == "":
	case c.Type == Array:
		return c.mapElements(v, func(element *Column, v Value) Value { return element.Conform(v, inKey) })
	case c.As == AsDocument:
		return c.Respelled(v)
	case c.IsVector() && !inKey:
		printed, _ := c.RewordVector(v.Bytes)
		return ValueOf(printed)
	case c.Type == Literal && !inKey:
		return ValueOf(rewordRange(c.declared().head, v.Bytes))
	case c.Width > 0:
		text := bytes.TrimRight(v.Bytes, " ")
		return ValueOf(append(bytes.Clone(text), bytes.Repeat([]byte{' '}, max(c.Width-utf8.RuneCount(text), 0))...))
	case (c.Type == Timestamp || c.Type == LocalTimestamp) && !inKey:
		if n, tick := v.Int(), c.Tick(); n%tick != 0 && n >= FirstMicro && n < EndMicro {
			rest := n % tick // it has n's sign, so halves go away from the year 2000
			return IntValue(n - rest + 2*rest/tick*tick)
		}
	}
	return v
}

// MaySwell reports whether a value can be many times longer than its text, by an exponent, a scale or a width.
func (c *Column) MaySwell() bool {
	return c.Type == Array || c.Type == JSONB || c.Type == Decimal || c.Type == Literal || c.Width > 0
}

// ConformedBytes is about the size of what Conform would return, which it does not build. It stops counting past MaxRowBytes.
func (c *Column) ConformedBytes(v Value) int {
	size := len(v.Bytes)
	if c.Width > 0 || c.HasLiterals() && c.declared().head == "numrange" {
		_ = c.eachScalar(v, func(c *Column, v Value) error {
			if size += max(len(c.Conform(v, false).Bytes)-len(v.Bytes), 0); size > MaxRowBytes {
				return ErrSwollen
			}
			return nil
		})
	}
	return size
}

// mapElements returns a canonical array with what change makes of each element.
func (c *Column) mapElements(array Value, change func(element *Column, v Value) Value) Value {
	dimensions, elements, _ := array.Array()
	element, changed := c.ElementColumn(), make(Row, 0, len(elements))
	for len(elements) > 0 {
		var v Value
		v, elements = elements.Next()
		changed = changed.Append(change(&element, v))
	}
	return ArrayValue(dimensions, changed)
}

// CheckDeclared accepts a canonical value that PostgreSQL would store in the column just as it is.
// It leaves an enum to CheckLabels. The error says what to write, and quotes no value.
func (c *Column) CheckDeclared(v Value) error {
	return c.fault(c.eachScalar(v, (*Column).checkDeclared))
}

// CheckLabels accepts a value unless it is of an enum that has no such label.
func (c *Column) CheckLabels(v Value) error {
	if c.Labels == nil {
		return nil
	}
	return c.fault(c.eachScalar(v, func(c *Column, v Value) error {
		if v.State == Present && !slices.Contains(c.Labels, string(v.Bytes)) {
			return fmt.Errorf("write one of the labels of type %s", c.declared().head)
		}
		return nil
	}))
}

// eachScalar checks each element of a present array, and any other value itself.
func (c *Column) eachScalar(v Value, check func(*Column, Value) error) error {
	if v.State != Present || c.Type != Array {
		return check(c, v)
	}
	_, elements, err := v.Array()
	for element := c.ElementColumn(); err == nil && len(elements) > 0; {
		v, elements = elements.Next()
		err = element.eachScalar(v, check)
	}
	return err
}

func (c *Column) checkDeclared(v Value) error {
	if v.State == Null && c.RefusesNull {
		return fmt.Errorf("%w: its domain takes no null", ErrTooWide)
	} else if v.State != Present {
		return nil
	}
	switch n := v.Int(); c.Type {
	case Text:
		if length, bounded := c.MaxLength(); bounded && len(v.Bytes) > length && utf8.RuneCount(v.Bytes) > length {
			beyond := ErrBeyondColumn
			if utf8.RuneCount(bytes.TrimRight(v.Bytes, " ")) > length {
				beyond = ErrTooWide
			}
			return fmt.Errorf("%w: write at most %d characters", beyond, length)
		}
		if most, bounded := c.MaxBytes(); bounded && len(v.Bytes) > most {
			return fmt.Errorf("write at most %d bytes", most)
		}
	case Decimal:
		return c.checkDigits(v.Bytes)
	case Timestamp, LocalTimestamp:
		if !Infinite(n) && (n < FirstMicro || n >= EndMicro) {
			return errors.New("write a time from 4714 BC to the year 294276")
		}
		if tick := c.Tick(); !Infinite(n) && n%tick != 0 {
			return fmt.Errorf("%w: write a time with at most %d digits after the second", ErrBeyondColumn, c.declared().size)
		}
	case Date:
		if !Infinite(n) && (n < FirstDay || n >= EndDay) {
			return errors.New("write a date from 4714 BC to the year 5874897")
		}
	case Literal:
		return c.checkPrinted(v.Bytes)
	}
	return nil
}

func (c *Column) checkDigits(text []byte) error {
	precision, scale, bounded := c.Digits()
	if !bounded || string(text) == "NaN" {
		return nil
	}
	text = bytes.TrimPrefix(text, []byte{'-'})
	whole, fraction, _ := bytes.Cut(text, []byte{'.'})
	// magnitude is the least power of ten that the number is below.
	magnitude := len(whole)
	if string(whole) == "0" {
		digits := bytes.TrimLeft(fraction, "0")
		if len(digits) == 0 {
			return nil
		}
		magnitude = len(digits) - len(fraction)
	}
	if string(text) == "Infinity" || magnitude > precision-scale {
		return fmt.Errorf("%w: write a number between -1e%d and 1e%[2]d", ErrTooWide, precision-scale)
	}
	if len(whole)-len(bytes.TrimRight(whole, "0")) < -scale {
		return fmt.Errorf("%w: write a multiple of 1e%d", ErrBeyondColumn, -scale)
	}
	return nil
}
