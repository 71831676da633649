package record

import (
	"errors"
	"fmt"
	"math"
)

// MaxDimensions is the most dimensions that an array has.
const MaxDimensions = 6

// The names in the form of an array that does not start at 1, in JSON and in documents.
const (
	LowerBoundsName = "lower_bounds"
	ValuesName      = "values"
)

// ErrArrayShape reports nested lists that are no array.
var ErrArrayShape = fmt.Errorf("the array is ragged, has an empty inner array, or has more than %d dimensions", MaxDimensions)

// ErrSwollen reports a value that outgrows the limit on a row while it is read.
var ErrSwollen = errors.New("the row is too long once its numbers are written in plain digits, and its texts with their blanks")

// ErrLowerBounds reports bounds that do not suit their array.
var ErrLowerBounds = errors.New("the array needs " + LowerBoundsName + ", with one 32-bit integer for each dimension, and " + ValuesName)

// ElementColumn returns a column like c that holds one of its elements.
func (c *Column) ElementColumn() Column {
	return Column{
		Name: c.Name, Type: c.Element, Native: c.Native, Base: c.Base, Labels: c.Labels, Scale: c.Scale, Width: c.Width, As: c.As,
		DropsZeros: c.DropsZeros, RefusesNull: c.ElementRefusesNull,
	}
}

// StartsAtOne reports whether every dimension has the usual lower bound.
func StartsAtOne(dimensions []Dimension) bool {
	for _, d := range dimensions {
		if d.LowerBound != 1 {
			return false
		}
	}
	return true
}

// ArrayBuilder makes an array from a depth-first walk of nested lists. The
// outermost list has depth 0.
type ArrayBuilder struct {
	// MaxBytes bounds the elements, each of which can be far longer than its text.
	MaxBytes int
	lengths  [MaxDimensions]int32
	depth    int // of the lists that hold elements, plus one
	elements Row
}

// Add adds an element of the list at this depth.
func (b *ArrayBuilder) Add(depth int, element Value) error {
	if depth >= MaxDimensions || b.depth != 0 && b.depth != depth+1 {
		return ErrArrayShape
	}
	b.depth, b.elements = depth+1, b.elements.Append(element)
	if len(b.elements) > b.MaxBytes {
		return ErrSwollen
	}
	return nil
}

// End ends the list at this depth, which had this many entries.
func (b *ArrayBuilder) End(depth, length int) error {
	if depth >= MaxDimensions || depth > 0 && length == 0 || b.lengths[depth] != 0 && int(b.lengths[depth]) != length {
		return ErrArrayShape
	}
	b.lengths[depth] = int32(length)
	return nil
}

// Value returns the array. With no lower bounds, every dimension starts at 1.
func (b *ArrayBuilder) Value(lowerBounds []int64) (Value, error) {
	if len(lowerBounds) != 0 && len(lowerBounds) != b.depth {
		return Value{}, ErrLowerBounds
	}
	dimensions := make([]Dimension, b.depth)
	for i := range dimensions {
		dimensions[i] = Dimension{Length: b.lengths[i], LowerBound: 1}
	}
	for i, bound := range lowerBounds {
		if bound < math.MinInt32 || bound > math.MaxInt32-int64(b.lengths[i]) {
			return Value{}, ErrLowerBounds
		}
		dimensions[i].LowerBound = int32(bound)
	}
	return ArrayValue(dimensions, b.elements), nil
}

// CheckedArray is Array, and also checks that the elements fill the dimensions.
func (v Value) CheckedArray() ([]Dimension, Row, error) {
	dimensions, elements, err := v.Array()
	if err != nil || len(dimensions) > MaxDimensions {
		return nil, nil, ErrMalformed
	}
	count := min(len(dimensions), 1)
	for _, d := range dimensions {
		if count *= int(d.Length); count <= 0 || count > len(elements) {
			return nil, nil, ErrMalformed
		}
	}
	if !elements.Valid(count) || elements.Valid(count-1) || elements.Partial() {
		return nil, nil, ErrMalformed
	}
	return dimensions, elements, nil
}
