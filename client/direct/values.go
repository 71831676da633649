package direct

import (
	"database/sql/driver"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/models"
	"github.com/tidemark/tidemark/internal/core/record"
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

// convert returns a value as a document holds what pgx and PostgreSQL would have made of it. The validator judges any that it does not know.
func convert(p mapping.Place, value any, inArray bool) (_ any, err error) {
	if plain(value) == nil {
		return nil, nil
	} else if p.Kind == mapping.KindJSON {
		return nested(value, inArray)
	} else if valuer, ok := value.(driver.Valuer); ok && p.Kind != mapping.KindArray {
		if value, err = valuer.Value(); value == nil || err != nil {
			return nil, err
		}
	}
	value = plain(value)
	v := reflect.ValueOf(value)
	isText := v.Kind() == reflect.String
	switch {
	case p.Kind == mapping.KindArray && v.Kind() == reflect.Slice:
		return convertElements(p, v)
	case p.Kind == mapping.KindDate || p.Kind == mapping.KindMicros:
		return convertTime(p, value)
	case (p.Kind == mapping.KindInt || p.Kind == mapping.KindLong) && isText:
		return strconv.ParseInt(v.String(), 10, 64)
	case p.Kind == mapping.KindLong && v.CanInt():
		return v.Int(), nil
	case p.Kind == mapping.KindDouble && p.Type == record.Float32 && v.CanFloat() && math.Abs(v.Float()) <= math.MaxFloat32:
		return float32(v.Float()), nil
	case p.Kind == mapping.KindDecimal && (v.CanInt() || v.CanFloat() || isText):
		return bson.ParseDecimal128(toScale(fmt.Sprint(value), p.Scale))
	case p.Kind == mapping.KindUUID && isText:
		id, err := uuid.Parse(v.String())
		return bson.Binary{Subtype: bson.TypeBinaryUUID, Data: id[:]}, err
	case p.Kind == mapping.KindString:
		return convertText(p, v)
	}
	return value, nil
}

func convertElements(p mapping.Place, v reflect.Value) (_ any, err error) {
	elements := make(bson.A, v.Len())
	for i := 0; i < len(elements) && err == nil; i++ {
		inner, element := p, v.Index(i).Interface()
		if reflect.ValueOf(element).Kind() != reflect.Slice || slices.Contains([]mapping.Kind{mapping.KindJSON, mapping.KindBinary, mapping.KindString}, p.Element) {
			inner.Kind = p.Element // It is no further dimension.
		}
		elements[i], err = convert(inner, element, true)
	}
	return elements, err
}

func convertText(p mapping.Place, v reflect.Value) (any, error) {
	switch isJSON := p.Type == record.JSON || p.Type == record.JSONB; {
	case timeLayouts[p.Type] != "":
		if text, err := convertTime(p, v.Interface()); err == nil {
			return text, nil
		}
	case p.Type == record.Decimal && (v.CanInt() || v.CanFloat() || v.Kind() == reflect.String):
		return decimalText(fmt.Sprint(v.Interface()), p.Scale), nil
	case v.Kind() == reflect.String && p.Type == record.UUID:
		return strings.ToLower(v.String()), nil
	case v.Kind() == reflect.String:
		return v.String() + strings.Repeat(" ", max(p.Width-utf8.RuneCountInString(v.String()), 0)), nil
	case isJSON && v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		return string(v.Bytes()), nil
	case isJSON:
		text, err := json.Marshal(v.Interface())
		return string(text), err
	case v.CanInt():
		return fmt.Sprint(v.Interface()), nil
	}
	return v.Interface(), nil
}

// timeLayouts spell the times that are kept as strings.
var timeLayouts = map[record.Type]string{
	record.Date: time.DateOnly, record.LocalTimestamp: "2006-01-02T15:04:05.000000", record.Timestamp: "2006-01-02T15:04:05.000000Z",
}

// convertTime keeps the microseconds of a time that has a companion. For a column with no zone, pgx goes by the clock on the wall.
func convertTime(p mapping.Place, value any) (_ any, err error) {
	if text, ok := value.(string); ok {
		layout := map[record.Type]string{record.Date: time.DateOnly, record.LocalTimestamp: time.DateTime}[p.Type]
		if value, err = time.Parse(layout, text); err != nil {
			value, err = time.Parse(time.RFC3339, text)
		}
	}
	moment, ok := value.(time.Time)
	if !ok || err != nil {
		return value, err
	}
	if _, ahead := moment.Zone(); p.Type == record.LocalTimestamp || p.Type == record.Date {
		moment = moment.Add(time.Duration(ahead) * time.Second)
	}
	moment = moment.Truncate(time.Microsecond).Round(time.Duration(p.Tick) * time.Microsecond)
	switch rest := moment.Nanosecond() / 1000 % 1000; {
	case p.Kind == mapping.KindString:
		return moment.UTC().Format(timeLayouts[p.Type]), nil
	case p.Type == record.Date:
		return moment.Truncate(24 * time.Hour), nil
	case p.Kind == mapping.KindMicros:
		return moment.UnixMicro(), nil
	case p.Micros == "" && rest != 0:
		return bson.D{{Key: "date", Value: moment}, {Key: "micros", Value: rest}}, nil
	}
	return moment, nil
}

// toScale rounds a half away from zero.
func toScale(text string, scale *int) string {
	if number, ok := new(big.Rat).SetString(text); ok && scale != nil && *scale >= 0 {
		if digits, _ := number.FloatPrec(); digits > *scale {
			return number.FloatString(*scale)
		}
	}
	return text
}

// decimalText spells a number as PostgreSQL prints it: at its scale, with no exponent, and with no sign on a zero.
func decimalText(text string, scale *int) string {
	number, ok := new(big.Rat).SetString(toScale(text, scale))
	if !ok || scale == nil && !strings.ContainsAny(text, "eE") {
		return text
	}
	digits, _ := number.FloatPrec()
	if scale != nil {
		digits = max(*scale, 0)
	}
	return number.FloatString(digits)
}

func nested(value any, inArray bool) (any, error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return mapping.NestedJSON(text, inArray)
}

// appendFields appends a column's value under each of its dotted paths.
func appendFields(fields bson.D, c models.Column, value any) (bson.D, error) {
	converted, err := convert(c.Place, value, false)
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

// idOf rounds the key of a new row. One that is only looked for could then find another.
func idOf(t models.Table, row Row, round bool) (_ any, err error) {
	var fields bson.D
	for _, c := range keyOf(t) {
		if scale := c.Scale; !round {
			c.Scale, c.Tick = nil, 0
			exact, _ := convert(c.Place, row[c.Name], false)
			if text, ok := exact.(string); ok && toScale(text, scale) == text {
				c.Scale = scale // It only fills the text up.
			}
		}
		if fields, err = appendFields(fields, c, row[c.Name]); err != nil {
			return nil, err
		}
	}
	id, _ := lookup(nest(slices.DeleteFunc(fields, func(f bson.E) bool { return f.Value == nil })), "_id")
	return id, nil
}
