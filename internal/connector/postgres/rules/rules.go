// Package rules knows what PostgreSQL would have done for a table's rows had
// they not come through replay: check their foreign keys, and draw on sequences.
//
// It reads the catalogs and writes SQL, and keeps no state. A Set is never
// changed once it is returned.
package rules

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
)

// Set is the rules of one table.
type Set struct {
	// ForeignKeys has those that lead to the table as well as those that lead from it.
	ForeignKeys []*ForeignKey
	Counters    []Counter
	// Rewrites says that the table has rules made by CREATE RULE.
	Rewrites bool
}

// Load reads the rules of each of some tables.
func Load(ctx context.Context, pool *pgxpool.Pool, relations []*catalog.Relation) ([]Set, error) {
	tables := catalog.OIDs(relations)
	keys, err := ForeignKeys(ctx, pool, tables)
	if err != nil {
		return nil, err
	}
	var rewritten []uint32
	if err = pool.QueryRow(ctx, "SELECT ARRAY(SELECT ev_class FROM pg_rewrite WHERE ev_class = ANY ($1))", tables).Scan(&rewritten); err != nil {
		return nil, err
	}
	fillers, err := Fillers(ctx, pool, tables)
	sets, places := make([]Set, len(tables)), map[uint32]int{}
	for i, table := range tables {
		sets[i].Rewrites, places[table] = slices.Contains(rewritten, table), i
	}
	for _, key := range keys {
		for _, table := range slices.Compact([]uint32{key.Child.Table, key.Parent.Table}) {
			if i, wanted := places[table]; wanted {
				sets[i].ForeignKeys = append(sets[i].ForeignKeys, key)
			}
		}
	}
	for _, filler := range fillers {
		i := places[filler.Table]
		if column := relations[i].Place(filler.Column); column >= 0 {
			if counter, ok := filler.Counter(relations[i].Table, column); ok {
				sets[i].Counters = append(sets[i].Counters, counter)
			}
		}
	}
	return sets, err
}
