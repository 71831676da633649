package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/record/jsontext"
)

// requestOfJSON recasts the body of POST /v1/txn in the binary form, so that
// both forms meet the same checks. Values stay JSON until their columns are known.
func requestOfJSON(body []byte) (wire.Message, error) {
	if !json.Valid(body) {
		return nil, fmt.Errorf("the body is not JSON: %w", json.Unmarshal(body, new(json.RawMessage)))
	}
	var ops [1][]byte
	if err := fields(jsontext.Skip(body), []string{"ops"}, ops[:]); err != nil {
		return nil, fmt.Errorf("the body %w", err)
	}
	if ops[0] == nil || ops[0][0] != '[' {
		return nil, errors.New(`the body needs "ops", an array`)
	}
	list := collect(ops[0], wire.MaxOps)
	if len(list) > wire.MaxOps {
		return nil, fmt.Errorf("the transaction is %w of %d ops", errTooLarge, wire.MaxOps)
	}
	m := make(wire.Message, 0, len(body)).Number(0).Count(len(list))
	for i, op := range list {
		var err error
		if m, err = appendOpOfJSON(m, op); err != nil {
			return nil, fmt.Errorf("ops[%d] %w", i, err)
		}
	}
	return m, nil
}

// collect returns an array's elements, but stops once it has more than limit.
func collect(array []byte, limit int) (elements [][]byte) {
	for element := range jsontext.Elements(array) {
		if elements = append(elements, element); len(elements) > limit {
			break
		}
	}
	return elements
}

// fields sets values[i] to the value of the object's field names[i], and
// refuses any other field.
func fields(object []byte, names []string, values [][]byte) error {
	if object[0] != '{' {
		return errors.New("is not a JSON object")
	}
	for quoted, value := range jsontext.Members(object) {
		name := text(quoted)
		i := slices.Index(names, name)
		if i < 0 {
			return fmt.Errorf("has the unknown field %.64q; its fields are %q", name, names)
		}
		if values[i] != nil {
			return fmt.Errorf("has the field %q twice", name)
		}
		values[i] = value
	}
	return nil
}

// text returns a JSON string's content, or "" for anything else.
func text(value []byte) string {
	if value == nil || value[0] != '"' {
		return ""
	}
	content, _ := jsontext.Unquote(value) // What cannot be read names nothing.
	return string(content)
}

var opFields = []string{"op", "table", "key", "values", "by"}

func appendOpOfJSON(m wire.Message, object []byte) (wire.Message, error) {
	var given [5][]byte
	if err := fields(object, opFields, given[:]); err != nil {
		return nil, err
	}
	kind, table, key, values := slices.Index(record.OpNames, text(given[0])), text(given[1]), given[2], given[3]
	by := text(given[4])
	switch {
	case kind < 0:
		return nil, fmt.Errorf(`needs "op", one of %q`, record.OpNames)
	case table == "":
		return nil, errors.New(`needs "table", a string`)
	case given[4] != nil && (by == "" || record.OpNames[kind] != "get"):
		return nil, errors.New(`may have "by" only if it is a get, as the name of a uniqueness rule`)
	case key == nil || key[0] != '[':
		return nil, errors.New(`needs "key", an array with a value for each key column`)
	case values == nil || values[0] == 'n':
		values = []byte("{}")
	case values[0] != '{':
		return nil, errors.New(`has "values" that are not a JSON object`)
	}
	count := 0
	for range jsontext.Elements(key) {
		count++
	}
	m = m.Op(uint64(kind), table, by).Count(count)
	for part := range jsontext.Elements(key) {
		m = m.Number(uint64(wire.TagJSON)).Bytes(part)
	}
	count = 0
	for range jsontext.Members(values) {
		count++
	}
	m = m.Count(count)
	for name, value := range jsontext.Members(values) {
		m = m.Text(text(name)).Number(uint64(wire.TagJSON)).Bytes(value)
	}
	return m, nil
}

func appendResultEnd(dst []byte, t *txn) []byte {
	return fmt.Appendf(dst, `],"side":"%s","position":"%s"}`+"\n", t.side, t.outcome.Position)
}
