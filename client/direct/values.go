package direct

// pgx and PostgreSQL read, round and respell a value. Here that is done first, so that either side gets the same row, or neither does.

import (
	"database/sql/driver"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5/pgtype"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/models"
	"github.com/tidemark/tidemark/internal/core/record"
)

// cell is a column's value, in each side's form.
type cell struct {
	models.Column
	// text is nil for a null.
	text   any
	fields bson.D
}

// cells are in the order of their table's columns.
type cells []cell

func (row cells) find(name string) (cell, bool) {
	if i := slices.IndexFunc(row, func(c cell) bool { return c.Name == name }); i >= 0 {
		return row[i], true
	}
	return cell{}, false
}

func (row cells) where(keep func(cell) bool) cells {
	return slices.DeleteFunc(slices.Clone(row), func(c cell) bool { return !keep(c) })
}

func (row cells) key() cells { return row.where(func(c cell) bool { return c.Key }) }

// stored leaves out what PostgreSQL computes itself.
func (row cells) stored() cells { return row.where(func(c cell) bool { return !c.Generated }) }

// settle returns a row as its table would store it. A key that is only looked for is not rounded, since it could then find another row.
func settle(t models.Table, row Row, round bool) (settled cells, _ error) {
	for name := range row {
		if !slices.ContainsFunc(t.Columns, func(c models.Column) bool { return c.Name == name }) {
			return nil, fmt.Errorf("the models have no column %s in %s", name, t.SQL)
		}
	}
	for _, column := range t.Columns {
		if given, ok := row[column.Name]; ok {
			c, err := settleCell(column, given, round)
			if err != nil {
				return nil, fmt.Errorf("%s.%s: %w", t.SQL, column.Name, err)
			}
			settled = append(settled, c)
		}
	}
	return settled, nil
}

// typeMaps has each *pgtype.Map, which is for one goroutine at a time.
var typeMaps = sync.Pool{New: func() any { return pgtype.NewMap() }}

func settleCell(column models.Column, given any, round bool) (c cell, err error) {
	if column.Refusal != "" {
		return c, errors.New(column.Refusal)
	}
	s := settler{column.Place, round, typeMaps.Get().(*pgtype.Map)}
	defer typeMaps.Put(s.types)
	var v record.Value
	codec := value.Codec{Type: column.Type}
	if column.Kind == mapping.KindArray {
		codec = value.Codec{Type: record.Array, Element: column.Type, Delimiter: ','}
		v, err = s.array(given)
	} else {
		v, err = s.scalar(given)
	}
	switch {
	case err != nil:
		return c, err
	case v.State == record.Present:
		text, err := codec.AppendText(nil, v)
		if c.text = string(text); err != nil {
			return c, err
		}
	case column.NotNull:
		return c, errors.New("the column takes no null")
	}
	c.Column = column
	c.fields, err = column.Fields(v, column.Key)
	return c, err
}

// settler reads the values of one column.
type settler struct {
	mapping.Place
	round bool
	types *pgtype.Map
}

// plain returns what a pointer points to, and nil for any kind of nil.
func plain(given any) any {
	v := reflect.ValueOf(given)
	switch {
	case slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Map}, v.Kind()) && v.IsNil():
		return nil
	case v.Kind() == reflect.Pointer:
		return plain(v.Elem().Interface())
	}
	return given
}

func (s settler) array(given any) (record.Value, error) {
	list := reflect.ValueOf(plain(given))
	if !list.IsValid() {
		return record.Value{}, nil
	} else if list.Kind() != reflect.Slice && list.Kind() != reflect.Array {
		return record.Value{}, errors.New("give a slice")
	}
	builder := record.ArrayBuilder{MaxBytes: record.MaxRowBytes}
	if err := s.list(&builder, list, 0); err != nil {
		return record.Value{}, err
	}
	return builder.Value(nil)
}

func (s settler) list(builder *record.ArrayBuilder, list reflect.Value, depth int) (err error) {
	for i := 0; i < list.Len() && err == nil; i++ {
		element := list.Index(i).Interface()
		inner := reflect.ValueOf(element)
		var v record.Value
		if inner.Kind() == reflect.Slice && inner.Type().Elem().Kind() != reflect.Uint8 && !s.isJSON() && depth < record.MaxDimensions {
			err = s.list(builder, inner, depth+1)
		} else if v, err = s.scalar(element); err == nil {
			err = builder.Add(depth, v)
		}
	}
	if err != nil {
		return err
	}
	return builder.End(depth, list.Len())
}

func (s settler) isJSON() bool { return s.Type == record.JSON || s.Type == record.JSONB }

// oids have pgx read a value as it would for such a column. With no oid it goes by the value's type.
var oids = map[record.Type]uint32{
	record.Bool: pgtype.BoolOID, record.Int16: pgtype.Int2OID, record.Int32: pgtype.Int4OID, record.Int64: pgtype.Int8OID,
	record.Float32: pgtype.Float4OID, record.Float64: pgtype.Float8OID, record.Decimal: pgtype.NumericOID, record.Text: pgtype.TextOID,
	record.Bytes: pgtype.ByteaOID, record.UUID: pgtype.UUIDOID, record.JSON: pgtype.JSONOID, record.JSONB: pgtype.JSONOID,
	record.Timestamp: pgtype.TimestamptzOID, record.LocalTimestamp: pgtype.TimestampOID, record.Date: pgtype.DateOID,
}

