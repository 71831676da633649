// Package rules knows what PostgreSQL would have done for a table's rows had
// they not come through replay: check their foreign keys, and draw on sequences.
//
// It reads the catalogs and writes SQL, and keeps no state. A Set is never
// changed once it is returned.
package rules

import (
	"context"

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

const firingQuery = `
	SELECT coalesce(min(name), '') FROM _tidemark.members_of(ARRAY[$1::oid]), LATERAL (
		SELECT format('the trigger %I', tgname) FROM pg_trigger WHERE tgrelid = member AND tgenabled IN ('A', 'R') AND NOT tgname ^@ 'tidemark_fence'
		UNION ALL SELECT format('the rule %I', rulename) FROM pg_rewrite WHERE ev_class = member AND ev_enabled IN ('A', 'R')) AS firing (name)`

// Load reads a table's rules.
func Load(ctx context.Context, pool *pgxpool.Pool, r *catalog.Relation) (set Set, err error) {
	if set.ForeignKeys, err = ForeignKeys(ctx, pool, []uint32{r.OID}); err != nil {
		return set, err
	}
	if err = pool.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = $1), ("+firingQuery+")", r.OID).Scan(&set.Rewrites, &set.Firing); err != nil {
		return set, err
	}
	set.Counters, err = counters(ctx, pool, r)
	return set, err
}
