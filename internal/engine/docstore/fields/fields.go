// Package fields edits BSON documents by dotted field path. It never changes
// its arguments, and keeps the order of the fields that it finds.
package fields

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/core/side"
)

const maxDepth = 100

var errMalformed = fmt.Errorf("%w: malformed BSON or field path", side.ErrInvalid)

type field struct {
	name  []byte
	value bsoncore.Value
}

// Framed reports whether document has the length and the ending of BSON.
func Framed(document []byte) bool {
	return len(document) >= 5 && int(binary.LittleEndian.Uint32(document)) == len(document) && document[len(document)-1] == 0
}

// parse lists a document's own fields. Nil stands for an empty document.
func parse(document []byte) ([]field, error) {
	if document == nil {
		return nil, nil
	}
	if !Framed(document) {
		return nil, errMalformed
	}
	list := make([]field, 0, 16)
	for rest := document[4 : len(document)-1]; len(rest) > 0; {
		name, data, named := bytes.Cut(rest[1:], []byte{0})
		value, after, ok := bsoncore.ReadValue(data, bsoncore.Type(rest[0]))
		if !named || !ok {
			return nil, errMalformed
		}
		list, rest = append(list, field{name, value}), after
	}
	return list, nil
}

func build(list []field) []byte {
	size := 5
	for _, f := range list {
		size += 2 + len(f.name) + len(f.value.Data)
	}
	document := binary.LittleEndian.AppendUint32(make([]byte, 0, size), uint32(size))
	for _, f := range list {
		document = append(append(document, byte(f.value.Type)), f.name...)
		document = append(append(document, 0), f.value.Data...)
	}
	return append(document, 0)
}

// place returns the list with a field of that name in it, and that field. A
// field that had to be added is null.
func place(list []field, name []byte) ([]field, *field) {
	at := slices.IndexFunc(list, func(f field) bool { return bytes.Equal(f.name, name) })
	if at < 0 {
		at, list = len(list), append(list, field{name, bsoncore.Value{Type: bsoncore.TypeNull}})
	}
	return list, &list[at]
}

// find returns the value at a path, which is null if there is none.
func find(list []field, path []byte) (_ bsoncore.Value, present bool) {
	name, deeper, nested := bytes.Cut(path, []byte{'.'})
	at := slices.IndexFunc(list, func(f field) bool { return bytes.Equal(f.name, name) })
	switch {
	case at < 0:
	case !nested:
		return list[at].value, true
	case list[at].value.Type == bsoncore.TypeEmbeddedDocument:
		inner, _ := parse(list[at].value.Data) // one that is malformed has no fields
		return find(inner, deeper)
	}
	return bsoncore.Value{Type: bsoncore.TypeNull}, false
}

// edit changes the value at a path. Anything on the way that is not a
// sub-document is replaced by one.
func edit(list []field, path []byte, change func(*bsoncore.Value) error) ([]field, error) {
	if bytes.Count(path, []byte{'.'}) > maxDepth || bytes.IndexByte(path, 0) >= 0 {
		return nil, errMalformed
	}
	name, deeper, nested := bytes.Cut(path, []byte{'.'})
	list, f := place(list, name)
	if !nested {
		err := change(&f.value)
		if f.value.Type == bsoncore.TypeUndefined {
			list = slices.DeleteFunc(list, func(f field) bool { return bytes.Equal(f.name, name) })
		}
		return list, err
	}
	var inner []field
	var err error
	if f.value.Type == bsoncore.TypeEmbeddedDocument {
		inner, err = parse(f.value.Data)
	}
	if err == nil {
		inner, err = edit(inner, deeper, change)
	}
	f.value = bsoncore.Value{Type: bsoncore.TypeEmbeddedDocument, Data: build(inner)}
	return list, err
}

func parseBoth(first, second []byte) (a, b []field, err error) {
	if a, err = parse(first); err == nil {
		b, err = parse(second)
	}
	return a, b, err
}

// Set returns document with each value of patch at the path that names it. The value undefined removes the field.
func Set(document, patch []byte) ([]byte, error) {
	list, changes, err := parseBoth(document, patch)
	if err != nil {
		return nil, err
	}
	for _, change := range changes {
		list, err = edit(list, change.name, func(v *bsoncore.Value) error { *v = change.value; return nil })
		if err != nil {
			return nil, err
		}
	}
	return build(list), nil
}

// Merge returns one patch for Set that stands for two in turn. It names no path twice.
func Merge(earlier, later []byte) ([]byte, error) {
	list, changes, err := parseBoth(earlier, later)
	if err != nil {
		return nil, err
	}
	for _, change := range changes {
		var f *field
		list, f = place(list, change.name)
		f.value = change.value
	}
	return build(list), nil
}
