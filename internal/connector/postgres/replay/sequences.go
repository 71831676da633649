package replay

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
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
	INSERT INTO _tidemark.sequence_marks AS m (stream, lane, sequence, band, low, high, lowest, highest, relation, attribute, seen_table, seen_name, repaired)
	SELECT %[4]d, %[5]d, seqrelid, ceil(8::float8 * ln(greatest(ahead, 0) + 1::float8) / ln(2::float8)), min(number), max(number), '%[7]d', '%[8]d', %[9]d::oid, %[10]d, %[9]d::oid, %[11]s, %[12]s
	FROM %[1]s, pg_catalog.pg_sequence,
	     LATERAL (SELECT %[2]s, sign(seqincrement::float8) * (%[2]s::numeric - (SELECT _tidemark.last_value(%[6]d)::numeric))::float8) AS given (number, ahead)
	WHERE seqrelid = %[6]d AND number BETWEEN seqmin AND seqmax AND (ahead < 0 OR NOT %[3]s)
	GROUP BY 3, 4
	ON CONFLICT (stream, lane, sequence, relation, attribute, band) DO UPDATE SET low = least(m.low, excluded.low), high = greatest(m.high, excluded.high),
		lowest = least(m.lowest, excluded.lowest), highest = greatest(m.highest, excluded.highest), repaired = m.repaired + excluded.repaired
	WHERE excluded.low < m.low OR excluded.high > m.high OR excluded.repaired > 0`

// planMarks returns the steps that mark a batch's sequences. They come first, while the old rows are still there.
func (s *Receiver) planMarks(ctx context.Context, batch side.Batch) (steps []step, _ error) {
	type kind struct {
		table   *record.Table
		repairs bool
	}
	places := map[kind]int{}
	for i, changes := range [][]side.Change{batch.Changes, batch.Passed} {
		for _, c := range changes {
			passed := i > 0
			if passed && c.Kind != side.Put {
				continue
			}
			k := kind{c.Table, c.Repair}
			place, known := places[k]
			if !known {
				table, err := s.replayedAs(ctx, c.Table)
				if err != nil {
					return nil, err
				}
				place, places[k], steps = len(steps), len(steps), append(steps, step{table: table, marks: &batch.Lane, repairs: k.repairs})
			}
			// A key is marked by its write or its delete, whatever was folded into that. A child that came and went has neither.
			whole := !passed || steps[place].table.embedded
			if slices.ContainsFunc(steps[place].table.counters, func(n rules.Counter) bool { return whole || !slices.Contains(c.Table.Key, n.Column) }) {
				steps[place].changes = append(steps[place].changes, c)
			}
		}
	}
	return slices.DeleteFunc(steps, func(s step) bool { return len(s.changes) == 0 }), nil
}

// withPassedChildren returns a batch's Passed, with a Put of each numbered child that a family had only in a version which is not written.
func (s *Receiver) withPassedChildren(ctx context.Context, batch side.Batch) ([]side.Change, error) {
	passed := slices.Clip(batch.Passed)
	written := map[side.RowID]record.Row{}
	for _, c := range batch.Changes {
		if c.Table.Embeds() {
			written[side.IDOf(c.Table, c.Key)] = c.Row
		}
	}
	numbered, seen := map[*record.Table]bool{}, map[[2]side.RowID]bool{}
	for i, root := range batch.Passed {
		last := written[side.IDOf(root.Table, root.Key)]
		if root.Kind != side.Put || !root.Table.Embeds() || bytes.Equal(root.Row, last) {
			continue
		}
		if _, known := numbered[root.Table]; !known {
			numbered[root.Table] = false
			for _, t := range root.Table.Family()[1:] {
				table, err := s.replayedAs(ctx, t)
				if err != nil {
					return nil, err
				}
				numbered[t] = len(table.counters) > 0
				numbered[root.Table] = numbered[root.Table] || numbered[t]
			}
		}
		if !numbered[root.Table] {
			continue
		}
		_, others := withoutAlike(root.Table, last, root.Row)
		for _, c := range childrenOf(&batch.Passed[i], others) {
			if version := [2]side.RowID{c.id(), side.IDOf(c.table, record.Key(c.row))}; numbered[c.table] && !seen[version] {
				seen[version], passed = true, append(passed, side.Change{Kind: side.Put, Table: c.table, Key: c.key, Row: c.row})
			}
		}
	}
	return passed, nil
}

// RequireKnownNumbers fails while only the operator can say how far a sequence has to move.
func (s *Receiver) RequireKnownNumbers(ctx context.Context) error {
	_, err := s.Pools.Control.Exec(ctx, "SELECT _tidemark.require_known_numbers()")
	return state.Translate(err)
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
		index, repaired := lane.Index, "0"
		if repairs { // The row may have been lost here.
			index, repaired = -1-index, "count(DISTINCT number)"
			had = fmt.Sprintf("(%s OR %s OPERATOR(pg_catalog.<@) (SELECT coalesce(pg_catalog.range_agg(imported), '{}') FROM _tidemark.counters WHERE (relation::oid, sequence::oid) = (%d::oid, %d::oid)))", had, number, t.OID, counter.Sequence)
		}
		column := t.Table.Columns[counter.Column]
		q.Args = append(q.Args, []byte(column.Name))
		lowest, highest := counter.Range(column.Type)
		q.SQL = fmt.Sprintf(markNumbers, from, number, had, lane.Stream, index, counter.Sequence, lowest, highest,
			t.OID, column.Number, fmt.Sprintf("$%d::name", len(q.Args)), repaired)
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
