package mapping

import (
	"cmp"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// This file has what a client writes for a column, given only its Place.

// representations are the As that give a kind, where the type has that one only by them.
var representations = map[Kind]string{KindString: AsString, KindMicros: AsMicros, KindDecimal: AsDecimal, KindJSON: record.AsDocument}

// Fields returns a canonical value under each of the place's paths. A null, and a companion that is not needed, are nil.
func (p Place) Fields(v record.Value, inKey bool) (bson.D, error) {
	c := record.Column{Name: p.Field, Type: p.Type, As: representations[cmp.Or(p.Element, p.Kind)]}
	if p.Scale != nil {
		c.Scale = new(max(*p.Scale, 0))
	}
	if p.Kind == KindArray {
		c.Type, c.Element = record.Array, p.Type
	}
	at := func(path string, role role) *field {
		if path == "" {
			return nil
		}
		return &field{path: path, role: role}
	}
	col := newColumn(c, inKey)
	col.padded, col.field, col.copy, col.micros, col.exact = p.Padded, at(p.Field, holdsValue), at(p.Copy, holdsCopy), at(p.Micros, holdsMicros), at(p.Exact, holdsExact)
	return col.fieldsOf(v)
}

func (col *column) fieldsOf(v record.Value) (fields bson.D, _ error) {
	for _, f := range []*field{col.field, col.copy, col.micros, col.exact} {
		if f == nil {
			continue
		}
		element, err := col.appendField(nil, f, "", v)
		if err != nil {
			return nil, err
		}
		held := bson.E{Key: f.path}
		if len(element) > 0 && bson.Type(element[0]) != bson.TypeNull {
			held.Value = bson.RawElement(element).Value()
		}
		fields = append(fields, held)
	}
	return fields, nil
}
