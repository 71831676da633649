package changestream

import (
	"slices"
	"strconv"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"
)

const (
	// maxPadding is the most nulls that MongoDB puts before an item set past an array's end.
	maxPadding = 1_500_000
	// maxCopiedBytes bounds the work for one update, each of whose fields copies the document.
	maxCopiedBytes = 64 << 20
)

// edit returns what becomes of a value. The zero Value is none.
type edit func(bsoncore.Value) (after bsoncore.Value, ok bool)

// Patched returns a document as an event's updateDescription leaves it, or nil
// if the description does not fit it, is ambiguous or is too long. Fields may come
// in another order than the server's, which no mapping minds.
func Patched(document, description bson.Raw) bson.Raw {
	if document == nil || description == nil {
		return nil
	}
	parts := bsoncore.Document(description)
	spelled, _ := parts.Lookup("disambiguatedPaths").DocumentOK()
	root, ok := bsoncore.Value{Type: bsoncore.TypeEmbeddedDocument, Data: document}, true
	var dotted []string
	copied := 0
	apply := func(name string, do edit) {
		path := strings.Split(name, ".")
		if steps := spelled.Lookup(name); steps.Type == bsoncore.TypeArray {
			// The fields "a.b" and a.b have one name, and only the first is spelled out.
			ok = ok && !slices.Contains(dotted, name)
			path, dotted = spelledPath(steps), append(dotted, name)
		}
		copied += len(root.Data)
		if ok = ok && copied <= maxCopiedBytes; ok {
			root, ok = edited(root, path, do)
		}
	}
	for _, cut := range elementsOf(parts.Lookup("truncatedArrays")) {
		fields := cut.Value().Document()
		apply(fields.Lookup("field").StringValue(), truncatedTo(int(fields.Lookup("newSize").AsInt64())))
	}
	for _, name := range elementsOf(parts.Lookup("removedFields")) {
		apply(name.Value().StringValue(), setTo(bsoncore.Value{}))
	}
	for _, field := range elementsOf(parts.Lookup("updatedFields")) {
		apply(field.Key(), setTo(field.Value()))
	}
	if !ok {
		return nil
	}
	return root.Data
}

func elementsOf(container bsoncore.Value) []bsoncore.Element {
	if container.Type != bsoncore.TypeArray && container.Type != bsoncore.TypeEmbeddedDocument {
		return nil
	}
	elements, _ := bsoncore.Document(container.Data).Elements() // the server sends only valid BSON
	return elements
}

func spelledPath(steps bsoncore.Value) (path []string) {
	for _, step := range elementsOf(steps) {
		name, isName := step.Value().StringValueOK()
		if !isName {
			name = strconv.FormatInt(step.Value().AsInt64(), 10)
		}
		path = append(path, name)
	}
	return path
}

func setTo(value bsoncore.Value) edit {
	return func(bsoncore.Value) (bsoncore.Value, bool) { return value, true }
}

func truncatedTo(size int) edit {
	return func(array bsoncore.Value) (bsoncore.Value, bool) {
		items := elementsOf(array)
		start, dst := bsoncore.AppendArrayStart(nil)
		for _, item := range items[:min(size, len(items))] {
			dst = append(dst, item...)
		}
		return bsoncore.Value{Type: bsoncore.TypeArray, Data: closeDocument(dst, start)}, array.Type == bsoncore.TypeArray
	}
}

// edited returns a copy of a document or an array, with the value at a path edited.
func edited(container bsoncore.Value, path []string, do edit) (bsoncore.Value, bool) {
	if len(path) == 0 {
		return do(container)
	}
	isArray := container.Type == bsoncore.TypeArray
	if !isArray && container.Type != bsoncore.TypeEmbeddedDocument {
		return container, false
	}
	body := container.Data[4 : len(container.Data)-1]
	var old bsoncore.Value
	before, after, count := body, body[len(body):], 0
	for rest := body; len(rest) > 0; count++ {
		element, next, ok := bsoncore.ReadElement(rest)
		if !ok {
			return container, false
		}
		if string(element.KeyBytes()) == path[0] {
			old, before, after = element.Value(), body[:len(body)-len(rest)], next
			break
		}
		rest = next
	}
	value, ok := edited(old, path[1:], do)
	if !ok || isArray && value.Type == 0 {
		return container, false
	}
	start, dst := bsoncore.AppendDocumentStart(make([]byte, 0, len(container.Data)+len(path[0])+2+max(len(value.Data)-len(old.Data), 0)))
	dst = append(dst, before...)
	if isArray {
		index, err := strconv.Atoi(path[0])
		if err != nil || index < count || index > count+maxPadding {
			return container, false
		}
		for ; count < index; count++ {
			dst = bsoncore.AppendNullElement(dst, strconv.Itoa(count))
		}
	}
	if value.Type != 0 {
		dst = bsoncore.AppendValueElement(dst, path[0], value)
	}
	return bsoncore.Value{Type: container.Type, Data: closeDocument(append(dst, after...), start)}, true
}
