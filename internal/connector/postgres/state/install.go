package state

import (
	"context"
	_ "embed" // for the SQL
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/side"
)

const (
	format = "Tidemark state, format 2"
	// firstFormat lacks some tables and functions, and is otherwise the same.
	firstFormat = "Tidemark state, format 1"
)

// takeInstallLock is held from before a migration is confirmed until its state has been committed.
const takeInstallLock = "SELECT pg_advisory_xact_lock(x'746964656d6b0000'::bigint)"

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
	//go:embed sql/rules.sql
	rulesScript string
	//go:embed sql/keeper.sql
	keeperScript string
)

// defineScript fills the schema, or brings it up from an earlier format.
func defineScript() string {
	return `
		SET LOCAL search_path = pg_catalog;
		COMMENT ON SCHEMA _tidemark IS '` + format + `';
		CREATE OR REPLACE FUNCTION _tidemark.members_of(oid[]) RETURNS TABLE (root oid, member oid)
		LANGUAGE sql STABLE AS $$` + membersQuery + `$$;
		CREATE OR REPLACE FUNCTION _tidemark.app_grants(oid[], text[])
		RETURNS TABLE (kind text, object oid, attnum int2, grantee oid, grantable boolean, privileges text[], obstacle text)
		LANGUAGE sql STABLE AS $$` + appGrantsQuery + `$$;` +
		tablesScript + accessScript + grantsScript + fenceScript + lifecycleScript + rulesScript + keeperScript
}

// Installed reports whether any migration has its state in the database.
func (s State) Installed(ctx context.Context) (bool, error) {
	stored, err := s.format(ctx)
	return stored != "", err
}

func (s State) format(ctx context.Context) (stored string, err error) {
	var installed bool
	err = s.Pool.QueryRow(ctx, `
		SELECT id IS NOT NULL, coalesce(obj_description(id, 'pg_namespace'), '') FROM to_regnamespace('_tidemark') AS id`,
	).Scan(&installed, &stored)
	if installed && stored != format && stored != firstFormat {
		return "", fmt.Errorf("the schema %s holds %q, and this version knows only up to %q", Schema, stored, format)
	}
	return stored, err
}

// Upgrade refuses a format that it does not know, and brings this migration's state up from an earlier one.
func (s State) Upgrade(ctx context.Context) error {
	stored, err := s.format(ctx)
	if stored != firstFormat || s.Migration == "" {
		return err
	}
	return pgx.BeginFunc(ctx, s.Pool, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, takeInstallLock); err != nil {
			return err
		}
		var due bool
		err := tx.QueryRow(ctx, `
			SELECT id = $1 AND NOT ending AND obj_description('_tidemark'::regnamespace, 'pg_namespace') = $2 FROM _tidemark.migration FOR UPDATE`,
			s.Migration, firstFormat).Scan(&due)
		if due {
			_, err = tx.Exec(ctx, defineScript())
		}
		return err
	})
}

// Install records the migration, with a Live fence, unless it is recorded or Config.Confirm says that it has ended.
func (s State) Install(ctx context.Context, config side.Config) error {
	installed, err := s.Installed(ctx)
	if err == nil && !installed {
		err = pgx.BeginFunc(ctx, s.Pool, func(tx pgx.Tx) error { return s.install(ctx, tx, config) })
	}
	// Another process may have made the schema first.
	if code := Code(err); err != nil && code != UniqueViolation && code != DuplicateSchema {
		return err
	}
	return s.Vacant(ctx)
}

func (s State) install(ctx context.Context, tx pgx.Tx, config side.Config) error {
	if _, err := tx.Exec(ctx, takeInstallLock+"; CREATE SCHEMA _tidemark;"+defineScript()); err != nil {
		return err
	}
	var taken bool
	if err := tx.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = $1)", Publication).Scan(&taken); err != nil {
		return err
	} else if taken {
		return fmt.Errorf("a publication named %s exists, and no migration made it", Publication)
	}
	_, err := tx.Exec(ctx, `
		WITH m AS (INSERT INTO _tidemark.migration VALUES ($1, $2, 0, $3) RETURNING migration)
		SELECT _tidemark.define_guard(migration, false) FROM m`, s.Migration, config.AppUsers, int(side.Live))
	if err == nil && config.Confirm != nil {
		err = config.Confirm(ctx)
	}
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
