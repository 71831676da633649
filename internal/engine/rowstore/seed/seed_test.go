package seed

import (
	"bytes"
	"testing"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"
)

func TestKeysAscendAndRowsFitTheirShape(t *testing.T) {
	for style := range keyShapes {
		for _, width := range []int{100, 300, 15_000} {
			spec := Spec{Table: "t", Keys: style, Rows: 500, RowBytes: width, Seed: 7}
			shape := spec.Shape()
			var previous []byte
			for i := range spec.Rows {
				key, row := spec.AppendKey(nil, i), spec.AppendRow(nil, i)
				values := row.Values(nil, len(shape.Columns))
				switch {
				case bytes.Compare(previous, key) >= 0 || spec.Search(key) != i:
					t.Fatalf("%s: key %d is out of order", style, i)
				case !row.Valid(len(shape.Columns)) || !bytes.Equal(shape.AppendKeyOf(nil, row), key):
					t.Fatalf("%s: row %d does not have its key", style, i)
				case len(row) < width-2 || len(row) > width+2:
					t.Fatalf("%s: row %d has %d bytes, want %d", style, i, len(row), width)
				case values[shape.ColumnIndex(BalanceColumn)].Int() != spec.Balance(i):
					t.Fatalf("%s: row %d has the wrong balance", style, i)
				case !utf8.Valid(values[shape.ColumnIndex(PayloadColumn)].Bytes):
					t.Fatalf("%s: the payload of row %d is not text", style, i)
				}
				previous = key
			}
		}
	}
}

func TestRowsCompressLessThanTwofold(t *testing.T) {
	spec := Spec{Table: "t", Keys: Int64Key, Rows: 2000, RowBytes: 300}
	var rows []byte
	for i := range spec.Rows {
		rows = spec.AppendRow(rows, i)
	}
	encoder, err := zstd.NewWriter(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer encoder.Close()
	if packed := encoder.EncodeAll(rows, nil); 2*len(packed) < len(rows) {
		t.Errorf("%d bytes compress to %d", len(rows), len(packed))
	}
}

func BenchmarkRow(b *testing.B) {
	spec := Spec{Table: "t", Keys: TextKey, Rows: MaxRows, RowBytes: 300}
	var key, row []byte
	for i := int64(0); b.Loop(); i++ {
		key, row = spec.AppendKey(key[:0], i), spec.AppendRow(row[:0], i)
	}
}
