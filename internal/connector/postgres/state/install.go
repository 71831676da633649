package state

import (
	"context"
	_ "embed" // for the SQL
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/confine"
	"github.com/tidemark/tidemark/internal/core/side"
)

// format must rise with any change to the SQL that is released, or a migration under way keeps its old functions.
const format = "Tidemark state, format 10"

// earlierFormats lack some tables and columns, and have other functions and views.
var earlierFormats = []string{
	"Tidemark state, format 1", "Tidemark state, format 2", "Tidemark state, format 3", "Tidemark state, format 4", "Tidemark state, format 5", "Tidemark state, format 6",
	"Tidemark state, format 7", "Tidemark state, format 8", "Tidemark state, format 9",
}

// storedFormat is that of a row of pg_namespace, named n. A restore may have left the comment out. Formats
// before 7 then have nothing to tell them apart, and need nothing, since one script upgrades them all.
const storedFormat = `coalesce(obj_description(n.oid, 'pg_namespace'),
	(SELECT split_part(prosrc, '''', 2) FROM pg_proc WHERE (proname, pronamespace) = ('state_format', n.oid)),
	(SELECT 'Tidemark state, format 1' FROM pg_class WHERE (relname, relnamespace) = ('cursors_pkey', n.oid)), '')`

// takeInstallLock is held from before a migration is confirmed until its state has been committed.
const takeInstallLock = "SELECT pg_advisory_xact_lock(x'746964656d6b0000'::bigint)"

var (
	//go:embed sql/members.sql
	membersQuery string
	//go:embed sql/fenced_grants.sql
	fencedGrantsTail string
	//go:embed sql/shared_readers.sql
	sharedReadersQuery string
	//go:embed sql/tables.sql
	tablesScript string
	//go:embed sql/access.sql
	accessScript string
	//go:embed sql/grants.sql
	grantsScript string
	//go:embed sql/loans.sql
	loansScript string
	//go:embed sql/grants_upgrade.sql
	grantsUpgradeScript string
	//go:embed sql/clients.sql
	clientsScript string
	//go:embed sql/guards.sql
	guardsScript string
	//go:embed sql/sequences.sql
	sequencesScript string
	//go:embed sql/fence.sql
	fenceScript string
	//go:embed sql/lifecycle.sql
	lifecycleScript string
	//go:embed sql/restored.sql
	restoredScript string
	//go:embed sql/rules.sql
	rulesScript string
	//go:embed sql/keeper.sql
	keeperScript string
	//go:embed sql/history.sql
	historyScript string
	//go:embed sql/spool.sql
	spoolScript string
	//go:embed sql/dumps.sql
	dumpsScript string
)

var fencedGrantsQuery = "WITH shared_readers AS (" + sharedReadersQuery + ")" + fencedGrantsTail

// defineScript fills the schema, or brings it up from an earlier format.
func defineScript() string {
	return `
		SET LOCAL search_path = pg_catalog;
		COMMENT ON SCHEMA _tidemark IS '` + format + `';
		CREATE OR REPLACE FUNCTION _tidemark.state_format() RETURNS text LANGUAGE sql AS $$SELECT '` + format + `'$$;
		CREATE OR REPLACE FUNCTION _tidemark.members_of(oid[]) RETURNS TABLE (root oid, member oid)
		LANGUAGE sql STABLE AS $$` + membersQuery + `$$;
		CREATE OR REPLACE FUNCTION _tidemark.exposed(oid[], boolean) RETURNS TABLE (root oid, routine oid)
		LANGUAGE sql STABLE AS $$` + confine.ExposedQuery + `$$;
		DROP FUNCTION IF EXISTS _tidemark.has_deputy();
		CREATE OR REPLACE FUNCTION _tidemark.has_deputy(name) RETURNS boolean LANGUAGE sql STABLE AS $$SELECT ` + hasDeputy + `$$;
		DROP FUNCTION IF EXISTS _tidemark.app_grants, _tidemark.close_grants, _tidemark.present_timeline, _tidemark.fenced_grants;
		CREATE OR REPLACE FUNCTION _tidemark.shared_readers(text[]) RETURNS TABLE (reader oid, sharer oid)
		LANGUAGE sql STABLE AS $$` + strings.ReplaceAll(sharedReadersQuery, "$2", "$1") + `$$;
		CREATE OR REPLACE FUNCTION _tidemark.fenced_grants(oid[], text[])
		RETURNS TABLE (object oid, attnum int2, grantee oid, grantable boolean, privileges text[], passed_on_by oid, owner oid)
		LANGUAGE sql STABLE AS $$` + fencedGrantsQuery + `$$;` +
		tablesScript + clientsScript + accessScript + grantsScript + loansScript + gatesScript + grantsUpgradeScript + guardsScript + runsScript + sequencesScript + fenceScript +
		lifecycleScript + restoredScript + rulesScript + keeperScript + lateRulesScript + historyScript + spoolScript + dumpsScript
}

// Installed reports whether any migration has its state in the database.
func (s State) Installed(ctx context.Context) (bool, error) {
	stored, err := s.format(ctx)
	return stored != "", err
}

func (s State) format(ctx context.Context) (stored string, err error) {
	var installed bool
	err = s.Pool.QueryRow(ctx, `
		SELECT n.oid IS NOT NULL, `+storedFormat+` FROM (SELECT to_regnamespace('_tidemark')::oid) AS n (oid)`,
	).Scan(&installed, &stored)
	if installed && stored != format && !slices.Contains(earlierFormats, stored) {
		return "", fmt.Errorf("the schema %s holds %q, and this version knows only up to %q", Schema, stored, format)
	}
	return stored, err
}

