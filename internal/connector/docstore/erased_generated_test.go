package docstore

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestAddErasesNoGeneratedValue(t *testing.T) {
	f := liveWith(t, nil, record.Column{Name: "qty", Type: record.Int64}, record.Column{Name: "total", Type: record.Int64, Generated: true, Inputs: []int{2}})
	table, n := f.tables[0], record.IntValue
	f.answers(table, record.Put, record.NewRow(n(1), n(1), n(10)), n(1), n(10))
	outcome := f.Execute(f.ctx, 1, []side.Txn{{{Kind: record.Add, Table: table, Key: table.AppendKey(nil, n(1)), Row: f.partial("qty", n(1))}}})[0]
	var verdict error
	if outcome.Err == nil && outcome.Rows[0].Values(nil, 3)[2].State == record.Null {
		verdict = errors.New("the generated column is null")
	}
	knownbug.Expect(t, "the built-in store erases a generated value whose input changes", "is null", verdict)
}
