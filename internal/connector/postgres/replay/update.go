package replay

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// applyWithUpdates writes partial rows by an UPDATE of their columns, which reads nothing first
// and spares the indexes. Those that an UPDATE cannot take are made whole, and so are all if it is refused or misses a row.
func (s *Receiver) applyWithUpdates(ctx context.Context, batch side.Batch) error {
	turn, err := s.turnFor(ctx, batch.Changes)
	if err != nil {
		return err
	}
	updates, rest, err := s.planUpdates(ctx, batch.Changes)
	apply := func(changes []side.Change, first []store.Query) error {
		expected, err := s.expectRows(ctx, changes)
		if err != nil {
			return err
		}
		whole := batch
		if whole.Changes, err = side.Complete(ctx, s.reader, changes, batch.Room()); err != nil {
			return err
		}
		if whole.Changes, err = s.withExcluded(ctx, whole.Changes); err != nil {
			return err
		}
		return s.applyUnderKnownRules(ctx, whole, turn, first, expected)
	}
	if err == nil {
		err = apply(rest, updates)
	}
	if store.MayBeOfRows(err) && len(rest) < len(batch.Changes) {
		return apply(batch.Changes, nil)
	}
	return err
}

// update is the partial rows of one table that set the same columns.
type update struct {
	table *replayed
	// sets is nil if no UPDATE will do.
	sets    []int
	changes []side.Change
}

// planUpdates returns the statements for the partial rows that an UPDATE can take, and the other changes.
func (s *Receiver) planUpdates(ctx context.Context, changes []side.Change) (queries []store.Query, rest []side.Change, err error) {
	byTable := map[*record.Table]map[string]*update{}
	var updates []*update
	var known []byte
	for _, change := range changes {
		if change.Kind != side.Put || !change.Row.Partial() {
			rest = append(rest, change)
			continue
		}
		known = change.Row.AppendKnown(known[:0])
		u := byTable[change.Table][string(known)]
		if u == nil {
			table, err := s.replayedAs(ctx, change.Table)
			if err != nil {
				return nil, changes, err
			}
			if byTable[change.Table] == nil {
				byTable[change.Table] = map[string]*update{}
			}
			u = &update{table: table, sets: table.updatable(known)}
			byTable[change.Table][string(known)], updates = u, append(updates, u)
		}
		if _, foreign := change.Key.Foreign(); u.sets == nil || foreign {
			rest = append(rest, change)
		} else {
			u.changes = append(u.changes, change)
		}
	}
	var updated []step
	for _, u := range updates {
		if len(u.changes) > 0 && err == nil {
			queries, err = u.appendQueries(queries)
			updated = append(updated, step{table: u.table})
		}
	}
	if len(updated) > 0 {
		queries = append(queries, requireRules(updated))
	}
	return queries, rest, err
}

// updatable returns the columns that a partial row sets, unless replay has to
// watch one of them for a unique index, a foreign key, a sequence or an identity.
func (t *replayed) updatable(known []byte) (sets []int) {
	if t.Table.EveryVersion || len(t.deferrable) > 0 {
		return nil
	}
	for i, column := range t.Table.Columns[:len(t.Columns)] {
		if !column.Generated && i < len(known) && known[i] == 0 || slices.Contains(t.Table.Key, i) {
			continue
		}
		if t.Columns[i].AlwaysIdentity || t.linked(i) || slices.ContainsFunc(t.counters, func(c rules.Counter) bool { return c.Column == i }) ||
			slices.ContainsFunc(t.Table.Indexes, func(index record.Index) bool { return index.Unique && slices.Contains(index.Columns, i) }) {
			return nil
		}
		if !column.Generated {
			sets = append(sets, i)
		}
	}
	return sets
}

func (u *update) appendQueries(queries []store.Query) (_ []store.Query, err error) {
	r := u.table.Relation
	columns := slices.Concat(r.Table.Key, u.sets)
	alters := func(column int) bool { return r.Columns[column].Alters && slices.Contains(u.sets, column) }
	compares := slices.ContainsFunc(u.sets, alters)
	vectors := make([]value.Vector, len(columns))
	var values, key []record.Value
	for n, change := range u.changes {
		if key, err = r.Table.KeyValues(key[:0], change.Key); err != nil {
			return nil, err
		}
		values = change.Row.Values(values[:0], len(r.Columns))
		for i, column := range columns {
			if i < len(key) {
				values[column] = key[i]
			}
			if vectors[i], err = vectors[i].Append(r.Columns[column].Codec, values[column]); err != nil {
				return nil, fmt.Errorf("column %s: %w", r.Columns[column].SQL, err)
			}
		}
		if compares {
			u.changes[n].Row = record.NewRow(values...)
		}
	}
	q := store.Query{Table: r.Table.Name, Within: u.table.within(), Writes: len(u.changes), IfFewer: &store.BadValueError{Code: "02000", Reason: "a key has no row"}, Recurs: true}
	from, casts := q.BindVectors(r, columns, vectors)
	var assignments []string
	for i, column := range u.sets {
		assignments = append(assignments, r.Columns[column].SQL+" = "+casts[len(key)+i])
	}
	q.SQL = fmt.Sprintf("UPDATE %s AS t SET %s FROM %s WHERE %s", r.SQL, store.List(assignments), from, store.KeyJoins(r, casts))
	if compares {
		returning(&q, store.Project(r, alters), compareStored(store.Project(r, alters), u.changes))
	}
	return append(queries, q), nil
}
