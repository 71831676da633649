package mapping

import (
	"bytes"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// update is what a change event's updateDescription says of a document's fields.
type update struct {
	description []byte
	// set has the new values, and touched also the fields that are gone.
	set     found
	touched []bool
}

// AppendUpdate appends the partial row of a change event's updateDescription, if
// the description alone gives every column that it changes and a row can hold those values.
// It does not for a change within a value, to a field that is no column's, or to a date alone.
func (c *Codec) AppendUpdate(dst, description []byte) (_ record.Row, ok bool) {
	var places [stackFields]place
	var marks [stackFields]bool
	u := update{description: description, set: c.newFound(&places), touched: marks[:]}
	if c.fields > len(marks) {
		u.touched = make([]bool, c.fields)
	}
	if !u.read(c) {
		return nil, false
	}
	limit := len(dst) + roomFor(description)
	for i := range c.columns {
		col := &c.columns[i]
		var err error
		switch value, companion := u.touches(col.field), u.touches(col.micros); {
		case u.touches(col.exact), u.touches(col.copy), col.inKey && value, companion && !value:
			return nil, false
		case !value:
			dst = append(dst, byte(record.Unchanged))
		case !companion && u.setsDate(col):
			return nil, false
		default:
			if dst, err = col.appendColumn(dst, description, u.set, false); err != nil || len(dst) > limit {
				return nil, false
			}
		}
	}
	return dst, true
}

func (u *update) touches(f *field) bool { return f != nil && u.touched[f.number] }

// setsDate reports whether a column's new value may meet a companion that the document has kept.
func (u *update) setsDate(col *column) bool {
	return col.micros != nil && u.set[col.field.number].typ == bson.TypeDateTime
}

func (u *update) read(c *Codec) bool {
	return eachElement(u.description, place{start: 0, end: uint32(len(u.description))}, func(part []byte, list place) bool {
		return eachElement(u.description, list, func(name []byte, value place) bool {
			switch string(part) {
			case "updatedFields":
				f := c.root.find(name)
				if f == nil {
					return c.passesOver(name)
				}
				u.touch(f)
				u.set[f.number] = value
				return u.set.descend(u.description, f, false) == nil
			case "removedFields":
				name = stringOf(bson.RawValue{Type: value.typ, Value: u.description[value.start:value.end]})
				f := c.root.find(name)
				u.touch(f)
				return f != nil || c.passesOver(name)
			}
			return false // A truncated array, or a name that has a dot in it.
		})
	})
}

func (u *update) touch(f *field) {
	if f != nil {
		u.touched[f.number] = true
		for _, child := range f.children {
			u.touch(child)
		}
	}
}

// find returns the field at a dotted path, or nil.
func (f *field) find(path []byte) *field {
	for name := range bytes.SplitSeq(path, []byte(".")) {
		i, known := f.byName[string(name)]
		if !known {
			return nil
		}
		f = f.children[i]
	}
	return f
}

// eachElement visits the elements of a document or an array within doc, which the server
// has made, and reports whether every visit returned true.
func eachElement(doc []byte, container place, visit func(name []byte, value place) bool) bool {
	for at, end := int(container.start)+4, int(container.end)-1; at < end; {
		typ := bson.Type(doc[at])
		name, rest, _ := bytes.Cut(doc[at+1:end], []byte{0})
		size := valueSize(typ, rest)
		if at += len(name) + 2; size < 0 || !visit(name, place{typ, uint32(at), uint32(at + size)}) {
			return false
		}
		at += size
	}
	return true
}
