// Package wire is what passes between a gateway and the Go client: the errors
// and bodies of the HTTP API, and the binary form of transactions.
//
// A client asks for StreamPath with an HTTP upgrade to Protocol, whose name
// carries the version. Each end then sends messages, as many in one write as
// are waiting. A message is its length as four big-endian bytes and then its
// content. An empty message is a heartbeat. Replies come in any order.
//
// Below, a number is a uvarint and a string is an item of a record.Pack.
//
//	request  number id, number of ops, op...
//	op       number kind, string table, [string rule,] number of key values, value...,
//	         number of named values, (string column, value)...
//	value    number Tag, string bytes
//
//	reply    number 1, number table, string JSON   defines a table for later results
//	         number 2, number id, string side, number commit, number index,
//	                   number of rows, (number table, string record.Row)...
//	         number 3, number id, string code, string message
package wire

import (
	"encoding/binary"

	"github.com/tidemark/tidemark/internal/core/record"
)

// How a stream is opened.
const (
	StreamPath = "/v1/stream"
	Protocol   = "tidemark/1"
)

// The limits of one transaction, in either form.
const (
	MaxRequestBytes = 32 << 20
	MaxOps          = 1000
)

// KindGetBy is the kind of a get that names a rule, whose values stand in place of the key's. The other kinds are record's.
const KindGetBy = 64

// Tag says which Go type a request's value had. The gateway fits it to its column.
type Tag uint8

// The tags, each with the record type whose bytes it has.
const (
	TagNull   Tag = iota
	TagInt        // record.Int64
	TagFloat      // record.Float64
	TagBool       // record.Bool
	TagString     // record.Text
	TagBytes      // record.Bytes
	TagTime       // record.Timestamp
	TagUUID       // record.UUID
	TagJSON       // the value as the HTTP API writes it
)

// The kinds of reply.
const (
	ReplyTable = iota + 1
	ReplyResult
	ReplyError
)

// Message is a message being built.
type Message []byte

// Number adds a number.
func (m Message) Number(n uint64) Message { return binary.AppendUvarint(m, n) }

// Count adds the length of a list.
func (m Message) Count(n int) Message { return m.Number(uint64(n)) }

// Bytes adds a string, which may be nil.
func (m Message) Bytes(b []byte) Message { return Message(record.Pack(m).Append(b)) }

// Text adds a string.
func (m Message) Text(s string) Message { return append(m.Count(len(s)+1), s...) }

// Op starts an op. With a rule it is a get by that.
func (m Message) Op(kind uint64, table, rule string) Message {
	if rule == "" {
		return m.Number(kind).Text(table)
	}
	return m.Number(KindGetBy).Text(table).Text(rule)
}

// Decoder takes a message apart. Once it meets a fault it returns zero values,
// and Err reports it.
type Decoder struct {
	rest   []byte
	broken bool
}

// Decode starts on a message.
func Decode(message []byte) Decoder { return Decoder{rest: message} }

func (d *Decoder) fail() { d.rest, d.broken = nil, true }

// Number takes a number.
func (d *Decoder) Number() uint64 {
	n, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

// Count takes the length of a list, which is never more than the bytes left.
func (d *Decoder) Count() int {
	n := d.Number()
	if n > uint64(len(d.rest)) {
		d.fail()
		return 0
	}
	return int(n)
}

// Bytes takes a string, which points into the message.
func (d *Decoder) Bytes() []byte {
	b, rest, err := record.Pack(d.rest).Next()
	if d.rest = rest; err != nil {
		d.fail()
	}
	return b
}

// Broken reports whether the decoder has met a fault.
func (d *Decoder) Broken() bool { return d.broken }

// Err returns an error unless the message was well formed and all of it was taken.
func (d *Decoder) Err() error {
	if d.broken || len(d.rest) > 0 {
		return record.ErrMalformed
	}
	return nil
}
