package mapping

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Hashable lists the Verbatim columns that read a field's hash as the hash of what they would read of the field.
// That leaves out those that pad their values, and those for which a missing field stands for a long one.
func (c *Codec) Hashable() []uint32 {
	columns, _ := c.Verbatim()
	return slices.DeleteFunc(columns, func(i uint32) bool {
		col := &c.columns[i]
		return col.Type != record.Text && col.Type != record.Bytes || col.Excluded || col.Width > 0 || len(col.omitted()) > record.StandInBytes
	})
}
