package mapping

import (
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// appendArray appends an array whose elements are of this column.
func (col *column) appendArray(dst []byte, v record.Value) ([]byte, bson.Type, error) {
	dimensions, values, err := v.CheckedArray()
	if err != nil {
		return nil, 0, err
	}
	if record.StartsAtOne(dimensions) {
		dst, _, err = col.appendList(dst, dimensions, values)
		return dst, bson.TypeArray, err
	}
	dst, start := begin(dst)
	dst, boundsStart := begin(appendHeader(dst, bson.TypeArray, record.LowerBoundsName))
	for i, d := range dimensions {
		at := len(dst)
		dst = little.AppendUint32(appendIndexHeader(dst, i), uint32(d.LowerBound))
		dst[at] = byte(bson.TypeInt32)
	}
	dst = appendHeader(endDocument(dst, boundsStart), bson.TypeArray, record.ValuesName)
	if dst, _, err = col.appendList(dst, dimensions, values); err != nil {
		return nil, 0, err
	}
	return endDocument(dst, start), bson.TypeEmbeddedDocument, nil
}

// appendList appends the first dimension, and returns the values that it did not take.
func (col *column) appendList(dst []byte, dimensions []record.Dimension, values record.Row) ([]byte, record.Row, error) {
	dst, start := begin(dst)
	for i := 0; len(dimensions) > 0 && i < int(dimensions[0].Length); i++ {
		at, typ := len(dst), bson.TypeArray
		var err error
		if dst = appendIndexHeader(dst, i); len(dimensions) > 1 {
			dst, values, err = col.appendList(dst, dimensions[1:], values)
		} else {
			var v record.Value
			v, values = values.Next()
			dst, typ, err = col.appendValue(dst, v)
		}
		if err != nil {
			return nil, nil, err
		}
		dst[at] = byte(typ)
	}
	return endDocument(dst, start), values, nil
}

// readArray reads an array whose elements are of this column.
func (col *column) readArray(dst []byte, v bson.RawValue) ([]byte, error) {
	var lowerBounds []int64
	if v.Type == bson.TypeEmbeddedDocument {
		bounds, values, ok := pair(v, record.LowerBoundsName, record.ValuesName)
		if !ok || bounds.Type != bson.TypeArray {
			return nil, record.ErrLowerBounds
		}
		for rest := elementsOf(bounds); len(rest) > 0; {
			_, entry, _ := rest.next() // a malformed entry is no integer
			bound, err := readInteger(entry)
			if err != nil {
				return nil, record.ErrLowerBounds
			}
			lowerBounds = append(lowerBounds, bound)
		}
		v = values
	}
	if v.Type != bson.TypeArray {
		return nil, wrongType(v, "an array")
	}
	builder := record.ArrayBuilder{MaxBytes: roomFor(v.Value)}
	if err := col.readList(&builder, v, 0); err != nil {
		return nil, err
	}
	array, err := builder.Value(lowerBounds)
	return append(dst, array.Bytes...), err
}

func (col *column) readList(builder *record.ArrayBuilder, list bson.RawValue, depth int) error {
	if depth == record.MaxDimensions {
		return record.ErrArrayShape
	}
	var element []byte
	length := 0
	for rest := elementsOf(list); len(rest) > 0; length++ {
		_, v, err := rest.next()
		switch {
		case err != nil:
		case v.Type == bson.TypeArray:
			err = col.readList(builder, v, depth+1)
		case v.Type == bson.TypeNull:
			err = builder.Add(depth, record.Value{})
		default:
			if element, err = col.read(element[:0], v); err == nil {
				err = builder.Add(depth, record.ValueOf(element))
			}
		}
		if err != nil {
			return err
		}
	}
	return builder.End(depth, length)
}
