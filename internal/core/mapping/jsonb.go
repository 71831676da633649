package mapping

import (
	"bytes"
	"errors"
	"math"
	"strconv"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/record/jsontext"
)

const (
	// jsonTextSubtype marks binary values that hold a part of a jsonb value as text.
	jsonTextSubtype = bson.TypeBinaryUserDefined
	// maxJSONBDepth leaves room, within MongoDB's 100 levels, for a column's
	// path, an array's dimensions, and the commands and events around a document.
	maxJSONBDepth = 64
	// maxReadDepth is more than MongoDB stores.
	maxReadDepth = 256
)

// In the names within a jsonb value, dots and a leading $ are percent-encoded,
// and so is a percent sign that would read as one of those escapes.
var (
	nameEscaper   = strings.NewReplacer(".", "%2E", "%2E", "%252E", "%24", "%2524", "%25", "%2525")
	nameUnescaper = strings.NewReplacer("%2E", ".", "%24", "$", "%25", "%")

	jsonbText = record.Column{Type: record.Text, Native: "jsonb"}
)

// appendJSONB appends a value in jsonb's normal form.
func appendJSONB(dst, text []byte, inArray bool) ([]byte, bson.Type, error) {
	if string(text) == "null" || inArray && bytes.HasPrefix(text, []byte{'['}) {
		return appendBinary(dst, jsonTextSubtype, text), bson.TypeBinary, nil
	}
	dst, typ, rest, err := appendJSON(dst, text, 0)
	if err == nil && len(rest) > 0 {
		err = record.ErrMalformed
	}
	return dst, typ, err
}

// appendJSON appends the first value of text, and returns the rest.
func appendJSON(dst, text []byte, depth int) (_ []byte, typ bson.Type, rest []byte, err error) {
	if text = jsontext.Skip(text); len(text) == 0 {
		return nil, 0, nil, record.ErrMalformed
	}
	if (text[0] == '{' || text[0] == '[') && depth < maxJSONBDepth {
		return appendJSONEntries(dst, text, depth)
	}
	value, rest := jsontext.Cut(text)
	switch value[0] {
	case '"':
		content, err := jsontext.Unquote(value)
		return appendString(dst, content), bson.TypeString, rest, err
	case 't':
		return append(dst, 1), bson.TypeBoolean, rest, nil
	case 'f':
		return append(dst, 0), bson.TypeBoolean, rest, nil
	case 'n':
		return dst, bson.TypeNull, rest, nil
	case '{', '[':
		return appendBinary(dst, jsonTextSubtype, value), bson.TypeBinary, rest, nil
	}
	dst, typ = appendJSONNumber(dst, value)
	return dst, typ, rest, nil
}

func appendJSONEntries(dst, text []byte, depth int) (_ []byte, typ bson.Type, rest []byte, err error) {
	if typ, rest = bson.TypeArray, text[1:]; text[0] == '{' {
		typ = bson.TypeEmbeddedDocument
	}
	dst, start := begin(dst)
	for i := 0; !jsontext.AtEnd(rest); i++ {
		at := len(dst)
		if typ == bson.TypeArray {
			dst = appendIndexHeader(dst, i)
		} else if dst, rest, err = appendJSONName(dst, rest); err != nil {
			return nil, 0, nil, err
		}
		var entryType bson.Type
		if dst, entryType, rest, err = appendJSON(dst, rest, depth+1); err != nil {
			return nil, 0, nil, err
		}
		dst[at] = byte(entryType)
	}
	if rest = jsontext.Skip(rest); len(rest) == 0 {
		return nil, 0, nil, record.ErrMalformed
	}
	return endDocument(dst, start), typ, rest[1:], nil
}

// appendJSONName starts an element with the next name in text, leaving its type to be set.
func appendJSONName(dst, text []byte) (_, rest []byte, err error) {
	quoted, rest := jsontext.Cut(text)
	name, err := jsontext.Unquote(quoted)
	dst = append(dst, 0)
	switch {
	case err != nil:
		return nil, nil, err
	case !bytes.ContainsAny(name, ".$%\x00"):
		return append(append(dst, name...), 0), rest, nil
	case bytes.IndexByte(name, 0) >= 0:
		return nil, nil, record.ErrNUL
	case name[0] == '$':
		dst, name = append(dst, "%24"...), name[1:]
	}
	return append(append(dst, nameEscaper.Replace(string(name))...), 0), rest, nil
}

