package fields

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Form is the range of a sum, and how it is stored.
type Form uint8

// The forms. Their numbers are stored.
const (
	Int16  Form = iota // a BSON int32 within 16 bits
	Int32              // a BSON int32
	Int64              // a BSON int64
	Digits             // a 64-bit integer as a BSON string
)

// AsDecimal is added to the Form of an integer, to keep its range and store it as a Decimal128.
const AsDecimal Form = 0x80

var ranges = [...]record.Type{Int16: record.Int16, Int32: record.Int32, Int64: record.Int64, Digits: record.Int64}

// AppendDelta adds one field to the operand of Increment, which is a pack of
// paths, each followed by a Form byte, a big-endian delta, and perhaps a big-endian base.
func AppendDelta(deltas record.Pack, path string, form Form, delta int64) record.Pack {
	return AppendDeltaFrom(deltas, path, form, delta, 0)
}

// AppendDeltaFrom is AppendDelta for a field that stands for base if it is absent.
func AppendDeltaFrom(deltas record.Pack, path string, form Form, delta, base int64) record.Pack {
	operand := binary.BigEndian.AppendUint64([]byte{byte(form)}, uint64(delta))
	if base != 0 {
		operand = binary.BigEndian.AppendUint64(operand, uint64(base))
	}
	return deltas.Append([]byte(path)).Append(operand)
}

// Increment returns document with each delta added. Null counts as 0, and so does absent if there is no base.
func Increment(document []byte, deltas record.Pack) ([]byte, error) {
	list, err := parse(document)
	if err != nil {
		return nil, err
	}
	for len(deltas) > 0 {
		var path, operand []byte
		if path, operand, deltas, err = deltas.NextPair(); err != nil || len(operand) != 9 && len(operand) != 17 || Form(operand[0])&^AsDecimal > Digits {
			return nil, errMalformed
		}
		fromBase := false
		if len(operand) == 17 {
			_, present := find(list, path)
			fromBase = !present
		}
		list, err = edit(list, path, func(v *bsoncore.Value) error {
			if fromBase {
				*v = bsoncore.Value{Type: bsoncore.TypeInt64, Data: bsoncore.AppendInt64(nil, int64(binary.BigEndian.Uint64(operand[9:])))}
			}
			return add(v, Form(operand[0]), int64(binary.BigEndian.Uint64(operand[1:])))
		})
		if err != nil {
			return nil, fmt.Errorf("field %q: %w", path, err)
		}
	}
	return build(list), nil
}

func add(v *bsoncore.Value, form Form, delta int64) error {
	n, ok := integer(*v)
	if !ok {
		return fmt.Errorf("%w: it holds no integer", side.ErrInvalid)
	}
	sum := n + delta
	if (sum > n) != (delta > 0) || !ranges[form&^AsDecimal].Holds(sum) {
		return record.ErrOverflow
	}
	switch form {
	case Digits:
		*v = bsoncore.Value{Type: bsoncore.TypeString, Data: bsoncore.AppendString(nil, strconv.FormatInt(sum, 10))}
	case Int64:
		*v = bsoncore.Value{Type: bsoncore.TypeInt64, Data: bsoncore.AppendInt64(nil, sum)}
	case Int16, Int32:
		*v = bsoncore.Value{Type: bsoncore.TypeInt32, Data: bsoncore.AppendInt32(nil, int32(sum))}
	default:
		decimal, _ := bson.ParseDecimal128(strconv.FormatInt(sum, 10)) // it has at most 19 digits
		high, low := decimal.GetBytes()
		*v = bsoncore.Value{Type: bsoncore.TypeDecimal128, Data: bsoncore.AppendDecimal128(nil, high, low)}
	}
	return nil
}

func integer(v bsoncore.Value) (int64, bool) {
	switch v.Type {
	case bsoncore.TypeNull:
		return 0, true
	case bsoncore.TypeInt32, bsoncore.TypeInt64:
		return v.AsInt64OK()
	case bsoncore.TypeDecimal128:
		n, err := strconv.ParseInt(bson.NewDecimal128(v.Decimal128()).String(), 10, 64)
		return n, err == nil
	case bsoncore.TypeString:
		text, _ := v.StringValueOK()
		n, err := strconv.ParseInt(text, 10, 64)
		return n, err == nil
	default:
		return 0, false
	}
}
