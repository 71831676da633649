package catalog

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
)

// constraintFacts is a foreign key, a check, a trigger or a rewriting rule.
type constraintFacts struct {
	Table uint32
	Kind  record.TakeoverKind
	Name  string
}

type domainCheckFacts struct {
	Type             uint32
	Name, Expression string
	NotValid         bool
}

// addTakeovers lists what only PostgreSQL does for a table.
func (f *facts) addTakeovers(t *tableFacts, r *Relation) {
	table := r.Table
	for _, c := range t.constraints {
		if c.Kind == record.TriggerTakeover { // many tables have triggers of one name
			c.Name = table.Name + "." + c.Name
		}
		table.TakeOver(c.Kind, c.Name)
	}
	for i, c := range table.Columns {
		column := r.Columns[i]
		add := func(kind record.TakeoverKind) {
			table.Takeovers = append(table.Takeovers, table.ColumnTakeover(kind, c.Name))
		}
		if c.Generated {
			add(record.GeneratedTakeover)
			continue
		}
		if column.Default != "" && !strings.HasPrefix(strings.TrimLeft(column.Default, "("), "NULL") {
			add(record.DefaultTakeover)
		}
		if !c.Judged() && !isCitext(column.BaseSQL) { // that keeps any text as it is
			add(record.ValuesTakeover)
		}
		f.visitTypes(column.TypeOID, func(part typeFacts) {
			for _, check := range f.domainChecks[part.OID] {
				table.TakeOver(record.CheckTakeover, check.Name)
			}
		})
	}
	if r.Partitioned {
		table.TakeOver(record.BoundsTakeover, table.Name+".partitions")
	}
	if !slices.Contains([]string{"UTF8", "SQL_ASCII"}, f.encoding) {
		table.TakeOver(record.EncodingTakeover, "encoding."+f.encoding)
	}
}
