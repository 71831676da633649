package state

import (
	"context"
	"errors"
	"regexp"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/core/side"
)

// MovedTables is a query for the tables and partitions that a finished migration has left closed.
// It reads only the catalogs, since that migration may have had another user. A finished one has no view of unlogged changes.
const MovedTables = `
	SELECT polrelid FROM pg_catalog.pg_policy WHERE polname = 'tidemark_fence'
	UNION
	SELECT tgrelid FROM pg_catalog.pg_trigger WHERE tgfoid IN (
		SELECT p.oid FROM pg_catalog.pg_proc p
		WHERE proname = 'guard' AND pronamespace::regnamespace::text ^@ '_tidemark' AND prosrc ~ 'is fenced'
		  AND NOT EXISTS (SELECT FROM pg_catalog.pg_class WHERE (relname, relnamespace) = ('unlogged_changes', pronamespace)))`

// ClosedSequence matches, within an SQL string, the end of the comment on a sequence that a migration has closed. It captures the migration and the last number.
const ClosedSequence = `\n?Tidemark''s migration (\w+) closed this at (-?\d+)[.]$`

// setAsideFinished frees the schema's name if it holds another migration that has finished.
// That one's guards refer to their functions by number, so its tables stay closed throughout.
func (s State) setAsideFinished(ctx context.Context) error {
	installed, err := s.Installed(ctx)
	if !installed {
		return err
	}
	occupant, ok := errors.AsType[*OccupiedError](s.Vacant(ctx))
	if !ok || !occupant.Finished {
		return nil
	}
	earlier := State{Pool: s.Pool, Migration: occupant.Migration}
	if err := earlier.Upgrade(ctx); err != nil {
		return err
	}
	if err := earlier.Retire(ctx, false, func() error { return nil }); err != nil {
		return err
	}
	return s.withInstallLock(ctx, func(tx pgx.Tx) error {
		finished, err := tx.Exec(ctx, "SELECT FROM _tidemark.migration WHERE id = $1 AND step = $2 FOR UPDATE", earlier.Migration, int(side.Retired))
		if finished.RowsAffected() == 0 {
			return err
		}
		name := earlier.asideName()
		_, err = tx.Exec(ctx, "ALTER SCHEMA _tidemark RENAME TO "+name+";"+defineFinished(name))
		return err
	})
}

// defineFinished defines a finished migration's state again under its own schema, which functions name in their text.
func defineFinished(schema string) string {
	return schemaName.ReplaceAllLiteralString(defineScript()+"SELECT _tidemark.install_guards(); DROP VIEW _tidemark.unlogged_changes", schema)
}

var schemaName = regexp.MustCompile(Schema + `\b`)

// upgradeFinished brings up from an earlier format the fences of the waves that this user has set aside.
func (s State) upgradeFinished(ctx context.Context) error {
	const due = `
		SELECT nspname::text FROM pg_namespace n WHERE nspname ~ '^_tidemark_[a-z0-9]+$' AND pg_has_role(nspowner, 'USAGE')
		AND ` + storedFormat + ` = ANY ($1)`
	if schemas, err := collect[string](ctx, s, due, earlierFormats); len(schemas) == 0 {
		return err
	}
	return s.withInstallLock(ctx, func(tx pgx.Tx) error {
		rows, _ := tx.Query(ctx, due, earlierFormats)
		schemas, err := pgx.CollectRows(rows, pgx.RowTo[string])
		for i := 0; i < len(schemas) && err == nil; i++ {
			err = s.redefine(ctx, tx, schemas[i], defineFinished(schemas[i]))
		}
		return err
	})
}

// UpgradeAll is Upgrade, and within a migration also brings up the fences of earlier waves.
func (s State) UpgradeAll(ctx context.Context) error {
	if err := s.Upgrade(ctx); err != nil || s.Migration == "" {
		return err
	}
	return s.upgradeFinished(ctx)
}
