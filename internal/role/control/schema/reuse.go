package schema

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

// reusedFields lists the fields that t would read into a column, and in which old's documents have another column's values.
func reusedFields(old, t *record.Table) (fields []string) {
	owners, after := ownersOfFields(mapping.NewCodec(old), old, t), mapping.NewCodec(t)
	for i := range t.Columns {
		for _, field := range after.Fields(i) {
			if owner, taken := owners[field]; taken && owner != i {
				fields = append(fields, field)
			}
		}
	}
	return fields
}

// ownersOfFields has, for each field of old's documents, the place in t of the column whose values it holds, or gone.
func ownersOfFields(before *mapping.Codec, old, t *record.Table) map[string]int {
	owners := map[string]int{}
	note := func(field string, owner int) {
		owners[field] = owner
		for at, char := range field { // a sub-document is no column's
			if char == '.' {
				owners[field[:at]] = gone
			}
		}
	}
	for _, field := range old.Retired {
		note(field, gone)
	}
	for i, c := range old.Columns {
		for _, field := range before.Fields(i) {
			note(field, placeOf(c, t))
		}
	}
	return owners
}

// refuseReuse keeps a copy from the live target from giving one column's values to another.
// Paired says that t's columns are known to be old's of the same names.
func refuseReuse(old, t *record.Table, paired bool) error {
	fields, codec := reusedFields(old, t), mapping.NewCodec(t)
	// A plan with no column numbers cannot tell a column from a later namesake, but that would follow a gap in the numbers.
	for i, c := range t.Columns {
		if was := old.ColumnIndex(c.Name); !paired && was != gone && old.Columns[was].Number == 0 && c.Number > i+1 {
			fields = append(fields, codec.Fields(i)...)
		}
	}
	if len(fields) == 0 {
		return nil
	}
	return fmt.Errorf("table %q could get old values back: the fields %q of collection %q may be those of a column that has been dropped, "+
		"and another column would now be read from them; give recopy --field TABLE.COLUMN=FIELD with a fresh field for each new column, or --reuse-fields if it is the dropped one and is to have its values back",
		t.Name, fields, t.Collection)
}
