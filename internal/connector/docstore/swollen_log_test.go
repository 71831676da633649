package docstore

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestLogsBatchIsCutByTheSizeOfItsRows(t *testing.T) {
	f := liveWith(t, nil, record.Column{Name: "note", Type: record.JSONB})
	table, one, tiny := f.tables[0], record.IntValue(1), "0."+strings.Repeat("0", 5999)+"1"
	row := record.NewRow(one, record.TextValue("["+strings.Repeat(tiny+", ", 999)+tiny+"]")) // it has 6 MB, and its document 20 KB
	key := table.AppendKey(nil, one)
	stream := f.Layout().ShardOf(f.LaneOf(table, key))
	before, err := f.Head(f.ctx, stream)
	f.must(err)
	const writes = 13
	for range writes {
		f.must(f.run(record.Op{Kind: record.Put, Table: table, Key: key, Row: row}).Err)
	}
	log, err := f.OpenLog(f.ctx, side.LogRequest{Stream: stream, After: before})
	f.must(err)
	defer log.Close()
	for read := 0; read < writes; {
		batch, err := log.Next(f.ctx)
		f.must(err)
		if read += len(batch.Changes); len(batch.Changes) == writes || read > writes {
			t.Fatalf("a batch has %d rows, which makes %d", len(batch.Changes), read)
		}
	}
}
