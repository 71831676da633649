// Package load is the application of the fault tests. It makes calls at a fixed
// rate, whatever becomes of earlier ones, looks into both sides, and records all
// that it sees. Its exported methods may be called from any goroutine.
//
// A counter is two rows, which one transaction changes by opposite amounts. A
// register is one row. Every row has padding that follows from the rest of it.
package load

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/mapping"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/test/faults/history"
)

const (
	// RowBytes is about the size of a row.
	RowBytes    = 200
	preloadRows = 500
)

// Mapping is the migration file's section for the tables.
const Mapping = `mapping:
  counters: {shard_key: [id]}
  registers: {shard_key: [id]}
`

var (
	tables = []string{history.Counters, history.Registers}
	rules  = mapping.Rules{history.Counters: {ShardKey: []string{"id"}}, history.Registers: {ShardKey: []string{"id"}}}
	kinds  = map[string]client.Kind{
		history.Get: client.KindGet, history.Add: client.KindAdd, history.Put: client.KindPut,
		history.Insert: client.KindInsert, history.Update: client.KindUpdate, history.Delete: client.KindDelete,
	}
)

// leg is one row, or nil.
type leg struct {
	N     int64  `json:"n"`
	Value int64  `json:"value"`
	Pad   string `json:"pad"`
}

func legsOf(table string) int64 {
	if table == history.Counters {
		return 2
	}
	return 1
}

func pad(key history.Key, value int64) string {
	if key.Table == history.Counters {
		value = 0
	}
	return strings.Repeat(fmt.Sprintf("%08x%08x", key.ID, value), RowBytes/16-2)
}

// transaction spells an op out.
func transaction(op history.Op) (ops []client.Op) {
	for i := range legsOf(op.Table) {
		step := client.Op{Kind: kinds[op.Kind], Table: op.Table, Key: []any{op.ID, i}}
		switch op.Kind {
		case history.Add:
			step.Values = client.Values{"n": 1, "value": op.Value * (1 - 2*i)}
		case history.Put, history.Insert, history.Update:
			step.Values = client.Values{"n": 0, "value": op.Value, "pad": pad(op.Key, op.Value)}
		}
		ops = append(ops, step)
	}
	return ops
}

// rowOf puts together what was read of a key's rows.
func rowOf(key history.Key, legs ...*leg) (row history.Row) {
	first := legs[0]
	if first != nil {
		row = history.Row{Exists: true, N: first.N, Value: first.Value, Torn: first.Pad != pad(key, first.Value)}
	}
	for _, other := range legs[1:] {
		if (first == nil) != (other == nil) || first != nil && *other != (leg{first.N, -first.Value, first.Pad}) {
			row.Torn = true
		}
	}
	return row
}

func legOf(row record.Row) *leg {
	if row == nil {
		return nil
	}
	values := row.Values(nil, 5)
	return &leg{N: values[2].Int(), Value: values[3].Int(), Pad: string(values[4].Bytes)}
}

func keyOf(t *record.Table, id, leg int64) record.Key {
	return t.AppendKey(nil, record.IntValue(id), record.IntValue(leg))
}

// preload makes the tables, with the rows that history.Setup describes.
func preload(ctx context.Context, c *client.Client, keys int64) error {
	for _, table := range tables {
		err := c.CreateTable(ctx, client.Table{Name: table, Key: []string{"id", "leg"}, Columns: []client.Column{
			{Name: "id", Type: "int64"}, {Name: "leg", Type: "int64"}, {Name: "n", Type: "int64"}, {Name: "value", Type: "int64"}, {Name: "pad", Type: "text"},
		}})
		for from := int64(0); from < keys && err == nil; from += preloadRows {
			var ops []client.Op
			for id := from; id < min(from+preloadRows, keys); id++ {
				if key := (history.Key{Table: table, ID: id}); key.Initial().Exists {
					ops = append(ops, transaction(history.Op{Key: key, Kind: history.Insert})...)
				}
			}
			_, err = c.Do(ctx, ops...)
		}
		if err != nil {
			return fmt.Errorf("fill %s: %w", table, err)
		}
	}
	return nil
}
