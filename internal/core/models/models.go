// Package models describes a migration's documents to an application: their types, and what the clients need in order to write them.
package models

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Format rises when a client that knows the last one would misread Models, or one that knows this one the last.
const Format = 2

// Models is what the clients of all languages read.
type Models struct {
	Format int `json:"format"`
	// GatewayFence says that nothing keeps a plain driver from a target that is not live.
	GatewayFence bool             `json:"gatewayFence"`
	Tables       map[string]Table `json:"tables"`

	// documents has the type of each collection's, under its name.
	documents []mapping.Shape
}

// Table is one of the source's.
type Table struct {
	SQL        string `json:"sql"`
	Collection string `json:"collection"`
	// Columns start with those of the key, in its order.
	Columns []Column         `json:"columns"`
	Claims  []mapping.Taking `json:"claims"`
	// Unwritable, if set, says why a client cannot make its documents.
	Unwritable string `json:"unwritable,omitempty"`
}

// Column is one that the target has.
type Column struct {
	Name string `json:"name"`
	Key  bool   `json:"key,omitempty"`
	mapping.Place
	// Default is set unless it has none, or a Constant.
	Default  side.DefaultKind `json:"default,omitempty"`
	Sequence string           `json:"sequence,omitempty"`
	Zone     string           `json:"zone,omitempty"`
	// Generated says that the source computes it from the Inputs, and takes no value for it.
	Generated bool     `json:"generated,omitempty"`
	Inputs    []string `json:"inputs,omitempty"`
}

// Of returns the models of some mapped tables.
func Of(roots []*record.Table, fillings map[string]side.Filling, gatewayFence bool) (Models, error) {
	m := Models{Format: Format, GatewayFence: gatewayFence, Tables: map[string]Table{}}
	for _, root := range roots {
		codec := mapping.NewCodec(root)
		shape := codec.Shape()
		shape.Name = root.Collection
		m.documents = append(m.documents, shape)
		for _, t := range record.WithEmbedded([]*record.Table{root}) {
			table, err := tableOf(t, fillings[t.Name])
			if err != nil {
				return m, fmt.Errorf("table %q: %w", t.Name, err)
			}
			if table.Collection = root.Collection; t.Name != root.Name {
				table.Unwritable = fmt.Sprintf("its rows are embedded in the documents of %q, so update those", root.Collection)
			}
			m.Tables[t.Name] = table
		}
	}
	return m, nil
}

func tableOf(t *record.Table, filling side.Filling) (Table, error) {
	codec, table := mapping.NewCodec(t), Table{SQL: filling.SQL, Claims: []mapping.Taking{}}
	order := slices.Clone(t.Key)
	for i, c := range t.Columns {
		if !c.Excluded && !slices.Contains(t.Key, i) {
			order = append(order, i)
		}
	}
	for _, i := range order {
		c := t.Columns[i]
		filled := filling.Defaults[c.Name]
		place, err := codec.Place(i, filled.Constant)
		if err != nil {
			return table, err
		}
		column := Column{Name: c.Name, Key: slices.Contains(t.Key, i), Place: place, Generated: c.Generated}
		for _, input := range t.Columns {
			if slices.Contains(c.Inputs, input.Number) {
				column.Inputs = append(column.Inputs, input.Name)
			}
		}
		if place.Constant == "" {
			column.Default, column.Sequence, column.Zone = filled.Kind, filled.Sequence, filled.Zone
		}
		if column.Default == side.DefaultNow && place.Kind == mapping.KindString {
			column.Default = side.DefaultOther
		}
		table.Columns = append(table.Columns, column)
	}
	for _, claim := range codec.Claims() {
		taking, ok := codec.Taking(claim)
		if table.Claims = append(table.Claims, taking); !ok {
			table.Unwritable = fmt.Sprintf("the claims of %q have a condition that a client cannot judge, so write it through the gateway", claim.Name)
		}
	}
	return table, nil
}
