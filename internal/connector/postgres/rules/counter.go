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

type sequenceFacts struct {
	Table            uint32
	Column           string
	Sequence         uint32
	SequenceName     string
	Expression, Call string
}

// Counters returns those of some tables, and a problem for each default from whose values no number can be had.
func Counters(ctx context.Context, pool *pgxpool.Pool, tables map[uint32]*catalog.Relation) (counters []Counter, hidden []side.Problem, err error) {
	rows, _ := pool.Query(ctx, sequencesQuery, slices.Collect(maps.Keys(tables)))
	all, err := pgx.CollectRows(rows, pgx.RowToStructByPos[sequenceFacts])
	if err != nil {
		return nil, nil, err
	}
	for _, facts := range all {
		r := tables[facts.Table]
		column := r.Place(facts.Column)
		if column < 0 {
			continue
		}
		number := r.Columns[column].Codec.Integer
		if facts.Sequence == 0 {
			number = nil
		} else if facts.Expression != "" {
			samples, err := sample(ctx, pool, facts, r.Columns[column])
			if err != nil {
				return nil, nil, err
			}
			number = invert(r.Columns[column].Codec, samples)
		}
		if number != nil {
			counters = append(counters, Counter{column, facts.Sequence, number})
		} else if name := r.Table.Name + "." + facts.Column; !r.Table.Columns[column].Excluded {
			hidden = append(hidden, side.Problem{
				Text: fmt.Sprintf("the default of %s hides the number that it takes from the sequence %s, which a rollback will not move past the values written on the target",
					name, facts.SequenceName),
				Fix: "have the application use other values on the target or call setval before a rollback", Lost: name,
			})
		}
	}
	return counters, hidden, nil
}

// sample works out a default with each probe in place of its call to nextval,
// in transactions that can change nothing. It leaves out those that fail.
func sample(ctx context.Context, pool *pgxpool.Pool, facts sequenceFacts, column catalog.Column) (map[int64]string, error) {
	samples := map[int64]string{}
	for _, n := range probes {
		sql := fmt.Sprintf("SELECT pg_catalog.concat((%s)::%s)", strings.ReplaceAll(facts.Expression, facts.Call, fmt.Sprintf("(%d::int8)", n)), column.BaseSQL)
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
