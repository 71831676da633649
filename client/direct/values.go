package direct

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/models"
)

// plain returns what a pointer points to, and nil for any kind of nil.
func plain(value any) any {
	v := reflect.ValueOf(value)
	switch {
	case slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Map}, v.Kind()) && v.IsNil():
		return nil
	case v.Kind() == reflect.Pointer:
		return plain(v.Elem().Interface())
	}
	return value
}

// convert returns a value as a document holds it. The validator judges any that it does not know.
func convert(kind, element mapping.Kind, value any) (_ any, err error) {
	if kind == mapping.KindJSON && plain(value) != nil {
		return nested(value)
	}
	value = plain(value)
	v := reflect.ValueOf(value)
	moment, isTime := value.(time.Time)
	_, isUUID := value.(uuid.UUID)
	switch {
	case kind == mapping.KindArray && v.Kind() == reflect.Slice:
		elements := make(bson.A, v.Len())
		for i := 0; i < len(elements) && err == nil; i++ {
			elements[i], err = convert(element, "", v.Index(i).Interface())
		}
		return elements, err
	case kind == mapping.KindLong && v.CanInt():
		return v.Int(), nil
	case kind == mapping.KindDecimal && (v.CanInt() || v.CanFloat() || v.Kind() == reflect.String):
		return bson.ParseDecimal128(fmt.Sprint(value))
	case kind == mapping.KindUUID && (isUUID || v.Kind() == reflect.String):
		id, err := uuid.Parse(fmt.Sprint(value))
		return bson.Binary{Subtype: bson.TypeBinaryUUID, Data: id[:]}, err
	case kind == mapping.KindString && (isUUID || v.CanInt()):
		return fmt.Sprint(value), nil
	case kind == mapping.KindMicros && isTime:
		return moment.UnixMicro(), nil
	}
	return value, nil
}

// nested returns a value's JSON as maps, slices and scalars. The driver writes a json.Number as a number.
func nested(value any) (decoded any, _ error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	err = decoder.Decode(&decoded)
	return decoded, err
}

// appendFields appends a column's value under each of its dotted paths.
func appendFields(fields bson.D, c models.Column, value any) (bson.D, error) {
	converted, err := convert(c.Kind, c.Element, value)
	if err != nil {
		return nil, fmt.Errorf("column %s: %w", c.Name, err)
	}
	fields = append(fields, bson.E{Key: c.Field, Value: converted})
	if c.Copy != "" {
		fields = append(fields, bson.E{Key: c.Copy, Value: converted})
	}
	if moment, ok := converted.(time.Time); c.Micros != "" && ok && moment.UnixMicro()%1000 != 0 {
		fields = append(fields, bson.E{Key: c.Micros, Value: moment.UnixMicro()})
	} else if c.Micros != "" {
		fields = append(fields, bson.E{Key: c.Micros})
	}
	return fields, nil
}

// nest makes a document of values by their dotted paths.
func nest(fields bson.D) (document bson.D) {
	for _, f := range fields {
		outer, _, dotted := strings.Cut(f.Key, ".")
		if !dotted {
			document = append(document, f)
		} else if _, done := lookup(document, outer); !done {
			var inner bson.D
			for _, other := range fields {
				if rest, within := strings.CutPrefix(other.Key, outer+"."); within {
					inner = append(inner, bson.E{Key: rest, Value: other.Value})
				}
			}
			document = append(document, bson.E{Key: outer, Value: nest(inner)})
		}
	}
	return document
}

func lookup(fields bson.D, key string) (any, bool) {
	if i := slices.IndexFunc(fields, func(f bson.E) bool { return f.Key == key }); i >= 0 {
		return fields[i].Value, true
	}
	return nil, false
}

func idOf(t models.Table, row Row) (_ any, err error) {
	var fields bson.D
	for _, c := range keyOf(t) {
		if fields, err = appendFields(fields, c, row[c.Name]); err != nil {
			return nil, err
		}
	}
	id, _ := lookup(nest(slices.DeleteFunc(fields, func(f bson.E) bool { return f.Value == nil })), "_id")
	return id, nil
}
