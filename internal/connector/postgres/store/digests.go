package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

const (
	// record_send gives the number of values, and before each its type and its size.
	sentHeadBytes, sentValueBytes = 4, 8
	sentNull                      = math.MaxUint32
	jsonbVersion                  = 1
)

// Digest stands one SHA-256 for those columns of a row whose binary form follows from their record values. The server hashes
// what it would have sent, and Of hashes a row from elsewhere alike. It is for one goroutine. See journal/a-sweep-of-digests.md.
type Digest struct {
	Projection
	// first is the first of the columns that it covers, which holds the hash. The others are null.
	first   int
	covers  []bool
	count   int
	scratch []byte
}

// Digest returns nil for a table that has no column which it could shorten.
func (p Projection) Digest() *Digest {
	d, long := &Digest{Projection: p, covers: make([]bool, len(p.Columns))}, false
	for _, i := range p.Chosen {
		if slices.Contains(p.Table.Key, i) || p.Table.Columns[i].As == record.AsDocument {
			continue
		}
		switch t := p.Columns[i].Codec.Type; {
		case t == record.Text, t == record.Bytes, t == record.JSON, t == record.JSONB && p.Table.Encoding == "":
			long = true
		case t.IsInteger(), t == record.Bool, t == record.UUID, t == record.Timestamp, t == record.LocalTimestamp:
		default:
			continue
		}
		d.covers[i], d.count = true, d.count+1
	}
	if d.first = slices.Index(d.covers, true); !long || p.Table.Embeds() {
		return nil
	}
	return d
}

// Select returns a query of the rows that follow FROM, which must have a LIMIT. A Query.Trailer for Take follows each.
func (d *Digest) Select(rows string) string {
	var columns, covered []string
	for _, i := range d.Chosen {
		column := "t." + d.Columns[i].SQL
		if d.covers[i] { // The null has the column's type, so a change of that still shows.
			covered, column = append(covered, column+"::"+d.Columns[i].BaseSQL), "CASE WHEN false THEN "+column+" END"
		}
		columns = append(columns, column)
	}
	return fmt.Sprintf(`SELECT %s, pg_catalog.byteacat(pg_catalog.sha256(tidemark_sent), pg_catalog.int4send(pg_catalog.octet_length(tidemark_sent)))
		FROM (SELECT %s, pg_catalog.record_send(ROW(%s)) AS tidemark_sent FROM %s) AS t ORDER BY %s`, List(columns), d.List(), List(covered), rows, KeyOrder(d.Relation))
}

// Take appends a row of that query with its hash in place, and returns about how much longer the whole row would be.
func (d *Digest) Take(dst, row record.Row, trailer []byte) (_ record.Row, omitted int) {
	sent := int(binary.BigEndian.Uint32(trailer[sha256.Size:]))
	return d.appendWith(dst, row, trailer[:sha256.Size]), max(sent-sentHeadBytes-sentValueBytes*d.count-sha256.Size, 0)
}

// Of returns a whole row as Take would give it. The next call overwrites that.
func (d *Digest) Of(row record.Row) record.Row {
	sent, rest := binary.BigEndian.AppendUint32(d.scratch[:0], uint32(d.count)), row
	for i, covered := range d.covers {
		var v record.Value
		if v, rest = rest.Next(); covered {
			sent = appendSent(binary.BigEndian.AppendUint32(sent, d.Columns[i].BaseOID), d.Columns[i].Codec.Type, v)
		}
	}
	sum := sha256.Sum256(sent)
	d.scratch = d.appendWith(sent[:0], row, sum[:])
	return d.scratch
}

func (d *Digest) appendWith(dst, row record.Row, sum []byte) record.Row {
	for i, covered := range d.covers {
		var v record.Value
		if v, row = row.Next(); i == d.first {
			v = record.ValueOf(sum)
		} else if covered {
			v = record.Value{}
		}
		dst = dst.Append(v)
	}
	return append(dst, row...)
}

// appendSent appends a value's size and binary form. One that its type cannot have gets a form that the server never sends.
func appendSent(sent []byte, t record.Type, v record.Value) []byte {
	switch {
	case v.State != record.Present:
		return binary.BigEndian.AppendUint32(sent, sentNull-uint32(v.State))
	case t == record.JSONB:
		return append(append(binary.BigEndian.AppendUint32(sent, uint32(len(v.Bytes)+1)), jsonbVersion), v.Bytes...)
	case len(v.Bytes) != 8:
	case t == record.Int16 && v.Int() == int64(int16(v.Int())):
		v.Bytes = v.Bytes[6:]
	case t == record.Int32 && v.Int() == int64(int32(v.Int())):
		v.Bytes = v.Bytes[4:]
	}
	return append(binary.BigEndian.AppendUint32(sent, uint32(len(v.Bytes))), v.Bytes...)
}
