package replay

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
)

// tablesAtOnce bounds the look-ups of tables' sequences.
const tablesAtOnce = 4

// skipGoals takes sequences with the ranges of their columns, and the numbers to skip.
const skipGoals = `
	SELECT seqrelid, last::int8, (last + steps * seqincrement)::int8
	FROM (SELECT sequence, max(lowest) AS lowest, min(highest) AS highest FROM unnest($1::oid[], $2::int8[], $3::int8[]) AS c (sequence, lowest, highest) GROUP BY 1) AS filling
	JOIN pg_catalog.pg_sequence ON seqrelid = sequence,
	LATERAL (SELECT _tidemark.last_value(seqrelid)::numeric, CASE WHEN seqincrement > 0 THEN least(seqmax, highest) ELSE greatest(seqmin, lowest) END) AS now (last, bound),
	LATERAL least($4::int8, div(bound - last, 10::numeric * seqincrement)) AS steps
	WHERE steps > 0`

// Skip implements side.Noter.
func (s *Receiver) Skip(ctx context.Context, numbers int64) error {
	tables := record.Apart(s.Config.Tables)
	counters := make([][]filledBy, len(tables))
	err := errors.Join(fanout.All(len(tables), tablesAtOnce, func(i int) (err error) {
		counters[i], err = s.countersOf(ctx, tables[i])
		return err
	})...)
	var sequences []uint32
	var lowest, highest []int64
	for i, t := range tables {
		for _, c := range counters[i] {
			low, high := c.Range(t.Columns[c.Counter.Column].Type)
			sequences, lowest, highest = append(sequences, c.Counter.Sequence), append(lowest, low), append(highest, high)
		}
	}
	if err == nil {
		_, err = s.reader.AdvanceAll(ctx, skipGoals, sequences, lowest, highest, numbers)
		return err
	}
	return fmt.Errorf("find the sequences: %w", state.Translate(err))
}
