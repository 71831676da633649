package mapping_test

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

// BenchmarkSparseRow maps a row of 89 columns, 72 of them null, there and back.
func BenchmarkSparseRow(b *testing.B) {
	table, row := &record.Table{Name: "payments", Key: []int{0}}, record.Row(nil)
	for i := range 89 {
		var v record.Value
		if i%5 == 0 && i < 85 {
			v = record.TextValue("twelve bytes")
		}
		table.Columns, row = append(table.Columns, record.Column{Name: fmt.Sprintf("payment_field_%02d", i), Type: record.Text}), row.Append(v)
	}
	for _, omit := range []bool{false, true} {
		b.Run(fmt.Sprint("omit_nulls=", omit), func(b *testing.B) {
			_, codec := mapped(b, table, mapping.TableRule{OmitNulls: omit})
			var document, back []byte
			for b.Loop() {
				document = must(codec.AppendDocument(document[:0], row))
				back = must(codec.AppendRow(back[:0], document))
			}
			b.ReportMetric(float64(len(document)), "B/document")
		})
	}
}