// appendJSONNumber uses the first of int32, int64, double and Decimal128 that gives the same text back.
func appendJSONNumber(dst, text []byte) ([]byte, bson.Type) {
	var space [32]byte
	if bytes.IndexByte(text, '.') < 0 {
		if n, err := strconv.ParseInt(string(text), 10, 64); err == nil && record.Int32.Holds(n) {
			return little.AppendUint32(dst, uint32(n)), bson.TypeInt32
		} else if err == nil {
			return appendInt64(dst, n), bson.TypeInt64
		}
	} else if f, err := strconv.ParseFloat(string(text), 64); err == nil && bytes.Equal(strconv.AppendFloat(space[:0], f, 'f', -1, 64), text) {
		return little.AppendUint64(dst, math.Float64bits(f)), bson.TypeDouble
	}
	if d, ok := toDecimal128(text); ok {
		return d.append(dst), bson.TypeDecimal128
	}
	return appendBinary(dst, jsonTextSubtype, text), bson.TypeBinary
}

// readJSONB appends the normal form of a value.
func readJSONB(dst []byte, v bson.RawValue) ([]byte, error) {
	start := len(dst)
	r := jsonbReader{limit: start + roomFor(v.Value)}
	dst, err := r.value(dst, v, 0)
	if err != nil || !r.unordered {
		return dst, err
	}
	return record.AppendJSONB(dst[:start], bytes.Clone(dst[start:]))
}

// jsonbReader writes JSON that is in normal form but for the order of names.
type jsonbReader struct {
	unordered bool
	// limit bounds the length of what it appends to.
	limit int
}

var errNotFinite = errors.New("JSON has no NaN and no infinity")

func (r *jsonbReader) value(dst []byte, v bson.RawValue, depth int) ([]byte, error) {
	switch v.Type {
	case bson.TypeEmbeddedDocument, bson.TypeArray:
		return r.entries(dst, v, depth)
	case bson.TypeString:
		return appendJSONString(dst, stringOf(v))
	case bson.TypeNull:
		return append(dst, "null"...), nil
	case bson.TypeBoolean:
		return strconv.AppendBool(dst, v.Value[0] != 0), nil
	case bson.TypeInt32, bson.TypeInt64:
		n, err := readInteger(v)
		return strconv.AppendInt(dst, n, 10), err
	case bson.TypeDouble:
		f := math.Float64frombits(little.Uint64(v.Value))
		if math.IsNaN(f) || math.IsInf(f, 0) {
			return nil, errNotFinite
		}
		if f == 0 { // jsonb has no -0
			return append(dst, '0'), nil
		}
		return strconv.AppendFloat(dst, f, 'f', -1, 64), nil
	case bson.TypeDecimal128:
		if little.Uint64(v.Value[8:])&decimalInfinity == decimalInfinity {
			return nil, errNotFinite
		}
		return appendNumber(dst, v, nil)
	}
	if text, ok := binaryOf(v, jsonTextSubtype); ok {
		return record.AppendJSONB(dst, text)
	}
	return nil, wrongType(v, "only what JSON has")
}

func (r *jsonbReader) entries(dst []byte, v bson.RawValue, depth int) ([]byte, error) {
	if depth > maxReadDepth {
		return nil, errors.New("the value is nested too deeply")
	}
	object, brackets := v.Type == bson.TypeEmbeddedDocument, "[]"
	if object {
		brackets = "{}"
	}
	dst = append(dst, brackets[0])
	var previous []byte
	ordered := true
	for rest, separator := elementsOf(v), ""; len(rest) > 0; separator = ", " {
		name, entry, err := rest.next()
		if dst = append(dst, separator...); err == nil && object {
			name = jsonName(name)
			ordered = ordered && (separator == "" || record.CompareJSONBNames(previous, name) < 0)
			dst, err = appendJSONString(dst, name)
			dst, previous = append(dst, ':', ' '), name
		}
		if err == nil {
			dst, err = r.value(dst, entry, depth+1)
		}
		if err != nil {
			return nil, err
		} else if len(dst) > r.limit {
			return nil, record.ErrSwollen
		}
	}
	if !ordered && hasDuplicateName(v) {
		return nil, errors.New("a document within the value has a field twice")
	}
	r.unordered = r.unordered || !ordered
	return append(dst, brackets[1]), nil
}

func appendJSONString(dst, text []byte) ([]byte, error) {
	if jsontext.IsPlain(text) {
		return append(append(append(dst, '"'), text...), '"'), nil
	}
	return jsontext.AppendQuoted(dst, text), jsonbText.CheckText(text)
}

func jsonName(name []byte) []byte {
	if bytes.IndexByte(name, '%') < 0 {
		return name
	}
	return []byte(nameUnescaper.Replace(string(name)))
}

// hasDuplicateName looks at a document that has been read without error.
func hasDuplicateName(doc bson.RawValue) bool {
	seen := map[string]bool{}
	for rest := elementsOf(doc); len(rest) > 0; {
		raw, _, _ := rest.next()
		name := string(jsonName(raw))
		if seen[name] {
			return true
		}
		seen[name] = true
	}
	return false
}
