package postgres

import (
	"context"
	"log/slog"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Standing implements side.Fencer. Only a Retire can be unfinished: a fence's rights change in
// the commit that stores it, and RenewLog does what is left of a Prepare.
func (s *Side) Standing(ctx context.Context, _ int) (side.Standing, error) {
	standing, err := side.StandingOf(s.State.Fence(ctx))
	// Once a Retire has begun, the fence reads as Retired or not at all.
	if err == nil && (!standing.Prepared() || standing.Fence.Step == side.Retired) {
		standing.Unfinished, err = s.State.Retiring(ctx)
	}
	if err != nil {
		return side.Standing{}, err
	}
	if standing.Occupant, err = s.occupant(ctx, standing.Prepared()); err == nil && standing.Occupant.Migration != "" && !standing.Prepared() {
		standing.Occupant.Closed, err = s.tablesClosed(ctx)
		standing.Occupant.Unsure = err != nil
	}
	if err != nil { // another migration's state may be another user's, or of an earlier format
		slog.Debug("cannot tell what the source's latest migration has left", "error", err)
	}
	return standing, nil
}

func (s *Side) occupant(ctx context.Context, prepared bool) (*side.Occupant, error) {
	const setAside = "SELECT array(SELECT substr(nspname, length($1) + 1) FROM pg_namespace WHERE nspname ~ ('^' || $1 || '[a-z0-9]+$') ORDER BY oid)"
	var o side.Occupant
	if err := s.Pools.Control.QueryRow(ctx, setAside, state.Schema+"_").Scan(&o.Earlier); err != nil {
		return nil, err
	}
	if prepared {
		o.Migration = s.Config.Migration
		return &o, nil
	}
	installed, err := s.State.Installed(ctx)
	if installed {
		err = s.Pools.Control.QueryRow(ctx, "SELECT id, step = $1 FROM _tidemark.migration", int(side.Retired)).Scan(&o.Migration, &o.Finished)
	}
	if err != nil {
		return nil, err
	}
	return &o, nil
}

// tablesClosed takes longer the more tables there are.
func (s *Side) tablesClosed(ctx context.Context) (closed bool, err error) {
	var current bool // v0.3.0's state, which a restore can bring back, lacks what the next query needs
	if err := s.Pools.Control.QueryRow(ctx, "SELECT to_regproc('_tidemark.planned') IS NOT NULL").Scan(&current); err != nil || !current {
		return false, err
	}
	planned := s.Planned()
	err = s.Pools.Control.QueryRow(ctx, `
		SELECT NOT EXISTS (
			SELECT root FROM _tidemark.planned($1, $2)
			EXCEPT SELECT member FROM _tidemark.members WHERE step >= $3
			EXCEPT (`+state.MovedTables+`))
		FROM _tidemark.migration`, planned.Schemas, planned.Names, int(side.Standby)).Scan(&closed)
	return closed, err
}
