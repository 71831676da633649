package replay

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A sequence is moved past the numbers that are new to its column. One that its row
// had already says nothing about the sequence: it may have been imported, far ahead.

// markNumbers takes the FROM item, the numbers in it, the test of whether the row has the number already, and then the constants.
// Eight bands to each doubling of the distance keep a far number apart from the rest.
const markNumbers = `
	INSERT INTO _tidemark.sequence_marks AS m (stream, lane, sequence, band, low, high, lowest, highest, relation, attribute, seen_table, seen_name)
	SELECT %[4]d, %[5]d, seqrelid, ceil(8::float8 * ln(greatest(ahead, 0) + 1::float8) / ln(2::float8)), min(number), max(number), '%[7]d', '%[8]d', %[9]d::oid, %[10]d, %[9]d::oid, %[11]s
	FROM %[1]s, pg_catalog.pg_sequence,
	     LATERAL (SELECT %[2]s, sign(seqincrement::float8) * (%[2]s::numeric - (SELECT _tidemark.last_value(%[6]d)::numeric))::float8) AS given (number, ahead)
	WHERE seqrelid = %[6]d AND number BETWEEN seqmin AND seqmax AND (ahead < 0 OR NOT %[3]s)
	GROUP BY 3, 4
	ON CONFLICT (stream, lane, sequence, relation, attribute, band) DO UPDATE SET low = least(m.low, excluded.low), high = greatest(m.high, excluded.high),
		lowest = least(m.lowest, excluded.lowest), highest = greatest(m.highest, excluded.highest)
	WHERE excluded.low < m.low OR excluded.high > m.high`

// planMarks returns the steps that mark a batch's sequences. They come first, while the old rows are still there.
func (s *Receiver) planMarks(ctx context.Context, batch side.Batch) (steps []step, _ error) {
	if len(batch.Passed) == 0 && batch.From.Position == batch.To.Position { // The lane has passed all that a repair has read.
		return nil, nil
	}
	places := map[*record.Table]int{}
	for i, changes := range [][]side.Change{batch.Changes, batch.Passed} {
		for _, c := range changes {
			passed := i > 0
			if passed && c.Kind != side.Put {
				continue
			}
			place, known := places[c.Table]
			if !known {
				table, err := s.replayedAs(ctx, c.Table)
				if err != nil {
					return nil, err
				}
				place, places[c.Table], steps = len(steps), len(steps), append(steps, step{table: table, marks: &batch.Lane, repairs: len(batch.Passed) == 0 && batch.From.Position == batch.To.Position})
			}
			// A key is marked by its write or its delete, whatever was folded into that.
			if slices.ContainsFunc(steps[place].table.counters, func(n rules.Counter) bool { return !passed || !slices.Contains(c.Table.Key, n.Column) }) {
				steps[place].changes = append(steps[place].changes, c)
			}
		}
	}
	return slices.DeleteFunc(steps, func(s step) bool { return len(s.changes) == 0 }), nil
}

func (t *replayed) markSequences(lane side.Lane, repairs bool, changes []side.Change) (queries []store.Query, err error) {
	for _, counter := range t.counters {
		given := numbersOf(changes, counter)
		if len(given) == 0 {
			continue
		}
		q := store.Query{Table: t.Table.Name}
		from, number, had, err := bindNumbers(&q, t.Relation, counter.Column, given)
		if err != nil {
			return nil, err
		}
		if repairs { // The row may have been lost here.
			had = fmt.Sprintf("(%s OR %s OPERATOR(pg_catalog.<@) (SELECT coalesce(pg_catalog.range_agg(imported), '{}') FROM _tidemark.counters WHERE (relation::oid, sequence::oid) = (%d::oid, %d::oid)))", had, number, t.OID, counter.Sequence)
		}
		column := t.Table.Columns[counter.Column]
		q.Args = append(q.Args, []byte(column.Name))
		lowest, highest := counter.Range(column.Type)
		q.SQL = fmt.Sprintf(markNumbers, from, number, had, lane.Stream, lane.Index, counter.Sequence, lowest, highest,
			t.OID, column.Number, fmt.Sprintf("$%d::name", len(q.Args)))
		queries = append(queries, q)
	}
	return queries, nil
}

// numbered is a change that has one of a sequence's numbers, as a value in the sequence's column.
type numbered struct {
	*side.Change
	value  record.Value
	number int64
}

// numbersOf gives each number of a row once. A delete has its key: if there is
// no such row, the target gave out that number and deleted the row before replay wrote it.
func numbersOf(changes []side.Change, counter rules.Counter) (given []numbered) {
	type rowNumber struct {
		row    side.RowID
		number int64
	}
	seen := map[rowNumber]bool{}
	var space [16]record.Value
	for i := range changes {
		c, v := &changes[i], record.Value{State: record.Null}
		if place := slices.Index(c.Table.Key, counter.Column); place >= 0 {
			if key, foreign := c.Table.KeyValues(space[:0], c.Key); foreign == nil {
				v = key[place]
			}
		} else if c.Kind == side.Put {
			v = c.Row.Values(space[:0], counter.Column+1)[counter.Column]
		}
		n, ok := counter.Number(v)
		if id := (rowNumber{side.IDOf(c.Table, c.Key), n}); ok && !seen[id] {
			seen[id], given = true, append(given, numbered{c, v, n})
		}
	}
	return given
}

// bindNumbers returns a FROM item, the number in it, and the test of whether its row has that number already.
func bindNumbers(q *store.Query, r *catalog.Relation, column int, given []numbered) (from, number, had string, err error) {
	var keys []record.Key
	var written, numbers value.Vector
	for _, g := range given {
		if written, err = written.Append(r.Columns[column].Codec, g.value); err != nil {
			return "", "", "", err
		}
		numbers, _ = numbers.Append(value.Codec{Type: record.Int64}, record.IntValue(g.number))
		keys = append(keys, g.Key)
	}
	from, values := q.BindVectors(r, append(slices.Clone(r.Table.Key), column, column), append(store.KeyVectors(r, keys), written, numbers))
	had = fmt.Sprintf("EXISTS (SELECT FROM %s AS t WHERE %s AND t.%s OPERATOR(pg_catalog.=) %s OFFSET 0)", r.SQL, store.KeyJoins(r, values), r.Columns[column].SQL, values[len(r.Table.Key)])
	return from, value.FromText(fmt.Sprint("u.c", len(values)-1), "bigint"), had, nil
}
