package side

import (
	"bytes"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Versions counts how often one commit writes each key, and each unique value. See Layout.MostVersions.
type Versions struct {
	most         int
	keys, values map[RowID]int
	// latest has the rows of the tables with a unique index.
	latest map[RowID]record.Row
}

// NewVersions returns a count with a limit, or with none if that is 0.
func NewVersions(most int) *Versions {
	return &Versions{most: most, keys: map[RowID]int{}, values: map[RowID]int{}, latest: map[RowID]record.Row{}}
}

// Add counts the write of a row, which may be partial, or a deletion. It reports whether that is within the limit.
// A unique value counts twice each time that it is taken and given up again.
func (v *Versions) Add(t *record.Table, key record.Key, row record.Row) bool {
	if v.most == 0 {
		return true
	}
	id := IDOf(t, key)
	v.keys[id]++
	within := v.keys[id] <= v.most
	if !t.HasUniqueIndex() {
		return within
	}
	if old := v.latest[id]; old != nil {
		var kept [][]byte
		if row = record.Merge(old, row); row != nil {
			kept = t.Claims(row)
		}
		for _, name := range t.Claims(old) {
			if value := IDOf(t, name); !slices.ContainsFunc(kept, func(other []byte) bool { return bytes.Equal(name, other) }) {
				v.values[value] += 2
				within = within && v.values[value] <= v.most
			}
		}
	}
	v.latest[id] = row
	return within
}
