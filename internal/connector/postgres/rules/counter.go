package rules

import (
	"context"
	_ "embed" // for the query
	"fmt"
	"math"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/confine"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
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
	// Drawn says that the column is seen to get the sequence's number. Otherwise it only owns the sequence.
	Drawn bool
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

// of returns the SQL for the column's value when the sequence gives a number.
func (d drawing) of(n int64) string {
	number := fmt.Sprintf("('%d'::int8)", n)
	if d.expression != "" {
		number = strings.ReplaceAll(d.expression, d.call, number)
	}
	return fmt.Sprintf("(%s)::%s", number, d.baseType)
}

// Fillers returns those of some tables. It locks neither them nor their sequences.
func Fillers(ctx context.Context, pool *pgxpool.Pool, tables []uint32) ([]Filler, error) {
	fillers, _, err := fillersWithDefaults(ctx, pool, tables)
	return fillers, err
}

func fillersWithDefaults(ctx context.Context, pool *pgxpool.Pool, tables []uint32) ([]Filler, []drawing, error) {
	var drawings []drawing
	rows, _ := pool.Query(ctx, sequencesQuery, tables)
	fillers, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (f Filler, err error) {
		var d drawing
		err = row.Scan(&f.Table, &f.Attribute, &f.Column, &f.Sequence, &f.SequenceName, &f.Drawn, &d.expression, &d.call, &d.baseType)
		drawings = append(drawings, d)
		return f, err
	})
	for i := 0; i < len(fillers) && err == nil; i++ {
		if drawings[i].expression != "" {
			fillers[i].Samples, err = sample(ctx, pool, fillers[i].Table, drawings[i])
		}
		if err == nil && drawings[i].isDated() {
			fillers[i].Samples, err = dated(ctx, pool, fillers[i], drawings[i])
		}
	}
	return fillers, drawings, err
}

// sample works out a default with each probe in place of its call to nextval,
// in transactions that can change nothing. It leaves out those that fail.
func sample(ctx context.Context, pool *pgxpool.Pool, table uint32, d drawing) (map[int64]string, error) {
	owner, err := confine.Owner(ctx, pool, table, true)
	if err != nil {
		return nil, err
	}
	samples := map[int64]string{}
	for _, n := range probes {
		text, err := confine.Evaluate(ctx, pool, owner, "SELECT pg_catalog.concat("+d.of(n)+")")
		if err == nil {
			samples[n] = text
		} else if state.Transient(err) {
			return nil, err
		}
	}
	return samples, nil
}
