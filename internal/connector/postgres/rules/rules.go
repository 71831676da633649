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
	// Firing names a trigger or a rule that is enabled for replay too, if there is one.
	Firing string
}

const rewritesAndFiring = `
	SELECT ARRAY(SELECT ev_class FROM pg_rewrite WHERE ev_class = ANY ($1)), (SELECT jsonb_object_agg(root::text, name) FROM (
		SELECT root, min(name) AS name FROM _tidemark.members_of($1), LATERAL (
			SELECT format('the trigger %I', tgname) FROM pg_trigger WHERE tgrelid = member AND tgenabled IN ('A', 'R') AND NOT tgname ^@ 'tidemark_fence'
			UNION ALL SELECT format('the rule %I', rulename) FROM pg_rewrite WHERE ev_class = member AND ev_enabled IN ('A', 'R')) AS firing (name)
		GROUP BY root) AS firsts)`

// Load reads the rules of each of some tables.
func Load(ctx context.Context, pool *pgxpool.Pool, relations []*catalog.Relation) ([]Set, error) {
	tables := catalog.OIDs(relations)
	keys, err := ForeignKeys(ctx, pool, tables)
	if err != nil {
		return nil, err
	}
	var rewritten []uint32
	var firing map[uint32]string
	if err = pool.QueryRow(ctx, rewritesAndFiring, tables).Scan(&rewritten, &firing); err != nil {
		return nil, err
	}
	fillers, err := Fillers(ctx, pool, tables)
	sets, places := make([]Set, len(tables)), map[uint32]int{}
	for i, table := range tables {
		sets[i].Rewrites, sets[i].Firing, places[table] = slices.Contains(rewritten, table), firing[table], i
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
