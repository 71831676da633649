package record

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record/jsontext"
)

// ParseKeyJSON returns the key whose values are in a JSON array.
func (t *Table) ParseKeyJSON(text []byte) (Key, error) {
	var entries [][]byte
	if array := jsontext.Skip(text); json.Valid(text) && array[0] == '[' {
		entries = slices.Collect(jsontext.Elements(array))
	}
	if len(entries) != len(t.Key) {
		return nil, fmt.Errorf("the key of table %q is a JSON array with a value for each of %q", t.Name, t.KeyNames())
	}
	values := make([]Value, len(entries))
	for i, entry := range entries {
		c := t.Columns[t.Key[i]]
		c.NotNull = true
		var err error
		if values[i], err = c.parseJSON(entry); err != nil {
			return nil, c.fault(err)
		}
	}
	key := t.AppendKey(nil, values...)
	if len(key) > MaxKeyBytes {
		return nil, errKeySize
	}
	return key, nil
}

// KeyNames returns the names of the key's columns, in the key's order.
func (t *Table) KeyNames() []string {
	names := make([]string, len(t.Key))
	for i, column := range t.Key {
		names[i] = t.Columns[column].Name
	}
	return names
}

// AppendKeyJSON appends a key as a JSON array of its values. A foreign key is
// the object {"_id": …}, and bytes that are no key are {"malformed": HEX}.
func (t *Table) AppendKeyJSON(dst []byte, key Key) []byte {
	if id, foreign := key.Foreign(); foreign && jsontext.Check([]byte(id)) == nil {
		return append(append(append(dst, `{"_id":`...), id...), '}')
	}
	values, err := t.KeyValues(nil, key)
	if err != nil {
		return append(hex.AppendEncode(append(dst, `{"malformed":"`...), key), `"}`...)
	}
	dst = append(dst, '[')
	for i, v := range values {
		dst = t.Columns[t.Key[i]].AppendJSON(appendComma(dst, i), v)
	}
	return append(dst, ']')
}

// ParseRowJSON returns the row with this key and the values in a JSON object,
// which may be empty or null. Columns that the object leaves out get the state
// absent: Null makes a whole row, and Unchanged the row of an Update or Add.
// The object may repeat the key's columns, but not contradict them.
func (t *Table) ParseRowJSON(key Key, text []byte, absent State) (Row, error) {
	values, err := t.parseValuesJSON(text)
	if err != nil {
		return nil, err
	}
	if err := t.fillKey(values, key); err != nil {
		return nil, err
	}
	for i, v := range values {
		switch {
		case absent == Unchanged && slices.Contains(t.Key, i):
			values[i] = Value{State: Unchanged}
		case v.State == Unchanged && absent == Null && t.Columns[i].NotNull:
			return nil, t.Columns[i].fault(ErrNull)
		case v.State == Unchanged:
			values[i].State = absent
		}
	}
	row := NewRow(values...)
	if len(row) > MaxRowBytes {
		return nil, errRowSize
	}
	return row, nil
}

// parseValuesJSON returns a value for each column, Unchanged where the object has none.
func (t *Table) parseValuesJSON(text []byte) ([]Value, error) {
	values := slices.Repeat([]Value{{State: Unchanged}}, len(t.Columns))
	object := bytes.TrimSpace(text)
	if len(object) == 0 || string(object) == "null" {
		return values, nil
	}
	// Bad UTF-8 is left for the column that holds it to name.
	if object[0] != '{' || !json.Valid(object) {
		return nil, errors.New("the values are not a JSON object")
	}
	column, size := -1, 0
	for quoted, value := range jsontext.Members(object) {
		name, err := jsontext.Unquote(quoted)
		if err != nil {
			return nil, fmt.Errorf("a column's name: %w", err)
		}
		if column++; column == len(t.Columns) || t.Columns[column].Name != string(name) {
			column = t.ColumnIndex(string(name))
		}
		if column < 0 {
			return nil, fmt.Errorf("table %q has no column %.128q", t.Name, name)
		}
		c := &t.Columns[column]
		if values[column].State != Unchanged {
			return nil, c.fault(errors.New("the values name it twice"))
		}
		if values[column], err = c.parseJSON(value); err != nil {
			return nil, c.fault(err)
		}
		if size += len(values[column].Bytes); size > MaxRowBytes {
			return nil, errRowSize
		}
	}
	return values, nil
}

// fillKey sets the key columns that values lacks, and checks the others.
func (t *Table) fillKey(values []Value, key Key) error {
	parts, err := t.KeyValues(nil, key)
	if err != nil {
		return err
	}
	for i, part := range parts {
		c, given := &t.Columns[t.Key[i]], &values[t.Key[i]]
		if given.State != Unchanged {
			if given.State == Null || !bytes.Equal(appendKeyPart(nil, c.Type, *given), appendKeyPart(nil, c.Type, part)) {
				return c.fault(errors.New("the value differs from the key; to change a key, delete the row and insert another"))
			}
			continue
		}
		if *given = part; c.Type == Decimal {
			if given.Bytes, err = AppendDecimal(nil, part.Bytes, c.Scale); err != nil {
				return c.fault(err)
			}
		}
	}
	return nil
}

// AppendRowJSON appends a row as a JSON object that leaves out Unchanged
// columns, or null for no row.
func (t *Table) AppendRowJSON(dst []byte, row Row) []byte { return t.SpillRowJSON(dst, row, nil) }

// SpillRowJSON is AppendRowJSON for a caller that would not hold all of a wide row's text.
func (t *Table) SpillRowJSON(dst []byte, row Row, spill Spill) []byte {
	if row == nil {
		return append(dst, "null"...)
	}
	dst = append(dst, '{')
	written := 0
	for i := range t.Columns {
		var v Value
		if v, row = row.Next(); v.State != Unchanged {
			dst = jsontext.AppendQuoted(appendComma(dst, written), []byte(t.Columns[i].Name))
			dst = spill.on(t.Columns[i].appendJSON(append(dst, ':'), v, spill))
			written++
		}
	}
	return append(dst, '}')
}
