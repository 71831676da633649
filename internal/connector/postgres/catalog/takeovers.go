package catalog

import (
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
)

type takeoverFacts struct {
	Table         uint32
	Kind          record.TakeoverKind
	Name, Version string
}

// addTakeovers lists what only PostgreSQL does for a table. It leaves the sequences in Drawn, since the catalogs do not show which are hidden.
func (f *facts) addTakeovers(t *tableFacts, r *Relation) {
	table := r.Table
	add := func(kind record.TakeoverKind, part string) {
		table.Takeovers = append(table.Takeovers, table.Takeover(kind, part))
	}
	r.Drawn = map[string]string{}
	for _, found := range t.takeovers {
		if found.Kind == record.SequenceTakeover {
			r.Drawn[found.Name] += found.Version
		} else {
			add(found.Kind, found.Name)
		}
	}
	for i, c := range table.Columns {
		if c.Generated {
			add(record.GeneratedTakeover, c.Name)
		} else if !c.Judged() && !isCitext(strings.TrimSuffix(r.Columns[i].BaseSQL, "[]")) { // that keeps any text as it is
			add(record.LiteralTakeover, c.Name)
		}
		if f.refusesNull(f.types[r.Columns[i].BaseOID].Element) {
			add(record.CheckTakeover, c.Name)
		}
		if d := r.Columns[i].Default; r.Drawn[c.Name] != "" || strings.Index(d, "nextval(") > 0 {
			r.Drawn[c.Name] += d
		}
	}
	table.Takeovers = append(table.Takeovers, f.unownedSequences...)
	if f.encoding != "UTF8" {
		table.Takeovers = append(table.Takeovers, record.Takeover{Kind: record.EncodingTakeover, Name: f.encoding})
	}
}
