package rules

import (
	"context"
	_ "embed" // for the query
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

//go:embed sql/sequences.sql
var sequencesQuery string

// Counter is a column that a sequence fills.
type Counter struct {
	Column   int
	Sequence uint32
	// Number returns what the sequence gives when the column's default comes to a value.
	Number func(record.Value) (n int64, ok bool)
}

// Range returns the least and the greatest number whose value a column of this type can hold.
func (c Counter) Range(typ record.Type) (lowest, highest int64) {
	limit := map[record.Type]int64{record.Int16: math.MaxInt16, record.Int32: math.MaxInt32}[typ]
	a, hasA := c.Number(record.IntValue(-limit - 1))
	b, hasB := c.Number(record.IntValue(limit))
	if limit == 0 || !hasA || !hasB {
		return math.MinInt64, math.MaxInt64
	}
	return min(a, b), max(a, b)
}

// Filler is a sequence that fills a column. It holds all that it takes to read the column's numbers, even once its table has gone.
type Filler struct {
	Table uint32
	// Attribute is the column's number.
	Attribute int
	Column    string
	// Sequence is 0 if a function hides which it is.
	Sequence     uint32
	SequenceName string
	// Samples has what the default makes of some numbers. It is nil if the column holds them as they are.
	Samples map[int64]string
}

// Counter fails if no number can be had from the values of a table's column.
func (f Filler) Counter(t *record.Table, column int) (_ Counter, ok bool) {
	codec := value.Codec{Type: t.Columns[column].Type}
	number := codec.Integer
	if f.Samples != nil {
		number = invert(codec, f.Samples)
	}
	return Counter{column, f.Sequence, number}, f.Sequence != 0 && number != nil
}

// drawing is a default that does more than its call to nextval, and the type beneath its column's domains.
type drawing struct{ expression, call, baseType string }

// Fillers returns those of some tables. It locks neither them nor their sequences.
func Fillers(ctx context.Context, pool *pgxpool.Pool, tables []uint32) ([]Filler, error) {
	var drawings []drawing
	rows, _ := pool.Query(ctx, sequencesQuery, tables)
	fillers, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (f Filler, err error) {
		var d drawing
		err = row.Scan(&f.Table, &f.Attribute, &f.Column, &f.Sequence, &f.SequenceName, &d.expression, &d.call, &d.baseType)
		drawings = append(drawings, d)
		return f, err
	})
	for i := 0; i < len(fillers) && err == nil; i++ {
		if drawings[i].expression != "" {
			fillers[i].Samples, err = sample(ctx, pool, drawings[i])
		}
	}
	return fillers, err
}

// Counters returns those of some tables, and a problem for each default from whose values no number can be had.
func Counters(ctx context.Context, pool *pgxpool.Pool, tables map[uint32]*catalog.Relation) (counters []Counter, hidden []side.Problem, err error) {
	fillers, err := Fillers(ctx, pool, slices.Collect(maps.Keys(tables)))
	if err != nil {
		return nil, nil, err
	}
	for _, filler := range fillers {
		r := tables[filler.Table]
		column := r.Place(filler.Column)
		if column < 0 {
			continue
		}
		if counter, ok := filler.Counter(r.Table, column); ok {
			counters = append(counters, counter)
		} else if name := r.Table.Name + "." + filler.Column; !r.Table.Columns[column].Excluded {
			hidden = append(hidden, side.Problem{
				Text: fmt.Sprintf("the default of %s hides the number that it takes from the sequence %s, which a rollback will not move past the values written on the target",
					name, filler.SequenceName),
				Fix: "have the application use other values on the target or call setval before a rollback", Lost: name,
			})
		}
	}
	return counters, hidden, nil
}

// sample works out a default with each probe in place of its call to nextval,
// in transactions that can change nothing. It leaves out those that fail.
func sample(ctx context.Context, pool *pgxpool.Pool, d drawing) (map[int64]string, error) {
	samples := map[int64]string{}
	for _, n := range probes {
		sql := fmt.Sprintf("SELECT pg_catalog.concat((%s)::%s)", strings.ReplaceAll(d.expression, d.call, fmt.Sprintf("(%d::int8)", n)), d.baseType)
		var text string
		err := pgx.BeginTxFunc(ctx, pool, pgx.TxOptions{AccessMode: pgx.ReadOnly}, func(tx pgx.Tx) error {
			return tx.QueryRow(ctx, sql, pgx.QueryExecModeExec).Scan(&text)
		})
		if err == nil {
			samples[n] = text
		} else if state.Transient(err) {
			return nil, err
		}
	}
	return samples, nil
}
