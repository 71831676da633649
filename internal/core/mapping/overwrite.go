package mapping

import (
	"bytes"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Stored is a document that a write replaces.
type Stored struct {
	Document bson.Raw
	// Row is what it reads as, or nil if it fits no row.
	Row record.Row
	// Open says that its other fields are the application's own. Otherwise only those of dropped columns are.
	Open bool
}

// overwrite makes the document that an op leaves.
type overwrite struct {
	*Codec
	open bool
	// before is nil if there was no row, and given is Unchanged where the op names no column.
	before, given, after []record.Value
	// padding says that the op names nothing, which asks for the decimals to be stored as they read.
	padding bool
}

// AppendOver appends the document of the row that an op has made of a stored one. A driver has
// many ways to write one value, and its queries tell them apart. So each that has not changed stays as it was written.
func (c *Codec) AppendOver(dst []byte, stored Stored, op record.Op, row record.Row) ([]byte, error) {
	n := len(c.columns)
	o := overwrite{Codec: c, open: stored.Open, given: op.Row.Values(nil, n), after: row.Values(nil, n)}
	if err := c.refuseExcluded(o.after); err != nil {
		return nil, err
	}
	if stored.Row != nil {
		o.before = stored.Row.Values(nil, n)
	}
	o.padding = !slices.ContainsFunc(o.given, func(v record.Value) bool { return v.State != record.Unchanged })
	document, err := o.appendMerged(dst, c.root, bson.RawValue{Type: bson.TypeEmbeddedDocument, Value: stored.Document})
	if err != nil || c.claims == nil {
		return document, err
	}
	return c.addReceipts(document, len(dst), row)
}

func (o *overwrite) appendMerged(dst []byte, parent *field, stored bson.RawValue) ([]byte, error) {
	had, others, err := o.divide(parent, stored)
	dst, start := begin(dst)
	for i := 0; i < len(had) && err == nil; i++ {
		f, at := parent.children[i], len(dst)
		switch {
		case o.keeps(f, had[i]):
			if had[i].Type != 0 {
				dst = append(appendHeader(dst, had[i].Type, f.name), had[i].Value...)
			}
			continue
		case f.role == holdsFields:
			dst, err = o.appendMerged(appendHeader(dst, bson.TypeEmbeddedDocument, f.name), f, had[i])
		case o.columns[f.column].form == formRows:
			dst, err = o.appendRowsOver(dst, f, had[i])
		default:
			dst, err = o.appendElement(dst, f, o.after)
		}
		if err == nil {
			dst = o.withoutNull(dst, at, f)
		}
	}
	if err != nil {
		return nil, err
	}
	return endDocument(append(dst, others...), start), nil
}

// divide returns the stored value of each of a field's children, and the other elements that are to stay.
func (o *overwrite) divide(parent *field, stored bson.RawValue) (had []bson.RawValue, others []byte, err error) {
	had = make([]bson.RawValue, len(parent.children))
	if stored.Type != bson.TypeEmbeddedDocument {
		return had, nil, nil
	}
	for rest := elementsOf(stored); len(rest) > 0; {
		name, v, err := rest.next()
		if err != nil {
			return nil, nil, err
		}
		if i, known := parent.byName[string(name)]; known {
			had[i] = v
		} else if (o.open || slices.Contains(parent.retired, string(name))) && (parent != o.root || !o.table.Claimed || !isReceipt(string(name))) {
			others = append(appendHeader(others, v.Type, string(name)), v.Value...)
		}
	}
	return had, others, nil
}

// keeps reports whether a field stays as it is, or absent.
func (o *overwrite) keeps(f *field, had bson.RawValue) bool {
	if f.role == holdsFields {
		return had.Type != bson.TypeEmbeddedDocument && !slices.ContainsFunc(f.children, func(child *field) bool { return !o.keeps(child, bson.RawValue{}) })
	}
	i := f.column
	switch col := &o.columns[i]; {
	case o.before == nil || o.before[i].State != o.after[i].State || !bytes.Equal(o.before[i].Bytes, o.after[i].Bytes):
		return false
	case o.padding && !col.inKey && (col.Type == record.Decimal || col.Element == record.Decimal || col.form == formRows):
		return false
	}
	return had.Type != 0 || o.given[i].State == record.Unchanged && o.mayBeOmitted(i)
}
