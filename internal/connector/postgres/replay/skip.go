package replay

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/numbers"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// tablesAtOnce bounds the look-ups of tables' sequences.
	tablesAtOnce = 4
	// shareToSkip is what part of the numbers that are left may be skipped.
	shareToSkip = 10
)

// reaches takes sequences, a count and a factor. It says where each stands, and how far it could go with that many numbers.
const reaches = `
	SELECT seqrelid, last, seqincrement, least(greatest(last + $2::int8::numeric * $3::int8 * seqincrement, seqmin), seqmax)::int8
	FROM pg_catalog.pg_sequence, _tidemark.last_value(seqrelid) AS last WHERE seqrelid = ANY ($1::oid[])`

const listedGoals = "SELECT * FROM ROWS FROM (pg_catalog.unnest($1::oid[]), pg_catalog.unnest($2::int8[]), pg_catalog.unnest($3::int8[]))"

// Skip implements side.Noter.
func (s *Receiver) Skip(ctx context.Context, count int64) error {
	sequences, err := s.roomToSkip(ctx, count)
	if err != nil {
		return fmt.Errorf("find the sequences: %w", state.Translate(err))
	}
	var oids []uint32
	var lasts, goals []int64
	for oid, c := range sequences {
		if steps := int64(numbers.Left(*c) / shareToSkip); steps > 0 {
			oids, lasts, goals = append(oids, oid), append(lasts, c.Last), append(goals, c.Last+steps*c.Step)
		}
	}
	_, err = s.reader.AdvanceAll(ctx, listedGoals, oids, lasts, goals)
	return err
}

// roomToSkip returns the sequences by their OIDs. Each ends where its columns do, or where it has enough numbers left to skip count.
func (s *Receiver) roomToSkip(ctx context.Context, count int64) (map[uint32]*side.Counter, error) {
	tables := record.Apart(s.Config.Tables)
	counters := make([][]filledBy, len(tables))
	if err := errors.Join(fanout.All(len(tables), tablesAtOnce, func(i int) (err error) {
		counters[i], err = s.countersOf(ctx, tables[i])
		return err
	})...); err != nil {
		return nil, err
	}
	var filled, oids []uint32
	for _, ofTable := range counters {
		for _, c := range ofTable {
			filled, oids = append(filled, c.Table), append(oids, c.Counter.Sequence)
		}
	}
	var oid uint32
	var c side.Counter
	sequences := map[uint32]*side.Counter{}
	rows, _ := s.Pools.Control.Query(ctx, reaches, oids, count, shareToSkip)
	if _, err := pgx.ForEachRow(rows, []any{&oid, &c.Last, &c.Step, &c.End}, func() error { sequences[oid] = new(c); return nil }); err != nil {
		return nil, err
	}
	return sequences, rules.Narrow(ctx, s.Pools.Control, filled, sequences, 0)
}
