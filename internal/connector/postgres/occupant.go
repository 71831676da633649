package postgres

import (
	"context"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.Occupied = (*Side)(nil)

// Occupant implements side.Occupied.
func (s *Side) Occupant(ctx context.Context) (o side.Occupant, err error) {
	const setAside = "SELECT array(SELECT substr(nspname, length($1) + 1) FROM pg_namespace WHERE nspname ~ ('^' || $1 || '[a-z0-9]+$') ORDER BY oid)"
	if err := s.pools.control.QueryRow(ctx, setAside, state.Schema+"_").Scan(&o.Earlier); err != nil {
		return o, err
	}
	if installed, err := s.state.Installed(ctx); !installed {
		return o, err
	}
	var current bool // v0.3.0's state, which a restore can bring back, lacks what the next query needs
	if err := s.pools.control.QueryRow(ctx, "SELECT id, to_regproc('_tidemark.planned') IS NOT NULL FROM _tidemark.migration").Scan(&o.Migration, &current); err != nil || !current {
		return o, err
	}
	planned := s.planned()
	err = s.pools.control.QueryRow(ctx, `
		SELECT id, NOT EXISTS (
			SELECT root FROM _tidemark.planned($1, $2)
			EXCEPT SELECT member FROM _tidemark.members WHERE step >= $3
			EXCEPT (`+state.MovedTables+`))
		FROM _tidemark.migration`, planned.Schemas, planned.Names, int(side.Standby)).Scan(&o.Migration, &o.Closed)
	return o, err
}
