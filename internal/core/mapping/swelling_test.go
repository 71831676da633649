package mapping_test

import (
	"fmt"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/record/recordtest"
)

func TestSmallDocumentIsRefusedBeforeItSwells(t *testing.T) {
	huge := must(bson.ParseDecimal128("1E+6000"))
	for name, c := range map[string]struct {
		column  record.Column
		columns int
		value   bson.A
	}{
		"JSONB":    {of(record.JSONB), 1, slices.Repeat(bson.A{huge}, 60_000)},
		"JSONText": {of(record.JSONB), 1, slices.Repeat(bson.A{bson.Binary{Subtype: 128, Data: []byte("1e131071")}}, 3000)},
		"Array":    {array(record.Decimal), 1, slices.Repeat(bson.A{huge}, 60_000)},
		"Blanks":   {record.Column{Type: record.Array, Element: record.Text, Width: 100_000}, 1, slices.Repeat(bson.A{""}, 4000)},
		"Columns":  {of(record.JSONB), 300, slices.Repeat(bson.A{huge}, 200)},
	} {
		t.Run(name, func(t *testing.T) {
			table, fields := &record.Table{Name: "t", Key: []int{0}, Columns: []record.Column{{Name: "id", Type: record.Int32}}}, bson.M{}
			for i := range c.columns {
				c.column.Name = fmt.Sprint("c", i)
				table.Columns, fields[c.column.Name] = append(table.Columns, c.column), c.value
			}
			_, codec := mapped(t, table, mapping.TableRule{})
			description := must(bson.Marshal(bson.M{"updatedFields": fields}))
			fields["_id"] = 1
			document := must(bson.Marshal(fields))
			recordtest.WithinMemory(t, 300, func() {
				if _, err := codec.AppendRow(nil, document); err == nil {
					t.Error("the document is a row")
				}
			})
			recordtest.WithinMemory(t, 300, func() {
				if _, ok := codec.AppendUpdate(nil, description); ok {
					t.Error("the update is a row")
				}
			})
		})
	}
}
