package catalog

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/core/record"
)

// addLargeObjects lists as lost the large objects that a table's columns may refer to.
func (f *facts) addLargeObjects(t *tableFacts, table *record.Table) {
	for _, a := range t.attributes {
		if f.largeObjects && !a.Dropped && f.holdsOIDs(a.Type) {
			table.Lose(table.LargeObjectsOf(a.Name))
		}
	}
}

func (f *facts) holdsOIDs(typ uint32) bool {
	return typ == pgtype.OIDOID || slices.ContainsFunc(f.types[typ].Parts, f.holdsOIDs)
}
