package mapping

import (
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// covered returns a filter for the documents that have a place in a unique index, or nil if none can.
func (c *Codec) covered(index record.Index) (bson.D, error) {
	var present []record.Test
	for _, i := range index.Columns {
		if !c.columns[i].NotNull && !index.NullsEqual {
			present = append(present, record.Test{Column: i, Operator: record.NotIn})
		}
	}
	where := index.Where
	if where == nil {
		where = record.Condition{nil}
	}
	return c.filter(record.Product(where, record.Condition{present}))
}

// Holder returns a filter that the rule's unique index can answer, for the document that a lookup asks for. It is nil if there can be none.
func (c *Codec) Holder(lookup *record.Lookup) (bson.D, error) {
	covered, err := c.covered(lookup.Rule)
	if covered == nil {
		return nil, err
	}
	terms, values := []any{covered}, c.Asked(lookup)
	for _, f := range c.partsOf(lookup.Rule) {
		element, err := c.appendPart(nil, "", f, values)
		if err != nil {
			return nil, err
		}
		terms = append(terms, where(f.path, "$eq", bson.RawElement(element).Value()))
	}
	return op("$and", terms...), nil
}

// Asked returns a lookup's values in a spelling that MongoDB takes for the stored one. A decimal's last zeros can make it too long to be a number.
func (c *Codec) Asked(lookup *record.Lookup) []record.Value {
	values := slices.Clone(lookup.Values)
	for i, v := range values {
		if v.State == record.Present {
			values[i] = c.columns[i].normalKey(v)
		}
	}
	return values
}

// partsOf returns the fields that tell the values of a unique index apart.
func (c *Codec) partsOf(index record.Index) (parts []*field) {
	for _, key := range c.indexKeys(index, true) {
		parts = append(parts, c.root.find([]byte(key.Key)))
	}
	return parts
}

// appendPart appends one of those under some name. A companion that has nothing to hold is null.
func (c *Codec) appendPart(dst []byte, name string, f *field, values []record.Value) ([]byte, error) {
	grown, err := c.columns[f.column].appendField(dst, f, name, values[f.column])
	if err == nil && len(grown) == len(dst) {
		grown = appendHeader(dst, bson.TypeNull, name)
	}
	return grown, err
}
