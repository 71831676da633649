package catalog

import (
	_ "embed" // for the query
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/core/record"
)

//go:embed sql/references.sql
var referencesQuery string

// referenceFacts is a foreign key.
type referenceFacts struct {
	Table                    uint32
	Name                     string
	ParentSchema, ParentName string
	Attributes               []int16
	ParentColumns            []string
	Validated, Deferred      bool
	OnDelete                 string
	// Indexed says that a B-tree starts with its columns, and Recollated that one of them has another collation than the parent's.
	Indexed, Recollated bool
}

// deleteActions goes by confdeltype. SET NULL fails at once, since a link takes no null.
var deleteActions = map[string]record.DeleteAction{"a": record.NoAction, "r": record.Restrict, "n": record.Restrict, "c": record.Cascade}

// addReferences lists a table's foreign keys, each with what stands in the way of an embedding along it.
func (t *tableFacts) addReferences(r *Relation) {
	for _, k := range t.references {
		reference := record.Reference{Name: k.Name, Parent: Name(k.ParentSchema, k.ParentName), ParentColumns: k.ParentColumns}
		reference.Enforcement = record.Enforcement{OnDelete: deleteActions[k.OnDelete], Deferred: k.Deferred}
		refuse := func(text, fix string) {
			reference.Faults = append(reference.Faults, record.Fault{Text: text, Fix: fix})
		}
		if !k.Validated {
			refuse(fmt.Sprintf("the foreign key %q is not validated, so a row may have no parent", k.Name), "ALTER TABLE "+t.sql()+" VALIDATE CONSTRAINT "+Quote(k.Name))
		}
		for _, name := range t.namesOf(k.Attributes) {
			if reference.Columns = append(reference.Columns, r.Place(name)); !r.Table.Columns[r.Place(name)].NotNull {
				refuse(fmt.Sprintf("column %q can be null, so a row may have no parent", name), "ALTER TABLE "+t.sql()+" ALTER "+Quote(name)+" SET NOT NULL")
			}
		}
		if k.Recollated || slices.ContainsFunc(reference.Columns, func(i int) bool { return r.Columns[i].Loose }) {
			refuse(fmt.Sprintf("by their collation or their type, the columns of %q may name a parent in other bytes, or in another order, than its key", k.Name),
				"give them the type and the deterministic collation of that key, or remove the table's embed")
		}
		if k.OnDelete == "d" {
			refuse(fmt.Sprintf("the foreign key %q is ON DELETE SET DEFAULT, and a document's rows end with it", k.Name), "give the foreign key another action, or remove the table's embed")
		}
		reference.Faults = append(reference.Faults, t.linkFaults(k)...)
		r.Table.References = append(r.Table.References, reference)
	}
}

// linkFaults returns what it takes, in order, for an index to find a parent's rows, and for the log to name a changed row's old parent.
func (t *tableFacts) linkFaults(k referenceFacts) (faults []record.Fault) {
	const unindexed, unlogged = "no index finds a parent's rows by %q", "the log does not say which parent a row of %s had by %q"
	need := func(statement, format string, args ...any) {
		faults = append(faults, record.Fault{Text: fmt.Sprintf(format, args...), Fix: statement, Routine: true})
	}
	key, link := t.keyIndex().Attributes, t.namesOf(k.Attributes)
	// A partition decides what is logged of a row, and its table which of that the log names as the identity.
	lacking := slices.DeleteFunc(slices.Clone(t.members), func(m memberFacts) bool {
		return m.ReplicaIdentity == "f" || hasAll(key, k.Attributes) || hasAll(m.IdentityColumns, link)
	})
	switch {
	case t.Kind == "p":
		if !k.Indexed {
			// No partitioned index is built concurrently, but it takes over those that the partitions have.
			for _, m := range t.members {
				if name := fmt.Sprintf("by_parent_%016x", xxh3.HashString(m.SQL+quoteEach(link))); m.Kind == "r" {
					need("CREATE INDEX CONCURRENTLY IF NOT EXISTS "+name+" ON "+m.SQL+" ("+quoteEach(link)+")", unindexed+" in partition %s", k.Name, m.SQL)
				}
			}
			need("CREATE INDEX ON "+t.sql()+" ("+quoteEach(link)+")", unindexed, k.Name)
		}
		for _, m := range lacking {
			need("ALTER TABLE "+m.SQL+" REPLICA IDENTITY FULL", unlogged, m.SQL, k.Name)
		}
	case len(lacking) > 0:
		both := slices.Concat(k.Attributes, slices.DeleteFunc(slices.Clone(key), func(n int16) bool { return slices.Contains(k.Attributes, n) }))
		name := "by_" + k.Name
		if i := slices.IndexFunc(t.indexes, func(ix indexFacts) bool {
			return ix.Plain && ix.Unique && !ix.Deferrable && hasAll(ix.Attributes, both) && hasAll(both, ix.Attributes)
		}); i >= 0 && k.Indexed {
			name = t.indexes[i].Name
		} else {
			need("CREATE UNIQUE INDEX CONCURRENTLY "+Quote(name)+" ON "+t.sql()+" ("+quoteEach(t.namesOf(both))+")", "no unique index has the columns of %q and then the key", k.Name)
		}
		need("ALTER TABLE "+t.sql()+" REPLICA IDENTITY USING INDEX "+Quote(name), unlogged, lacking[0].SQL, k.Name)
	case !k.Indexed:
		need("CREATE INDEX CONCURRENTLY ON "+t.sql()+" ("+quoteEach(link)+")", unindexed, k.Name)
	}
	return faults
}

func hasAll[T comparable](set, wanted []T) bool {
	return !slices.ContainsFunc(wanted, func(one T) bool { return !slices.Contains(set, one) })
}
