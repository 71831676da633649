package mapping

import (
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// elementIndexes returns those that find an embedded row by a key which does not name its parent, or by one of its table's indexes.
// It also names those that MongoDB cannot have.
func (c *Codec) elementIndexes() (indexes []Index, unfit []string) {
	for _, e := range c.embedded(nil) {
		t := e.Embeds.Table
		// One that starts with the link finds a parent's rows, which its document has.
		own := slices.DeleteFunc(slices.Clone(t.Indexes), func(ix record.Index) bool {
			return len(ix.Columns) == 0 || slices.Contains(e.Embeds.Link, ix.Columns[0])
		})
		if !t.KeyHolds(e.Embeds.Link) {
			own = slices.Insert(own, 0, record.Index{Name: t.NameOfKey(), Columns: t.Key})
		}
		for _, index := range own {
			if len(e.rows.composites(index)) > 1 {
				unfit = append(unfit, index.Name)
				continue
			}
			var keys bson.D
			for place, column := range index.Columns {
				if path, _ := c.holder(e, column); !slices.Contains(index.Columns[:place], column) {
					keys = append(keys, keyOf(index, place, path))
				}
			}
			indexes = append(indexes, Index{Name: index.Name, Options: bson.D{{Key: "key", Value: keys}}})
		}
	}
	return indexes, unfit
}

// holder returns the column whose field has the values of an embedded table's column, and that field's whole path. A link's is an ancestor's key.
func (c *Codec) holder(e *children, place int) (path string, _ *column) {
	switch i := slices.Index(e.Embeds.Link, place); {
	case i < 0:
		return e.path + "." + e.rows.Path(place), &e.rows.columns[place]
	case e.outer == nil:
		return c.Path(c.table.Key[i]), &c.columns[c.table.Key[i]]
	default:
		return c.holder(e.outer, e.outer.Embeds.Table.Key[i])
	}
}

// Holding returns a filter that matches at least the documents in which an embedded table has a key. It is nil if none can.
func (c *Codec) Holding(child *record.Table, key record.Key) (filter bson.D) {
	all := c.embedded(nil)
	e := all[slices.IndexFunc(all, func(e *children) bool { return e.Embeds.Table == child })]
	values, err := child.KeyValues(nil, key)
	if err != nil {
		return nil
	}
	for i, column := range child.Key {
		path, col := c.holder(e, column)
		if col.Scale != nil { // a Key has no last zeros, and a string has those of its scale
			values[i] = col.normalKey(values[i])
		}
		b, typ, err := col.appendValue(nil, values[i])
		if err != nil {
			return nil
		}
		filter = append(filter, where(path, "$eq", bson.RawValue{Type: typ, Value: b})...)
	}
	return filter
}