// Upgrade refuses a format that it does not know, and brings this migration's state up from an earlier one.
func (s State) Upgrade(ctx context.Context) error {
	stored, err := s.format(ctx)
	if !slices.Contains(earlierFormats, stored) || s.Migration == "" {
		return err
	}
	return s.withInstallLock(ctx, func(tx pgx.Tx) error {
		var due bool
		err := tx.QueryRow(ctx, `
			SELECT id = $1 AND `+storedFormat+` = $2 FROM _tidemark.migration, pg_namespace n WHERE nspname = '_tidemark'`,
			s.Migration, stored).Scan(&due)
		if due {
			err = s.redefine(ctx, tx, Schema, defineScript()+"SELECT _tidemark.install_guards()")
		}
		return err
	})
}

// redefine runs a script that alters a schema's tables, unless a dump holds them. The gateways would wait behind
// it for as long, so it first tries a table that they do not read.
func (s State) redefine(ctx context.Context, tx pgx.Tx, schema, script string) error {
	_, err := tx.Exec(ctx, "SET LOCAL lock_timeout = '200ms'; LOCK "+schema+".grants; SET LOCAL lock_timeout TO DEFAULT")
	if Code(err) == LockNotAvailable {
		holders, _ := collect[string](ctx, s, `
			SELECT DISTINCT format('%s (%s)', pid, application_name) FROM pg_locks JOIN pg_stat_activity USING (pid)
			WHERE relation = $1::text::regclass AND granted AND datname = current_database()`, schema+".grants")
		return fmt.Errorf("the schema %s cannot be upgraded while the sessions %v hold its tables, as a dump does; the gateways serve meanwhile, and the rest goes on once those have ended", schema, holders)
	} else if err == nil {
		// A gateway's transaction reads these in this order.
		_, err = tx.Exec(ctx, "LOCK "+schema+".tables, "+schema+".migration;"+script)
	}
	return err
}

func (s State) withInstallLock(ctx context.Context, work func(pgx.Tx) error) error {
	return pgx.BeginFunc(ctx, s.Pool, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, takeInstallLock); err != nil {
			return err
		}
		return work(tx)
	})
}

// Install records the migration, with its first fence, unless it is recorded or Config.Confirm says that it has ended.
func (s State) Install(ctx context.Context, config side.Config) error {
	if err := s.setAsideFinished(ctx); err != nil {
		return err
	}
	installed, err := s.Installed(ctx)
	if err == nil && !installed {
		err = s.withInstallLock(ctx, func(tx pgx.Tx) error { return s.install(ctx, tx, config) })
	}
	// Another process may have made the schema first.
	if code := Code(err); err != nil && code != UniqueViolation && code != DuplicateSchema {
		return err
	}
	return s.Vacant(ctx)
}

func (s State) install(ctx context.Context, tx pgx.Tx, config side.Config) error {
	if _, err := tx.Exec(ctx, "CREATE SCHEMA _tidemark;"+defineScript()); err != nil {
		return err
	}
	var taken, finished bool
	// Where only the schema was dropped, the slot shows whose the publication is, and reads through it what the tables have taken since.
	if err := tx.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = $1)
		       AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database() AND split_part(slot_name, '_', 2) = $3),
		       EXISTS (SELECT FROM pg_namespace WHERE nspname = $2)`,
		Publication, s.asideName(), s.Migration).Scan(&taken, &finished); err != nil {
		return err
	} else if finished {
		return errLeft
	} else if taken {
		return fmt.Errorf("a publication named %s exists, and no migration made it; drop it, or give it another name", Publication)
	}
	_, err := tx.Exec(ctx, "INSERT INTO _tidemark.migration (id, app_users, readers, attempt, step) VALUES ($1, $2, coalesce($3::text[], '{}'), 0, $4)",
		s.Migration, config.AppUsers, config.Readers, int(side.Live))
	if err == nil {
		_, err = tx.Exec(ctx, "SELECT _tidemark.install_guards()")
	}
	var step side.FenceStep
	if err == nil {
		step, err = config.FirstStep(ctx)
	}
	if err == nil && step != side.Live {
		_, err = tx.Exec(ctx, "SELECT _tidemark.enforce(json_populate_record(m, json_build_object('step', $1::int)), false) FROM _tidemark.migration m", int(step))
	}
	if err == nil && config.Confirm != nil {
		err = config.Confirm(ctx)
	}
	return err
}

var errLeft = errors.New("the database has left this migration")

// OccupiedError says that the database holds the state of another migration.
type OccupiedError struct {
	Migration string
	// Finished says that only its fence is left, so that other tables can be migrated.
	Finished bool
}

func (e *OccupiedError) Error() string {
	return fmt.Sprintf("the database is in the migration %s", e.Migration)
}

// Vacant fails if the installed state is another migration's, or if this one has ended.
func (s State) Vacant(ctx context.Context) error {
	var occupant OccupiedError
	var ending bool
	err := s.Pool.QueryRow(ctx, `
		SELECT id, step = $1 AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = $2), ending FROM _tidemark.migration`,
		int(side.Retired), Publication).Scan(&occupant.Migration, &occupant.Finished, &ending)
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
