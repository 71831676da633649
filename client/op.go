package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/record"
)

// Kind is what an op does.
type Kind uint8

// The kinds of op.
const (
	KindGet    = Kind(record.Get)
	KindPut    = Kind(record.Put)
	KindInsert = Kind(record.Insert)
	KindUpdate = Kind(record.Update)
	KindAdd    = Kind(record.Add)
	KindDelete = Kind(record.Delete)
)

// Values holds columns by name. A value, here or in a key, is one of:
//
//	nil                     null
//	int, int16/32/64        an integer, or a float that holds it exactly
//	float32, float64        a float
//	bool                    a bool
//	[]byte                  bytes, or null if nil
//	time.Time               a timestamp, cut to microseconds
//	uuid.UUID, [16]byte     a uuid
//	string                  text, or what the HTTP API takes as a string: a decimal, json, uuid or timestamp
//	json.RawMessage         any type, as the HTTP API takes it
type Values map[string]any

// Op is one step of a transaction. Key has a value for each key column, in order.
type Op struct {
	Kind   Kind
	Table  string
	Key    []any
	Values Values
	// By, in a get, names a uniqueness rule. Key then has a value for each of its columns.
	By string
}

// Get reads a row, if there is one.
func Get(table string, key ...any) Op { return Op{KindGet, table, key, nil, ""} }

// GetBy reads the row that has some values under a uniqueness rule, if there is one. Its transaction cannot write.
func GetBy(table, rule string, values ...any) Op { return Op{KindGet, table, values, nil, rule} }

// Put writes a whole row. Columns that are left out become null.
func Put(table string, values Values, key ...any) Op { return Op{KindPut, table, key, values, ""} }

// Insert is a Put that fails with CodeExists if there is a row.
func Insert(table string, values Values, key ...any) Op {
	return Op{KindInsert, table, key, values, ""}
}

// Update sets some columns, and fails with CodeNotFound if there is no row.
func Update(table string, values Values, key ...any) Op {
	return Op{KindUpdate, table, key, values, ""}
}

// Add adds to integer columns, and fails with CodeNotFound if there is no row.
func Add(table string, values Values, key ...any) Op { return Op{KindAdd, table, key, values, ""} }

// Delete removes a row, if there is one.
func Delete(table string, key ...any) Op { return Op{KindDelete, table, key, nil, ""} }

func writes(ops []Op) bool {
	return slices.ContainsFunc(ops, func(op Op) bool { return op.Kind != KindGet })
}

func encode(id uint64, ops []Op) (wire.Message, error) {
	var space [1024]byte
	m := wire.Message(space[:0]).Number(id).Count(len(ops))
	for i, op := range ops {
		var err error
		if m, err = appendOp(m, op); err != nil {
			return nil, newError(CodeInvalid, fmt.Errorf("op %d: %w", i, err))
		}
	}
	if len(m) > wire.MaxRequestBytes {
		return nil, newError(CodeTooLarge, fmt.Errorf("the transaction has %d bytes, and the limit is %d", len(m), wire.MaxRequestBytes))
	}
	return append(wire.Message(nil), m...), nil
}

func appendOp(m wire.Message, op Op) (_ wire.Message, err error) {
	if op.By != "" && op.Kind != KindGet {
		return nil, errors.New("only a get can go by a rule")
	}
	m = m.Op(uint64(op.Kind), op.Table, op.By).Count(len(op.Key))
	for _, v := range op.Key {
		if m, err = appendValue(m, v); err != nil {
			return nil, fmt.Errorf("key: %w", err)
		}
	}
	m = m.Count(len(op.Values))
	for name, v := range op.Values {
		if m, err = appendValue(m.Text(name), v); err != nil {
			return nil, fmt.Errorf("column %q: %w", name, err)
		}
	}
	return m, nil
}

func tagged(m wire.Message, tag wire.Tag, b []byte) (wire.Message, error) {
	return m.Number(uint64(tag)).Bytes(b), nil
}

func appendValue(m wire.Message, value any) (wire.Message, error) {
	switch v := value.(type) {
	case nil:
		return tagged(m, wire.TagNull, nil)
	case int64:
		return tagged(m, wire.TagInt, record.IntValue(v).Bytes)
	case int:
		return tagged(m, wire.TagInt, record.IntValue(int64(v)).Bytes)
	case int32:
		return tagged(m, wire.TagInt, record.IntValue(int64(v)).Bytes)
	case int16:
		return tagged(m, wire.TagInt, record.IntValue(int64(v)).Bytes)
	case float64:
		return tagged(m, wire.TagFloat, record.FloatValue(v).Bytes)
	case float32:
		return tagged(m, wire.TagFloat, record.FloatValue(float64(v)).Bytes)
	case bool:
		return tagged(m, wire.TagBool, record.BoolValue(v).Bytes)
	case string:
		return m.Number(uint64(wire.TagString)).Text(v), nil
	case []byte:
		return tagged(m, wire.TagBytes, v)
	case json.RawMessage:
		return tagged(m, wire.TagJSON, v)
	case uuid.UUID:
		return tagged(m, wire.TagUUID, v[:])
	case [16]byte:
		return tagged(m, wire.TagUUID, v[:])
	case time.Time:
		if v.Before(earliest) || v.After(latest) {
			return nil, errors.New("the time is out of range")
		}
		return tagged(m, wire.TagTime, record.IntValue(v.UnixMicro()-record.EpochUnixMicro).Bytes)
	}
	return nil, fmt.Errorf("a value of Go type %T cannot be sent", value)
}

// The times that can be counted in microseconds from either epoch.
var (
	earliest = time.UnixMicro(math.MinInt64 + record.EpochUnixMicro + 1)
	latest   = time.UnixMicro(math.MaxInt64)
)
