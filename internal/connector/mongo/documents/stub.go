package documents

import (
	"encoding/binary"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/core/record"
)

// stubColumns has the numbers of a stub's columns, two bytes each. The table's columns may change before its load comes.
const stubColumns = MarkField + "_columns"

// stubNumber counts the columns of embedded rows, which stay the same throughout a copy, from past any that a table can have.
func stubNumber(t *record.Table, place int) int {
	if place >= t.Own() {
		return record.MaxColumns + 1 + place - t.Own()
	}
	return t.Columns[place].Number
}

func appendStub(dst []byte, t *record.Table, partial record.Row) []byte {
	numbers := make([]byte, 0, 2*len(t.Columns))
	for place := range t.Columns {
		numbers = binary.BigEndian.AppendUint16(numbers, uint16(stubNumber(t, place)))
	}
	dst = bsoncore.AppendBinaryElement(dst, MarkField, bson.TypeBinaryGeneric, partial)
	return bsoncore.AppendBinaryElement(dst, stubColumns, bson.TypeBinaryGeneric, numbers)
}

// refitStub returns a document's stub as a partial row of t. It knows nothing of the columns that it was not written with.
func refitStub(t *record.Table, stub record.Row, document bson.Raw) record.Row {
	_, numbers, _ := document.Lookup(stubColumns).BinaryOK()
	// Columns with no numbers are read by place, unless some have been dropped since. The load is then later than the stub.
	numbered := len(numbers) > 0 && binary.BigEndian.Uint16(numbers) != 0
	written := map[int]record.Value{}
	for place := 0; len(stub) > 0; place++ {
		var v record.Value
		if v, stub = stub.Next(); numbered {
			written[int(binary.BigEndian.Uint16(numbers[2*place:]))] = v
		} else if len(t.Former) == 0 {
			written[place] = v
		}
	}
	var row record.Row
	for place := range t.Columns {
		if numbered {
			place = stubNumber(t, place)
		}
		v, known := written[place]
		if !known {
			v.State = record.Unchanged
		}
		row = row.Append(v)
	}
	return row
}
