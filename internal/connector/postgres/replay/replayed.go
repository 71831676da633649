package replay

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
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
	// embedded says that its rows come within those of another table.
	embedded bool
}

// replayedAs returns what is known of a table. If nothing is, it reads that and all other such tables, which takes no more round trips.
func (s *Receiver) replayedAs(ctx context.Context, t *record.Table) (*replayed, error) {
	if known := s.knownRules(t); known != nil {
		return known, nil
	}
	if err := s.readingRules.Acquire(ctx); err != nil {
		return nil, err
	}
	defer s.readingRules.Release()
	if known := s.knownRules(t); known != nil { // another lane has read it meanwhile
		return known, nil
	}
	r, err := s.Relation(ctx, t)
	if err != nil {
		return nil, err
	}
	relations, listed := []*catalog.Relation{r}, map[uint32]bool{r.OID: true}
	s.Mu.Lock()
	for _, other := range s.Relations {
		if _, known := s.replayed.Load(other.Table); !known && !listed[other.OID] { // a renamed table may be there twice
			relations, listed[other.OID] = append(relations, other), true
		}
	}
	s.Mu.Unlock()
	return s.readRules(ctx, relations)
}

// knownRules returns nil if a table's rules have to be read.
func (s *Receiver) knownRules(t *record.Table) *replayed {
	if known, ok := s.replayed.Load(t); ok && (known.(*replayed).ConfinedTo == "" || s.Confines(t)) {
		return known.(*replayed)
	}
	return nil
}

// readRules keeps the rules of those relations that still fit their tables, and returns the first one's.
func (s *Receiver) readRules(ctx context.Context, relations []*catalog.Relation) (table *replayed, err error) {
	shapes, err := s.State.Shapes(ctx, catalog.OIDs(relations)) // The versions come first, so that a change to the rest shows.
	if err != nil {
		return nil, err
	}
	if relations, err = catalog.Refresh(ctx, s.Pools.Control, relations); err != nil {
		return nil, err
	}
	sets, err := rules.Load(ctx, s.Pools.Control, relations)
	if err != nil {
		return nil, err
	}
	deferrables, err := s.loadDeferrable(ctx, catalog.OIDs(relations))
	if err != nil {
		return nil, err
	}
	embedded := map[string]bool{}
	for _, root := range s.Config.Tables {
		for _, child := range root.Family()[1:] {
			embedded[child.Name] = true
		}
	}
	for i, r := range slices.Backward(relations) {
		if !s.Confines(r.Table) {
			r.ConfinedTo = ""
		}
		if table, err = newReplayed(r, shapes[i], sets[i], deferrables[r.OID]); err == nil {
			table.embedded = embedded[r.Table.Name]
			s.replayed.Store(r.Table, table)
		}
	}
	return table, err
}

func newReplayed(r *catalog.Relation, shape state.Shape, set rules.Set, deferrables []deferrable) (_ *replayed, err error) {
	t, own := r.Table, r.Table.Columns[:len(r.Columns)]
	// The relation may be older than the version. A statement would take a column that has got another's name for that one.
	// And a row written without a new column would get the default of the moment, where its document stands for what old rows got.
	if !slices.EqualFunc(shape.Columns, own, func(name string, c record.Column) bool { return name == c.Name }) {
		return nil, fmt.Errorf("table %q has other columns: %w", t.Name, catalog.ErrChanged)
	}
	if set.Firing != "" { // Its writes would pass for replay's own, and the application has made them on the target already.
		return nil, &side.MigrationError{Table: t.Name, Cause: set.Firing + " would run for replay's writes", WayOn: "disable it, or enable it with neither ALWAYS nor REPLICA"}
	}
	table := &replayed{Relation: r, version: shape.Version, counters: set.Counters, deferrable: deferrables, contested: contestedColumns(r, shape.Contested)}
	if table.links, err = linksOf(r, set.ForeignKeys); err != nil {
		return nil, err
	}
	if !set.Rewrites { // the server refuses ON CONFLICT beside them, even where they do not run
		table.upsert = table.onConflict()
	}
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
		if t.Table.Columns[i].MayBreakDomain {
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
	return " ON CONFLICT (" + store.List(key) + ") DO UPDATE SET " + store.List(assignments) + " WHERE " + store.KeyEquals(t.Relation, store.KeyColumns(t.Relation, "excluded"))
}

// linked reports whether a column is part of a foreign key, at either end.
func (t *replayed) linked(column int) bool {
	return slices.ContainsFunc(t.links, func(l *link) bool { return slices.Contains(l.columns, column) })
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

// contestedColumns counts every column if a rule depends on a generated one, which any of them may feed.
func contestedColumns(r *catalog.Relation, names []string) []int {
	ruled := func(c record.Column) bool { return slices.Contains(names, c.Name) }
	all := slices.ContainsFunc(r.Table.Columns, func(c record.Column) bool { return c.Generated && ruled(c) })
	columns, _ := Writable(r)
	return slices.DeleteFunc(columns, func(i int) bool { return slices.Contains(r.Table.Key, i) || !all && !ruled(r.Table.Columns[i]) })
}

func (t *replayed) within() store.Confinement {
	if t.ConfinedTo == "" {
		return store.Confinement{}
	}
	return store.Confinement{Owner: t.ConfinedTo, Table: t.SQL}
}
