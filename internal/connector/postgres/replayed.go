package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// replayed is a table with the rules that replay has to make up for.
type replayed struct {
	*catalog.Relation
	// version is that of the rules. Each batch checks it while it holds the table's lock.
	version    int64
	links      []*link
	counters   []rules.Counter
	deferrable []deferrable
	// upsert, if set, ends an INSERT so that it also updates the rows which exist.
	upsert string
	// contested has the columns outside the key on which a unique or exclusion rule depends.
	contested []int
}

// replayedAs returns what is known of a table, and reads it if nothing is.
func (s *Side) replayedAs(ctx context.Context, t *record.Table) (*replayed, error) {
	if known, ok := s.replayed.Load(t); ok && (known.(*replayed).ConfinedTo == "" || s.confines(t)) {
		return known.(*replayed), nil
	}
	r, err := s.relation(ctx, t)
	if err != nil {
		return nil, err
	}
	version, err := s.state.RulesVersion(ctx, r.OID)
	if err != nil {
		return nil, err
	}
	if r, err = r.Refreshed(ctx, s.pools.control); err != nil {
		return nil, err
	}
	names, err := s.state.ColumnNames(ctx, r.OID)
	if err != nil {
		return nil, err
	}
	// The relation may be older than the version. A statement would take a column that has got another's name for that one.
	// And a row written without a new column would get the default of the moment, where its document stands for what old rows got.
	if !slices.EqualFunc(names, t.Columns, func(name string, c record.Column) bool { return name == c.Name }) {
		return nil, fmt.Errorf("table %q has other columns: %w", t.Name, catalog.ErrChanged)
	}
	set, err := rules.Load(ctx, s.pools.control, r)
	if err != nil {
		return nil, err
	}
	if set.Firing != "" { // Its writes would pass for replay's own, and the application has made them on the target already.
		return nil, &side.MigrationError{Table: t.Name, Cause: set.Firing + " would run for replay's writes", WayOn: "disable it, or enable it with neither ALWAYS nor REPLICA"}
	}
	if !s.confines(t) {
		r.ConfinedTo = ""
	}
	table := &replayed{Relation: r, version: version, counters: set.Counters}
	if table.links, err = linksOf(r, set.ForeignKeys); err != nil {
		return nil, err
	}
	if table.deferrable, err = s.loadDeferrable(ctx, r); err != nil {
		return nil, err
	}
	if table.contested, err = s.contestedColumns(ctx, r); err != nil {
		return nil, err
	}
	if !set.Rewrites { // the server refuses ON CONFLICT beside them, even where they do not run
		table.upsert = table.onConflict()
	}
	s.replayed.Store(t, table)
	return table, nil
}

// onConflict returns nothing for a table whose rows need more care: so that
// values can change hands, an identity be set, a domain's old value stay, or a foreign key's old values be seen.
func (t *replayed) onConflict() string {
	if t.Table.MayCollide() || t.Table.EveryVersion || len(t.deferrable) > 0 || slices.ContainsFunc(t.links, func(l *link) bool { return !l.parent }) {
		return ""
	}
	// ON CONFLICT searches the key's own index, which may be damaged while expectRows and the audit go through another.
	if slices.ContainsFunc(t.Table.Indexes, func(ix record.Index) bool { return len(ix.Columns) > 0 && slices.Contains(t.Table.Key, ix.Columns[0]) }) {
		return ""
	}
	var key, assignments []string
	for i, column := range t.Columns {
		if t.mayBreakDomain(i) {
			return ""
		}
		if slices.Contains(t.Table.Key, i) {
			key = append(key, column.SQL)
		} else if column.AlwaysIdentity || t.linked(i) {
			return ""
		}
		if !column.AlwaysIdentity && !t.Table.Columns[i].Generated {
			assignments = append(assignments, column.SQL+" = excluded."+column.SQL)
		}
	}
	if len(assignments) == 0 {
		return ""
	}
	return " ON CONFLICT (" + list(key) + ") DO UPDATE SET " + list(assignments) + " WHERE " + keyEquals(t.Relation, keyColumns(t.Relation, "excluded"))
}

// linked reports whether a column is part of a foreign key, at either end.
func (t *replayed) linked(column int) bool {
	return slices.ContainsFunc(t.links, func(l *link) bool { return slices.Contains(l.columns, column) })
}

// mayBreakDomain reports whether a column's domain has a check that is not valid.
func (t *replayed) mayBreakDomain(column int) bool {
	return slices.ContainsFunc(t.Table.Checks, func(c record.Check) bool {
		return c.WhenSet && c.Holds.FirstColumn().Column == t.Table.Columns[column].Number
	})
}

// fixedColumns returns those outside the key that no UPDATE may set.
func (t *replayed) fixedColumns() (columns []int) {
	for i, column := range t.Columns {
		if column.AlwaysIdentity && !slices.Contains(t.Table.Key, i) {
			columns = append(columns, i)
		}
	}
	return columns
}

// contestedQuery names the columns that the unique and exclusion indexes of a table and its partitions hold, or use in an expression or a condition.
const contestedQuery = `
	SELECT ARRAY(SELECT DISTINCT attname::text FROM _tidemark.members_of(ARRAY[$1::oid])
		JOIN pg_catalog.pg_index i ON indrelid = member AND (indisunique OR indisexclusion)
		JOIN pg_catalog.pg_attribute ON attrelid = member AND attnum > 0 AND NOT attisdropped
		WHERE attnum = ANY (indkey::int2[]) OR EXISTS (SELECT FROM pg_catalog.pg_depend
			WHERE (classid, objid, refobjid) = ('pg_catalog.pg_class'::regclass, indexrelid, member) AND refobjsubid = attnum))`

// contestedColumns counts every column if a rule depends on a generated one, which any of them may feed.
func (s *Side) contestedColumns(ctx context.Context, r *catalog.Relation) ([]int, error) {
	var names []string
	err := s.pools.control.QueryRow(ctx, contestedQuery, r.OID).Scan(&names)
	ruled := func(c record.Column) bool { return slices.Contains(names, c.Name) }
	all := slices.ContainsFunc(r.Table.Columns, func(c record.Column) bool { return c.Generated && ruled(c) })
	columns, _ := writable(r)
	return slices.DeleteFunc(columns, func(i int) bool { return slices.Contains(r.Table.Key, i) || !all && !ruled(r.Table.Columns[i]) }), err
}
