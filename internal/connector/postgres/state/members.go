package state

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

// The fence holds tables by their numbers, and the plan has their names. The functions here keep the two the same.

// Planned has the names of the plan's tables, in two parts.
type Planned struct{ Schemas, Names []string }

// EnlistNamesakes fences each table that has taken a planned name, whether or not it can be migrated.
// Those of this user come first, since it fails on another's.
func (s State) EnlistNamesakes(ctx context.Context, p Planned) error {
	for _, own := range []bool{true, false} {
		tables, err := collect[uint32](ctx, s, `
			SELECT root FROM _tidemark.planned($1, $2) JOIN pg_class ON oid = root WHERE pg_has_role(relowner, 'USAGE') = $3
			EXCEPT SELECT member FROM _tidemark.members EXCEPT (`+MovedTables+`)`, p.Schemas, p.Names, own)
		if len(tables) > 0 {
			err = s.Enlist(ctx, tables)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Release takes out of the fence the tables that are no longer planned. One that is in use waits for the next call.
func (s State) Release(ctx context.Context, p Planned, confirm func(context.Context) error) error {
	// One that was dropped leaves too, or an event trigger would close the next table of its name.
	strays, err := collect[uint32](ctx, s, `
		WITH dropped AS (
			UPDATE _tidemark.tables SET released = true
			WHERE NOT released AND NOT EXISTS (SELECT FROM pg_class WHERE oid = root) AND name NOT IN (SELECT name FROM _tidemark.planned($1, $2))
			  AND EXISTS (SELECT FROM _tidemark.migration WHERE id = $3)
		)
		SELECT _tidemark.strays($1, $2)`, p.Schemas, p.Names, s.Migration)
	for i := 0; i < len(strays) && err == nil; i++ {
		err = unlessBusy(pgx.BeginFunc(ctx, s.Pool, func(tx pgx.Tx) error {
			// A switch waits behind this, so a caller that stalls is soon cut off.
			_, err := tx.Exec(ctx, "SELECT set_config('idle_in_transaction_session_timeout', '1s', true), _tidemark.stop('keep'), _tidemark.hold($1)", s.Migration)
			if err == nil {
				err = confirm(ctx)
			}
			if err == nil {
				_, err = tx.Exec(ctx, "SELECT _tidemark.release(stray, $4) FROM _tidemark.strays($1, $2) AS stray WHERE stray = $3",
					p.Schemas, p.Names, strays[i], (betweenLockWaits.First / restsPerWait).Milliseconds())
			}
			return err
		}))
	}
	return Translate(err)
}

// Leavers returns the tables that have left a side that stands by since its fence last moved.
func (s State) Leavers(ctx context.Context) ([]uint32, error) {
	return collect[uint32](ctx, s, "SELECT pg_catalog.unnest(_tidemark.leavers())")
}

// EndSnapshotsOnStandby ends the transactions on a hot standby, to which s connects, that could read stale rows of the
// primary's Leavers. It fails until the standby has replayed their leaving.
func (s State) EndSnapshotsOnStandby(ctx context.Context, leavers []uint32) error {
	replayed, err := s.Leavers(ctx)
	if err != nil {
		return err
	} else if !slices.Equal(replayed, leavers) {
		return errors.New("the standby has yet to replay a table's leaving")
	}
	return s.exec(ctx, "SELECT _tidemark.end_snapshots_of_leavers($1)", leavers)
}

// Strays returns the names of the tables that are under the fence and no longer planned.
func (s State) Strays(ctx context.Context, p Planned) (strays Planned, err error) {
	err = s.Pool.QueryRow(ctx, `
		SELECT array_agg(nspname ORDER BY c.oid), array_agg(relname ORDER BY c.oid)
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid IN (SELECT _tidemark.strays($1, $2))`,
		p.Schemas, p.Names).Scan(&strays.Schemas, &strays.Names)
	return strays, Translate(err)
}

// RequireNoStrays fails if closing the side would close a table that is not planned.
func (s State) RequireNoStrays(ctx context.Context, p Planned) error {
	strays, err := collect[string](ctx, s, "SELECT _tidemark.strays($1, $2)::regclass::text", p.Schemas, p.Names)
	if len(strays) > 0 {
		return fmt.Errorf("the table %s is not in the migration, and still has its fence; that is lifted once no transaction is using the table", strays[0])
	}
	return err
}

// RequireReach fails if a table has a part of the fence that this user could not take off, as a partition may that was detached and archived.
func (s State) RequireReach(ctx context.Context) error {
	lacked, err := collect[string](ctx, s, `
		SELECT format('the table %s is fenced, and the migration''s user may no longer open it (fix: %s)', t::regclass, fix)
		FROM (`+allGuarded+` UNION SELECT unnest(_tidemark.closed_tables())) AS fenced (t), _tidemark.right_lacked(t) AS fix WHERE fix IS NOT NULL`)
	if len(lacked) > 0 {
		return errors.New(lacked[0])
	}
	return err
}

// RequireGrants fails if opening the side would not give back a right that closing it took.
func (s State) RequireGrants(ctx context.Context) error {
	forgotten, err := collect[string](ctx, s, `
		SELECT format('the table %s was restored without the rights that %s had on it, so a rollback would not let that user in; GRANT them again', member, grantee)
		FROM _tidemark.forgotten_grants`)
	if len(forgotten) > 0 {
		return errors.New(forgotten[0])
	}
	return err
}
