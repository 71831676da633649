package mapping

import (
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// wholeDecimal128 returns an integer as AsDecimal stores it.
func wholeDecimal128(n int64) decimal128 {
	if n < 0 {
		return decimal128{high: exponentBias<<exponentShift | decimalSign, low: -uint64(n)}
	}
	return decimal128{high: exponentBias << exponentShift, low: uint64(n)}
}

// appendNested appends a jsonb value, or a json value as jsonb has it. One that jsonb cannot hold is kept as its text.
func (col *column) appendNested(dst, text []byte) ([]byte, bson.Type, error) {
	if col.Type == record.JSON {
		normal, ok := record.NormalJSON(text)
		if !ok {
			return appendBinary(dst, jsonTextSubtype, text), bson.TypeBinary, nil
		}
		text = normal
	}
	return appendJSONB(dst, text, col.form == formJSONBElement)
}

func (col *column) readNested(dst []byte, v bson.RawValue) ([]byte, error) {
	normal, err := readJSONB(dst, v)
	if text, kept := binaryOf(v, jsonTextSubtype); err != nil && kept && col.Type == record.JSON {
		return col.AppendParsed(dst, text)
	}
	return normal, err
}
