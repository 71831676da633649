package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// askingPatience is how long replay waits for all the tables together to say which numbers their rows had.
const askingPatience = 10 * time.Second

// markApart makes the marks that no lane does. It reads no sequence, so its bands are of the number's own size, 64 to each doubling.
const markApart = `
	INSERT INTO _tidemark.sequence_marks AS m (stream, lane, sequence, band, low, high, lowest, highest, relation, attribute, seen_table, seen_name)
	SELECT -2, 0, $2::oid, sign(n) * ceil(64 * ln(abs(n::float8) + 1) / ln(2)), min(n), max(n), $3, $4, $5::oid, $6, $5::oid, $7
	FROM pg_catalog.unnest($1::int8[]) AS n GROUP BY 4 ORDER BY 4
	ON CONFLICT (stream, lane, sequence, relation, attribute, band) DO UPDATE SET low = least(m.low, excluded.low), high = greatest(m.high, excluded.high),
		lowest = least(m.lowest, excluded.lowest), highest = greatest(m.highest, excluded.highest)
	WHERE excluded.low < m.low OR excluded.high > m.high`

// Count implements side.Noter.
func (s *Receiver) Count(ctx context.Context, changes []side.Change) error {
	byTable := map[*record.Table][]side.Change{}
	for _, c := range withChildren(changes) {
		byTable[c.Table] = append(byTable[c.Table], c)
	}
	brief, cancel := context.WithTimeout(ctx, askingPatience)
	defer cancel()
	for t, own := range byTable {
		counters, err := s.countersOf(ctx, t)
		for i := 0; i < len(counters) && err == nil; i++ {
			var numbers []int64
			if numbers, err = s.newNumbers(brief, t, counters[i], own); err == nil {
				err = s.mark(ctx, t, counters[i], numbers)
			}
		}
		if err != nil {
			return state.Translate(err)
		}
	}
	return nil
}

func (s *Receiver) mark(ctx context.Context, t *record.Table, c filledBy, numbers []int64) error {
	if len(numbers) == 0 {
		return nil
	}
	column := t.Columns[c.Counter.Column]
	lowest, highest := c.Range(column.Type)
	_, err := s.Pools.Control.Exec(ctx, markApart, numbers, c.Filler.Sequence, lowest, highest, c.Table, cmp.Or(c.Attribute, column.Number), c.Filler.Column)
	return err
}

// newNumbers returns those that the changes' rows did not have. Where the log does not tell, it asks the table. If that
// cannot answer, a write's number counts, since a gap is better than a number given twice. A delete's was counted with its write.
func (s *Receiver) newNumbers(ctx context.Context, t *record.Table, c filledBy, changes []side.Change) (numbers []int64, _ error) {
	var doubtful []numbered
	for _, g := range numbersOf(changes, c.Counter) {
		if g.Inserted {
			numbers = append(numbers, g.number)
		} else if g.Kind == side.Delete || !g.Existed || !slices.Contains(t.Key, c.Counter.Column) {
			doubtful = append(doubtful, g)
		}
	}
	if len(doubtful) == 0 {
		return numbers, nil
	}
	lacked, err := s.lackedNumbers(ctx, t, c, doubtful)
	if err == nil {
		return append(numbers, lacked...), nil
	} else if state.Transient(err) && state.Code(err) != state.LockNotAvailable && !errors.Is(err, catalog.ErrChanged) && ctx.Err() == nil {
		return nil, err
	}
	for _, g := range doubtful {
		if g.Kind != side.Delete {
			numbers = append(numbers, g.number)
		}
	}
	return numbers, nil
}

// lackedNumbers asks the table that now has t's name, and waits for no lock on it.
func (s *Receiver) lackedNumbers(ctx context.Context, t *record.Table, c filledBy, given []numbered) (numbers []int64, err error) {
	schemas, names := catalog.SplitNames([]string{t.Name})
	if _, err := s.Pools.Control.Exec(ctx, "SELECT; LOCK "+catalog.Quote(schemas[0], names[0])+" IN ACCESS SHARE MODE NOWAIT"); err != nil { // two statements make a transaction
		return nil, err
	}
	relations, _, err := s.Load(ctx, []string{t.Name})
	if err != nil {
		return nil, err
	}
	column := -1
	if len(relations) > 0 && keyedAlike(t, relations[0].Table) {
		column = relations[0].Place(c.Filler.Column)
	}
	if column < 0 || !t.Columns[c.Counter.Column].Type.Within(relations[0].Table.Columns[column].Type) {
		return nil, fmt.Errorf("table %q: %w", t.Name, catalog.ErrChanged)
	}
	var q store.Query
	from, number, had, err := bindNumbers(&q, relations[0], column, given)
	if err != nil {
		return nil, err
	}
	conn, err := s.Pools.Replay.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Release()
	result := conn.Conn().PgConn().ExecParams(ctx, fmt.Sprintf("SELECT %s FROM %s WHERE NOT %s", number, from, had), q.Args, nil, []int16{q.ArgFormat}, nil).Read()
	for _, row := range result.Rows {
		n, _ := strconv.ParseInt(string(row[0]), 10, 64) // it is an int8
		numbers = append(numbers, n)
	}
	return numbers, result.Err
}

// keyedAlike reports whether a key of a table's old definition names the same row under its new one.
func keyedAlike(old, t *record.Table) bool {
	return slices.EqualFunc(old.Key, t.Key, func(i, j int) bool {
		a, b := old.Columns[i], t.Columns[j]
		return (a.Number == b.Number || a.Name == b.Name) && a.Type.Within(b.Type)
	})
}

// Uncounted implements side.Noter.
func (s *Receiver) Uncounted(ctx context.Context, t *record.Table) (uncounted bool, err error) {
	r, err := s.Relation(ctx, t)
	if err != nil {
		return false, err
	}
	const ask = "SELECT EXISTS (SELECT FROM _tidemark.tables WHERE root = $1::oid AND uncounted)"
	if err = s.Pools.Control.QueryRow(ctx, ask, r.OID).Scan(&uncounted); err != nil || !uncounted {
		return false, state.Translate(err)
	}
	if err = s.noteCounters(ctx); err == nil {
		err = s.Pools.Control.QueryRow(ctx, `
			SELECT EXISTS (SELECT column_name FROM _tidemark.counters WHERE relation = $1::oid
			               EXCEPT SELECT column_name FROM _tidemark.heirs WHERE heir_relation = $1::oid AND given IS NOT NULL)`, r.OID).Scan(&uncounted)
	}
	if err == nil && !uncounted {
		err = s.noteCounted(ctx, r.OID)
	}
	return uncounted, state.Translate(err)
}

func (s *Receiver) noteCounted(ctx context.Context, table uint32) error {
	_, err := s.Pools.Control.Exec(ctx, "UPDATE _tidemark.tables SET uncounted = false WHERE root = $1::oid", table)
	return err
}

// Recount implements side.Noter.
func (s *Receiver) Recount(ctx context.Context, t *record.Table, chunk side.Chunk) error {
	var rows []side.Change
	for _, entry := range chunk.Entries {
		if entry.Row != nil {
			rows = append(rows, side.Change{Kind: side.Put, Inserted: true, Table: t, Key: entry.Key, Row: entry.Row})
		}
	}
	if err := s.Count(ctx, rows); err != nil || !chunk.Last {
		return err
	}
	r, err := s.Relation(ctx, t)
	if err == nil {
		err = s.noteCounted(ctx, r.OID)
	}
	return state.Translate(err)
}
