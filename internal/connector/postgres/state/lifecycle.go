package state

import (
	"context"
	_ "embed" // for the SQL
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
)

var (
	//go:embed sql/members.sql
	membersQuery string
	//go:embed sql/app_grants.sql
	appGrantsQuery string
	//go:embed sql/tables.sql
	tablesScript string
	//go:embed sql/access.sql
	accessScript string
	//go:embed sql/grants.sql
	grantsScript string
	//go:embed sql/fence.sql
	fenceScript string
	//go:embed sql/lifecycle.sql
	lifecycleScript string
)

// LiftFence is the SQL that reopens a side which a migration left closed.
const LiftFence = "SELECT _tidemark.restore_privileges(); DROP SCHEMA _tidemark CASCADE"

// The application queues behind a wait for a table's lock. So each wait is
// short, and is followed by a much longer rest.
const (
	firstLockPatience = 20 * time.Millisecond
	lastLockPatience  = 160 * time.Millisecond
	restsPerWait      = 10
)

func installScript() string {
	return `
		SET LOCAL search_path = pg_catalog;
		CREATE SCHEMA _tidemark;
		COMMENT ON SCHEMA _tidemark IS '` + format + `';
		CREATE FUNCTION _tidemark.members_of(oid[]) RETURNS TABLE (root oid, member oid)
		LANGUAGE sql STABLE AS $$` + membersQuery + `$$;
		CREATE FUNCTION _tidemark.app_grants(oid[], text[])
		RETURNS TABLE (kind text, object oid, attnum int2, grantee oid, grantable boolean, privileges text[], obstacle text)
		LANGUAGE sql STABLE AS $$` + appGrantsQuery + `$$;` +
		tablesScript + accessScript + grantsScript + fenceScript + lifecycleScript
}

// Install records the migration, with a Live fence, unless it is recorded.
func (s State) Install(ctx context.Context, appUsers []string) error {
	installed, err := s.Installed(ctx)
	if err == nil && !installed {
		err = pgx.BeginFunc(ctx, s.Pool, func(tx pgx.Tx) error { return s.install(ctx, tx, appUsers) })
	}
	// Another process may have made the schema first.
	if code := Code(err); err != nil && code != UniqueViolation && code != DuplicateSchema {
		return err
	}
	return s.Vacant(ctx)
}

