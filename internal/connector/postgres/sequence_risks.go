package postgres

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

//go:embed sql/unmoved_sequences.sql
var unmovedSequences string

// sequenceRisks lists the sequences that a rollback may leave behind the numbers that the target has given out.
func (s *Side) sequenceRisks(ctx context.Context, tables map[uint32]*catalog.Relation) ([]side.Problem, error) {
	return s.Risked.Get(ctx, s.State, "sequences", func() ([]side.Problem, error) { return s.findSequenceRisks(ctx, tables) })
}

func (s *Side) findSequenceRisks(ctx context.Context, tables map[uint32]*catalog.Relation) (risks []side.Problem, err error) {
	oids := slices.Collect(maps.Keys(tables))
	fillers, err := rules.Fillers(ctx, s.Pools.Control, oids)
	if err != nil {
		return nil, err
	}
	var filled, sequences []uint32
	for _, filler := range fillers {
		r := tables[filler.Table]
		column := r.Place(filler.Column)
		if column < 0 || r.Table.Columns[column].Excluded { // PostgreSQL goes on numbering it
			filled, sequences = append(filled, filler.Table), append(sequences, filler.Sequence)
		} else if _, ok := filler.Counter(r.Table, column); !ok {
			name := r.Table.Name + "." + filler.Column
			sequences, filled = append(sequences, filler.Sequence), append(filled, 0)
			risks = append(risks, side.Problem{
				Text: fmt.Sprintf("the default of %s hides the number that it takes from the sequence %s, which a rollback will not move past the values written on the target",
					name, filler.SequenceName),
				Fix: "have the application use other values on the target or call setval before a rollback", Lost: name,
			})
		} else if filler.Drawn || r.Table.Columns[column].Type.IsInteger() || r.Table.Columns[column].Type == record.Decimal {
			filled, sequences = append(filled, filler.Table), append(sequences, filler.Sequence)
		}
	}
	var table uint32
	var schema, name string
	rows, _ := s.Pools.Control.Query(ctx, unmovedSequences, oids, filled, sequences)
	_, err = pgx.ForEachRow(rows, []any{&table, &schema, &name}, func() error {
		risk := side.Problem{Takeover: record.SequenceTakeover, Lost: catalog.Name(schema, name)}
		if r := tables[table]; r == nil {
			risk.Text = fmt.Sprintf("nothing ties the sequence %s to a column's numbers, so a rollback will not move it past those written on the target", risk.Lost)
			risk.Fix = "if it numbers a column of the migration, make that column its owner with ALTER SEQUENCE ... OWNED BY, or give the column a default that calls nextval"
		} else {
			risk.Table, risk.Lost = r.Table.Name, r.Table.Name+"."+name+".nextval"
			risk.Text = fmt.Sprintf("the trigger %s on %s draws on a sequence that a rollback will not move past the numbers written on the target", name, r.Table.Name)
			risk.Fix = "if a column holds the plain number, make it the sequence's owner with ALTER SEQUENCE ... OWNED BY, and have the trigger name the sequence"
		}
		risks = append(risks, risk)
		return nil
	})
	return risks, err
}
