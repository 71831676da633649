package store

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func hashBytes(column catalog.Column) int {
	if column.Codec.Type == record.Bytes {
		return side.BinaryHashBytes
	}
	return side.TextHashBytes
}

// ListHashing is list with some columns hashed, as side.TextHashBytes describes. The size of the value follows each hash, in decimal.
func (p Projection) ListHashing(hashed []uint32) string {
	var columns []string
	for _, i := range p.Chosen {
		if column := p.Columns[i]; slices.Contains(hashed, uint32(i)) {
			columns = append(columns, hashIfLong(column, p.Table.Encoding != ""))
		} else {
			columns = append(columns, "t."+column.SQL)
		}
	}
	return List(columns)
}

// hashIfLong hashes text as the server would send it: in UTF-8, and with any trailing spaces.
func hashIfLong(column catalog.Column, recoded bool) string {
	send := "textsend"
	if column.BaseOID == pgtype.BPCharOID {
		send = "bpcharsend"
	}
	sent, size := fmt.Sprintf("pg_catalog.%s(t.%s)", send, column.SQL), "pg_catalog.octet_length(t."+column.SQL+")"
	if recoded && column.Codec.Type == record.Text {
		size = "pg_catalog.octet_length(" + sent + ")"
	}
	hash := fmt.Sprintf(`pg_catalog.concat(pg_catalog.upper(pg_catalog.encode(pg_catalog.sha256(%s), 'hex') COLLATE pg_catalog."C"), %s)`, sent, size)
	if column.Codec.Type == record.Bytes {
		hash = fmt.Sprintf("pg_catalog.byteacat(pg_catalog.sha256(t.%s), pg_catalog.textsend(pg_catalog.concat(%s)))", column.SQL, size)
	}
	return fmt.Sprintf("CASE WHEN %s OPERATOR(pg_catalog.>=) %d THEN (%s)::%s ELSE t.%s END", size, hashBytes(column), hash, column.BaseSQL, column.SQL)
}

// CutSizes takes the sizes off a row's hashes, in place, and returns how much longer the whole row would be.
func (p Projection) CutSizes(row record.Row, hashed []uint32) (short record.Row, omitted int, _ error) {
	short = row[:0]
	for i, column := range p.Columns {
		var v record.Value
		if v, row = row.Next(); len(v.Bytes) > hashBytes(column) && slices.Contains(hashed, uint32(i)) {
			size, err := strconv.Atoi(string(v.Bytes[hashBytes(column):]))
			if err != nil {
				return nil, 0, catalog.ErrChanged
			}
			v.Bytes = v.Bytes[:hashBytes(column)]
			omitted += size - len(v.Bytes)
		}
		short = short.Append(v)
	}
	return append(short, row...), omitted, nil // which leaves embedded rows as they are
}