func (s State) install(ctx context.Context, tx pgx.Tx, appUsers []string) error {
	if _, err := tx.Exec(ctx, installScript()); err != nil {
		return err
	}
	var left, taken bool
	err := tx.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM pg_db_role_setting s JOIN pg_database d ON d.oid = s.setdatabase
		               WHERE datname = current_database() AND 'application_name=tidemark, after ' || $1 = ANY (setconfig)),
		       EXISTS (SELECT FROM pg_publication WHERE pubname = $2)`, s.Migration, Publication).Scan(&left, &taken)
	switch {
	case err != nil:
		return err
	case left:
		return errLeft
	case taken:
		return fmt.Errorf("a publication named %s exists, and no migration made it", Publication)
	}
	_, err = tx.Exec(ctx, `
		WITH m AS (INSERT INTO _tidemark.migration VALUES ($1, $2, 0, $3) RETURNING migration)
		SELECT _tidemark.define_guard(migration, false) FROM m`, s.Migration, appUsers, int(side.Live))
	return err
}

var errLeft = errors.New("the database has left this migration")

// OccupiedError says that the database holds the state of another migration.
type OccupiedError struct {
	Migration string
	Step      side.FenceStep
}

func (e *OccupiedError) Error() string {
	if e.Step == side.Retired {
		return fmt.Sprintf("the migration %s moved this database's tables elsewhere, and left them closed", e.Migration)
	}
	return fmt.Sprintf("the database is in the migration %s", e.Migration)
}

// Vacant fails if the installed state is another migration's, or if this one has ended.
func (s State) Vacant(ctx context.Context) error {
	var occupant OccupiedError
	var ending bool
	err := s.Pool.QueryRow(ctx, "SELECT id, step, ending FROM _tidemark.migration").Scan(&occupant.Migration, &occupant.Step, &ending)
	switch {
	case err != nil:
		return err
	case occupant.Migration != s.Migration:
		return &occupant
	case ending:
		return errLeft
	}
	return nil
}

// Enlist publishes tables and puts them under the fence as it stands. It waits
// for a moment when no transaction is writing to each.
func (s State) Enlist(ctx context.Context, tables []uint32) error {
	if err := s.exec(ctx, "SELECT _tidemark.publish($1)", s.Migration); err != nil {
		return err
	}
	if err := s.exec(ctx, "SELECT _tidemark.rebase()"); err != nil {
		return err
	}
	missing, err := collect[uint32](ctx, s, "SELECT _tidemark.unenlisted($1)", tables)
	if err != nil {
		return err
	}
	if err := s.eachTable(ctx, missing, "SELECT _tidemark.enlist($1, $2::oid, $3)"); err != nil {
		return err
	}
	fence, err := s.Fence(ctx)
	if err != nil || fence.Step == side.Live {
		return err
	}
	_, err = s.MoveFence(ctx, fence)
	if _, moved := errors.AsType[*side.FencedError](err); moved {
		return nil // the later move covered these tables
	}
	return err
}

// eachTable runs a statement for each table until it gets the table's lock. Its
// parameters are the migration, the table, and the milliseconds that it may wait.
func (s State) eachTable(ctx context.Context, tables []uint32, sql string) error {
	for patience := firstLockPatience; len(tables) > 0; {
		err := s.exec(ctx, sql, s.Migration, tables[0], patience.Milliseconds())
		if err == nil {
			tables, patience = tables[1:], firstLockPatience
			continue
		}
		if Code(err) != LockNotAvailable {
			return err
		}
		if err := retry.Sleep(ctx, restsPerWait*patience); err != nil {
			return fmt.Errorf("an open transaction is using the table with oid %d: %w", tables[0], err)
		}
		patience = min(2*patience, lastLockPatience)
	}
	return nil
}

// NotePartition records that a partition has held rows of a table.
func (s State) NotePartition(ctx context.Context, table, partition uint32) error {
	return s.exec(ctx, "INSERT INTO _tidemark.partitions VALUES ($1, $2) ON CONFLICT DO NOTHING", table, partition)
}

// Retire ends the migration, calls release, and removes the state. A side that
// is not live keeps its fence. It may be called again after any error.
func (s State) Retire(ctx context.Context, live bool, release func() error) error {
	var last side.Fence
	err := s.Pool.QueryRow(ctx, "SELECT attempt, step FROM _tidemark.retire($1, $2)", s.Migration, live).Scan(&last.Attempt, &last.Step)
	if errors.Is(err, pgx.ErrNoRows) || errors.Is(Translate(err), side.ErrNotPrepared) {
		return release()
	} else if err != nil {
		return err
	}
	if err := release(); err != nil {
		return err
	}
	if err := s.exec(ctx, "SELECT _tidemark.uninstall($1)", s.Migration); err != nil {
		return err
	}
	if last.Step == side.Retired {
		return s.evict(ctx, last, grace)
	}
	return s.remove(ctx)
}

// remove drops the triggers one by one, since dropping the schema would hold all their locks at once.
func (s State) remove(ctx context.Context) error {
	guarded, err := collect[uint32](ctx, s, "SELECT tgrelid FROM pg_trigger WHERE tgfoid = '_tidemark.guard'::regproc")
	if err != nil {
		return err
	}
	err = s.eachTable(ctx, guarded, "SELECT _tidemark.drop_guard($2::oid, $3) FROM _tidemark.migration WHERE id = $1")
	if err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, s.Pool, func(tx pgx.Tx) error {
		ours, err := tx.Exec(ctx, "DELETE FROM _tidemark.migration WHERE id = $1", s.Migration)
		if ours.RowsAffected() > 0 {
			_, err = tx.Exec(ctx, "DROP SCHEMA _tidemark CASCADE")
		}
		return err
	})
}

func collect[T any](ctx context.Context, s State, sql string, args ...any) ([]T, error) {
	rows, _ := s.Pool.Query(ctx, sql, args...)
	all, err := pgx.CollectRows(rows, pgx.RowTo[T])
	return all, Translate(err)
}