func (s settler) scalar(given any) (record.Value, error) {
	given, err := s.unwrap(given)
	if given == nil || err != nil {
		return record.Value{}, err
	}
	if text, ok := given.(string); ok {
		return s.parse(text)
	}
	oid := oids[s.Type]
	if s.Type != record.Literal && !s.isJSON() {
		if wire, err := s.types.Encode(oid, pgtype.BinaryFormatCode, given, []byte{}); err == nil {
			return s.decode(wire)
		}
	}
	text, err := s.types.Encode(oid, pgtype.TextFormatCode, given, []byte{})
	switch v := reflect.ValueOf(plain(given)); {
	case err == nil && text == nil:
		return record.Value{}, nil
	case err == nil:
		return s.parse(string(text))
	case v.Kind() == reflect.String:
		return s.parse(v.String())
	case v.CanInt():
		return s.parse(strconv.FormatInt(v.Int(), 10))
	}
	return record.Value{}, fmt.Errorf("a %T does not suit the column", given)
}

// unwrap returns what a value stands for where pgx would not know, or would lose a part of it.
func (s settler) unwrap(given any) (any, error) {
	if plain(given) == nil {
		return nil, nil
	} else if s.Kind == mapping.KindJSON {
		text, err := json.Marshal(given)
		return string(text), err
	}
	if valuer, ok := given.(driver.Valuer); ok && !s.isJSON() && s.Type != record.Literal {
		var err error
		if given, err = valuer.Value(); err != nil {
			return nil, err
		}
	}
	switch own := plain(given).(type) {
	case string:
		return own, nil
	case time.Time:
		if s.Type == record.Text {
			return nil, errors.New("give a string, since the column has no form for a time")
		}
	case bson.DateTime:
		return own.Time().UTC(), nil
	case bson.Binary:
		return own.Data, nil
	}
	if v := reflect.ValueOf(plain(given)); v.CanFloat() && (s.Type.IsInteger() || s.Type == record.Float32) {
		return strconv.FormatFloat(v.Float(), 'f', -1, 64), nil
	}
	return given, nil
}

// decode reads PostgreSQL's binary form.
func (s settler) decode(wire []byte) (record.Value, error) {
	switch {
	case wire == nil:
		return record.Value{}, nil
	case s.Type == record.Text:
		return s.parse(string(wire))
	case s.Type == record.Decimal:
		var text string
		if err := s.types.Scan(pgtype.NumericOID, pgtype.BinaryFormatCode, wire, &text); err != nil {
			return record.Value{}, err
		}
		return s.parse(text)
	}
	row, err := value.Codec{Type: s.Type}.AppendResult(nil, wire)
	if err != nil {
		return record.Value{}, err
	}
	v, _ := row.Next()
	if tick := s.Tick; tick > 0 && s.round && !record.Infinite(v.Int()) && v.Int() < math.MaxInt64-tick {
		v = record.IntValue(record.FloorDiv(v.Int()+tick/2, tick) * tick)
	}
	return v, nil
}

// timeLayouts are the forms of a time's text. One with no zone is in UTC.
var timeLayouts = []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04Z07:00", "2006-01-02T15:04", "2006-01-02T15:04:05Z07", time.DateOnly}

func (s settler) parse(text string) (record.Value, error) {
	column := record.Column{Type: s.Type, Native: "any"}
	switch s.Type {
	case record.Bytes:
		return record.Value{}, errors.New("give a []byte")
	case record.Bool:
		if truth, err := strconv.ParseBool(text); err == nil {
			return record.BoolValue(truth), nil
		}
	case record.UUID:
		if id, err := uuid.Parse(text); err == nil {
			return record.ValueOf(id[:]), nil
		}
	case record.Decimal:
		return s.decimal(text)
	case record.Timestamp, record.LocalTimestamp, record.Date:
		for _, layout := range timeLayouts {
			if moment, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
				return s.scalar(moment)
			}
		}
		if strings.EqualFold(strings.TrimPrefix(text, "-"), "infinity") {
			break
		}
		return record.Value{}, errors.New("give a time.Time, or a text in the form of ISO 8601")
	case record.Text, record.Literal:
		if s.Like != "" && (!matches("^("+s.Like+")$", text) || s.Unlike != "" && matches(s.Unlike, text)) {
			return record.Value{}, fmt.Errorf("write it as PostgreSQL prints it, in the style of %q", s.Example)
		} else if s.Width > 0 {
			text = strings.TrimRight(text, " ")
			text += strings.Repeat(" ", max(s.Width-utf8.RuneCountInString(text), 0))
		}
	default:
	}
	parsed, err := column.AppendParsed(nil, []byte(text))
	return record.ValueOf(parsed), err
}

// decimal rounds a half away from zero.
func (s settler) decimal(text string) (record.Value, error) {
	exact, err := record.AppendDecimal(nil, []byte(strings.TrimSpace(text)), nil)
	number, finite := new(big.Rat).SetString(string(exact))
	if err != nil || !finite || s.Scale == nil {
		return record.ValueOf(exact), err
	}
	unit, _ := new(big.Rat).SetString(fmt.Sprint("1e", -*s.Scale))
	units := number.Quo(number, unit)
	if !s.round && !units.IsInt() {
		return record.ValueOf(exact), nil
	}
	scaled, err := record.AppendDecimal(nil, fmt.Append(nil, units.FloatString(0), "e", strconv.Itoa(-*s.Scale)), s.Scale)
	return record.ValueOf(scaled), err
}

// patterns has a *regexp.Regexp for each text of the models that has been met.
var patterns sync.Map

func matches(pattern, text string) bool {
	compiled, met := patterns.Load(pattern)
	if !met {
		compiled, _ = patterns.LoadOrStore(pattern, regexp.MustCompile(pattern))
	}
	return compiled.(*regexp.Regexp).MatchString(text)
}
