package mapping

import (
	"bytes"
	"fmt"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/record"
)

// MissesFill reports whether an application may leave out the field of a column that is Unfilled, and an update would then miss its value.
func (c *Codec) MissesFill(column int) bool {
	col := &c.columns[column]
	return col.Unfilled && !col.Excluded && c.mayBeOmitted(column) && col.buildsOn(col.Fill)
}

// withholds reports whether a document says that a column has a value by lacking its field, and in no other way.
func (col *column) withholds(v record.Value) bool {
	return col.Withheld && bytes.Equal(record.NewRow(v), col.Fill)
}

func (c *Codec) withheldAdvice(col *column) string {
	return fmt.Sprintf("write field %q only after `%s`, since $inc or $push would miss its default in a document that was inserted without it",
		col.field.path, human.Command("waive", c.table.ColumnTakeover(record.DefaultTakeover, col.Name).Name))
}

// withheld finds a value in the field of a column that is Withheld.
func (c *Codec) withheld(col *column) Spelling {
	written := bson.D{{Key: "$expr", Value: op("$not", hasType("$"+col.field.path, "missing", "null"))}}
	return Spelling{Unfit: true, Found: written, Advice: c.withheldAdvice(col)}
}

// checkWithheld refuses an op that would put a value in such a field.
func (c *Codec) checkWithheld(op record.Op) error {
	for i := range c.columns {
		if col := &c.columns[i]; col.Withheld && op.Row != nil {
			if v := op.Row.Values(nil, i+1)[i]; v.State == record.Present && (op.Kind == record.Add || !col.withholds(v)) {
				return fmt.Errorf("table %q: %s", c.table.Name, c.withheldAdvice(col))
			}
		}
	}
	return nil
}
