package mapping

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// SecondForms warns of the columns that have some of their values in another BSON type, which an ordinary query passes over.
func SecondForms(roots []*record.Table) (warnings []side.Problem) {
	for _, root := range roots {
		c := NewCodec(root)
		warnings = append(warnings, c.secondForms()...)
		for _, e := range c.embedded(nil) {
			warnings = append(warnings, e.rows.secondForms()...)
		}
	}
	return warnings
}

func (c *Codec) secondForms() (warnings []side.Problem) {
	warn := func(has func(*column) bool, text, fix string) {
		var names []string
		for i := range c.columns {
			if col := &c.columns[i]; !col.Excluded && has(cmp.Or(col.element, col)) {
				names = append(names, strconv.Quote(col.Name))
			}
		}
		if names != nil {
			warnings = append(warnings, side.Problem{Table: c.table.Name, Warning: true, Text: fmt.Sprintf(text, strings.Join(names, ", ")), Fix: fix})
		}
	}
	warn((*column).isLong, "a value of %s that needs over 34 digits is stored as a string, which MongoDB's sums and comparisons pass over",
		"round what the application divides or multiplies, or give the column a precision of at most 34")
	warn((*column).mayBePair, "a time with microseconds in %s is stored as {date, micros}, which a query for dates passes over",
		"give the column `as: micros` in the mapping, or have the application read both forms")
	return warnings
}
