package record

import (
	"reflect"
	"slices"
)

// Part is one of the relations that a partitioned table is made of.
type Part struct {
	ID uint32 `json:"id"`
	// File changes when its rows are written anew or removed at once, and Link when it is attached again.
	File uint32 `json:"file,omitempty"`
	Link uint32 `json:"link,omitempty"`
	// Bytes is about its size. Unused says that it has no row and has lost none unlogged, and
	// Rewritten that it has had another File. Only a fresh description has these.
	Bytes             int64 `json:"-"`
	Unused, Rewritten bool  `json:"-"`
}

// KeyOrder is what decides the order of a table's keys. A pass that goes on from a key in another order skips rows.
// So does replay, if two rows have had one key while there was no rule against that.
type KeyOrder struct {
	Collations string `json:"collations"`
	// Rule changes when a column of the key is redefined, and File when its index is sorted again. File is 0 if that cannot be told.
	Rule uint32 `json:"rule"`
	File uint32 `json:"file,omitempty"`
}

// Since reports whether the keys have had this order at every moment since they had an earlier one.
func (o KeyOrder) Since(earlier KeyOrder) bool {
	return o.Collations == earlier.Collations && (earlier.Rule == 0 || o.Rule == earlier.Rule || o.File != 0 && o.File == earlier.File)
}

// SameShape reports whether two descriptions are equal, apart from what only the proof needs.
func (t *Table) SameShape(other *Table) bool {
	return other != nil && reflect.DeepEqual(t.shape(), other.shape())
}

func (t *Table) shape() *Table {
	shape := *t
	shape.Parts, shape.KeyOrder, shape.Columns = nil, KeyOrder{}, slices.Clone(t.Columns)
	for i := range shape.Columns {
		c := &shape.Columns[i]
		if c.Narrower, c.Converted = nil, false; c.Embeds != nil {
			c.Embeds = new(*c.Embeds)
			c.Embeds.Table = c.Embeds.Table.shape()
		}
	}
	return &shape
}
