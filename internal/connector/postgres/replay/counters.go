package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/core/record"
)

// A side that stands by keeps a record of its numbered columns, so that their numbers are counted whatever becomes of their tables.

// notingPatience bounds the wait for a sequence that is being dropped or renamed.
const notingPatience = 2 * time.Second

const noteFillers = `
	INSERT INTO _tidemark.counters AS c (relation, column_name, sequence, table_name, samples, way, given)
	SELECT root, "Column", seqrelid, name, "Samples", sign(seqincrement),
	       CASE WHEN NOT uncounted AND has_sequence_privilege(seqrelid, 'SELECT')
	            THEN coalesce(pg_sequence_last_value(seqrelid), _tidemark.last_value(seqrelid)::numeric - seqincrement) END
	FROM jsonb_to_recordset($1) AS f ("Table" oid, "Column" name, "Sequence" oid, "Samples" jsonb)
	JOIN _tidemark.tables ON root = "Table" AND name IS NOT NULL JOIN pg_catalog.pg_sequence ON seqrelid = "Sequence"
	ORDER BY 1, 2, 3
	ON CONFLICT (relation, column_name, sequence) DO UPDATE
	SET (table_name, samples, way, given) = (excluded.table_name, excluded.samples, excluded.way, excluded.way * greatest(excluded.way * c.given, excluded.way * excluded.given))`

// noteCounters records the numbered columns of the migration's tables, and how far their sequences have come.
func (s *Receiver) noteCounters(ctx context.Context) error {
	var tables []uint32
	if err := s.Pools.Control.QueryRow(ctx, "SELECT ARRAY(SELECT root::oid FROM _tidemark.tables WHERE NOT released)").Scan(&tables); err != nil {
		return err
	}
	fillers, err := rules.Fillers(ctx, s.Pools.Control, tables)
	if err != nil || len(fillers) == 0 {
		return err
	}
	// A default may call one sequence twice.
	fillers = slices.CompactFunc(fillers, func(a, b rules.Filler) bool {
		return a.Table == b.Table && a.Attribute == b.Attribute && a.Sequence == b.Sequence
	})
	_, err = s.Pools.Control.Exec(ctx, noteFillers, fillers)
	return err
}

// noteAhead takes a table and the first column of its key, whose index makes it quick.
const noteAhead = `
	UPDATE _tidemark.counters AS c SET imported = (
		SELECT coalesce(range_agg(int8range(n, n + 1)), '{}') FROM (
			SELECT t.%[2]s::int8 FROM %[1]s AS t WHERE t.%[2]s > c.given::int8 AND t.%[2]s < 9223372036854775807 ORDER BY t.%[2]s DESC LIMIT 100000) AS ahead (n))
	WHERE (relation, column_name) = ($1::oid, $2) AND ` + lacksImported

const lacksImported = "imported IS NULL AND given IS NOT NULL AND way > 0 AND coalesce(samples, 'null') = 'null'"

// noteImported records the keys that are ahead of their sequences. Any that replay has written by now are marked already.
func (s *Receiver) noteImported(ctx context.Context) error {
	type column struct {
		Table uint32
		Name  string
	}
	rows, _ := s.Pools.Control.Query(ctx, "SELECT relation::oid, column_name::text FROM _tidemark.counters WHERE "+lacksImported)
	columns, err := pgx.CollectRows(rows, pgx.RowToStructByPos[column])
	for _, c := range columns {
		identity := catalog.Identity(c.Table)
		for _, t := range s.Config.Tables {
			if first := t.Columns[t.Key[0]]; t.Identity == identity && first.Name == c.Name && first.Type.IsInteger() {
				schemas, names := catalog.SplitNames([]string{t.Name})
				_, failure := s.Pools.Control.Exec(ctx, fmt.Sprintf(noteAhead, catalog.Quote(schemas[0], names[0]), catalog.Quote(c.Name)), c.Table, c.Name)
				err = cmp.Or(err, failure)
			}
		}
	}
	return err
}

// TryToNoteCounters holds up no fence. A later rehearsal tries again, and a table that is replaced before then is recounted.
func (s *Receiver) TryToNoteCounters(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, notingPatience)
	defer cancel()
	if err := errors.Join(s.noteCounters(ctx), s.noteImported(ctx)); err != nil {
		slog.Debug("the numbered columns were not recorded", "error", err)
	}
}

// filledBy is a counter of a planned table, with the column that it is marked for.
type filledBy struct {
	rules.Counter
	rules.Filler
}

// countersOf returns those of a planned table without touching it. For a column that has gone, it goes by the record.
func (s *Receiver) countersOf(ctx context.Context, t *record.Table) (counters []filledBy, err error) {
	schemas, names := catalog.SplitNames([]string{t.Name})
	var name string
	var tables []uint32
	err = s.Pools.Control.QueryRow(ctx, `
		SELECT p.name, ARRAY(SELECT t.root::oid FROM _tidemark.tables t WHERE t.name = p.name AND NOT released) FROM _tidemark.planned($1, $2) p`,
		schemas, names).Scan(&name, &tables)
	if err != nil {
		return nil, err
	}
	present, err := rules.Fillers(ctx, s.Pools.Control, tables)
	if err != nil {
		return nil, err
	}
	rows, _ := s.Pools.Control.Query(ctx, `
		SELECT relation::oid, 0, column_name::text, sequence::oid, '', false, samples FROM _tidemark.counters
		WHERE table_name = $1 AND (SELECT count(*) FROM pg_catalog.pg_class WHERE oid IN (relation, sequence)) < 2`, name)
	gone, err := pgx.CollectRows(rows, pgx.RowToStructByPos[rules.Filler])
	for _, filler := range slices.Concat(present, gone) {
		column := slices.IndexFunc(t.Columns, func(c record.Column) bool {
			if filler.Attribute != 0 && c.Number != 0 && t.Identity == catalog.Identity(filler.Table) {
				return c.Number == filler.Attribute
			}
			return c.Name == filler.Column
		})
		if column < 0 || filler.Attribute == 0 && slices.ContainsFunc(counters, func(c filledBy) bool { return c.Counter.Column == column && c.Attribute != 0 }) {
			continue
		}
		if counter, ok := filler.Counter(t, column); ok {
			counters = append(counters, filledBy{counter, filler})
		}
	}
	return counters, err
}
