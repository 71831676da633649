package replay

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// markThrough marks all from a sequence's last value to the number $1, so that no gap between the two is taken for free.
const markThrough = `
	INSERT INTO _tidemark.sequence_marks AS m (stream, lane, sequence, band, low, high, lowest, highest, relation, attribute, seen_table, seen_name)
	SELECT -3, 0, seqrelid, 0, least(last, $1), greatest(last, $1), $3, $4, $5::oid, $6, $5::oid, $7
	FROM pg_catalog.pg_sequence, _tidemark.last_value(seqrelid) AS last
	WHERE seqrelid = $2::oid AND sign(seqincrement) * ($1::int8::numeric - last) >= 0
	ON CONFLICT (stream, lane, sequence, relation, attribute, band) DO UPDATE SET low = least(m.low, excluded.low), high = greatest(m.high, excluded.high)`

// numbering is a sequence with one of the columns that it fills.
type numbering struct {
	side.Sequence
	filler          rules.Filler
	lowest, highest int64
}

// numberings lists those of the tables that now have the planned names. It needs none of the migration's state.
func (s *Receiver) numberings(ctx context.Context) (all []numbering, _ error) {
	relations, _, err := s.Load(ctx, record.Names(s.Config.Tables))
	if err != nil {
		return nil, err
	}
	var oids []uint32
	tables := map[uint32]*record.Table{}
	for _, r := range relations {
		oids, tables[r.OID] = append(oids, r.OID), r.Table
	}
	fillers, err := rules.Fillers(ctx, s.Pools.Control, oids)
	if err != nil {
		return nil, err
	}
	var oid uint32
	var sequence side.Sequence
	sequences := map[uint32]side.Sequence{}
	rows, _ := s.Pools.Control.Query(ctx, `
		SELECT seqrelid, regexp_replace(seqrelid::regclass::text, '^public[.]', ''), seqincrement < 0, CASE WHEN seqincrement < 0 THEN seqmin ELSE seqmax END FROM pg_catalog.pg_sequence`)
	_, err = pgx.ForEachRow(rows, []any{&oid, &sequence.Name, &sequence.Descends, &sequence.End}, func() error { sequences[oid] = sequence; return nil })
	for _, filler := range fillers {
		t := tables[filler.Table]
		column := t.ColumnIndex(filler.Column)
		if column < 0 {
			continue
		}
		if counter, counted := filler.Counter(t, column); counted {
			lowest, highest := counter.Range(t.Columns[column].Type)
			all = append(all, numbering{sequences[filler.Sequence], filler, lowest, highest})
		}
	}
	return all, err
}

// Sequences implements side.Noter.
func (s *Receiver) Sequences(ctx context.Context) (sequences []side.Sequence, _ error) {
	all, err := s.numberings(ctx)
	for _, n := range all {
		if !slices.Contains(sequences, n.Sequence) {
			sequences = append(sequences, n.Sequence)
		}
	}
	return sequences, state.Translate(err)
}

// CountThrough implements side.Noter.
func (s *Receiver) CountThrough(ctx context.Context, highest map[string]int64) error {
	all, err := s.numberings(ctx)
	if err != nil {
		return state.Translate(err)
	}
	batch := &pgx.Batch{}
	for _, n := range all {
		if number, given := highest[n.Name]; given {
			batch.Queue(markThrough, number, n.filler.Sequence, n.lowest, n.highest, n.filler.Table, n.filler.Attribute, n.filler.Column)
		}
	}
	return state.Translate(s.Pools.Control.SendBatch(ctx, batch).Close())
}
