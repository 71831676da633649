package state

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The application queues behind a wait for a table's lock. So each wait is
// short, a fraction of the rest that came before it.
const restsPerWait = 10

var betweenLockWaits = retry.Pace{First: 200 * time.Millisecond, Longest: 1600 * time.Millisecond}

// A try that does not queue waits for glance, the least that the server can. Rounds of those go on while one in glancesPerTable succeeds.
const (
	glance          = time.Millisecond
	glancesPerTable = 16
)

// The locks that stand in the way of making a trigger, and of dropping one. Autovacuum's gives way by itself.
const (
	users   = "l.mode <> 'ShareUpdateExclusiveLock'"
	writers = "l.mode NOT IN ('ShareUpdateExclusiveLock', 'AccessShareLock', 'RowShareLock')"
)

const (
	allGuarded = "SELECT tgrelid FROM pg_trigger WHERE tgfoid = '_tidemark.guard'::regproc UNION SELECT member FROM _tidemark.read_guarded"
	// guardedTables leaves out those that this user cannot alter, whose guards go with the schema.
	guardedTables = "SELECT t FROM (" + allGuarded + ") AS guarded (t) WHERE _tidemark.right_lacked(t) IS NULL"
)

// Enlist publishes tables and puts them under the fence as it stands. It waits
// for a moment when no transaction is writing to each.
func (s State) Enlist(ctx context.Context, tables []uint32) error {
	if err := s.exec(ctx, "SELECT _tidemark.publish($1)", s.Migration); err != nil {
		return err
	}
	if err := s.exec(ctx, "SELECT _tidemark.rebase(), _tidemark.date_losses()"); err != nil {
		return err
	}
	missing, err := collect[uint32](ctx, s, "SELECT _tidemark.unenlisted($1)", tables)
	if err != nil {
		return err
	}
	if err := s.closeAheadOfGuards(ctx, missing); err != nil {
		return err
	}
	if err := s.guardPartitions(ctx, missing); err != nil {
		return err
	}
	if err := s.eachTable(ctx, missing, writers, "SELECT _tidemark.enlist($1, $2::oid, $3)"); err != nil {
		return err
	}
	fence, err := s.Fence(ctx)
	switch {
	case err != nil:
		return err
	case fence.Step == side.Live:
		return s.freeDetached(ctx)
	case len(missing) == 0:
		return unlessBusy(s.Reclose(ctx))
	}
	err = betweenLockWaits.Until(ctx, func() (bool, error) {
		err := s.Reclose(ctx)
		return Code(err) != LockNotAvailable, unlessBusy(err)
	})
	if err != nil {
		return err
	}
	s.joining = missing
	_, err = s.MoveFence(ctx, fence)
	return unlessOvertaken(err)
}

// guardPartitions gives a live side's partitions their guards one by one, so that their table's writes do not wait for them all.
func (s State) guardPartitions(ctx context.Context, tables []uint32) error {
	if len(tables) == 0 {
		return nil
	}
	partitions, err := collect[uint32](ctx, s, `
		SELECT member FROM _tidemark.members_of($3), _tidemark.current($1) WHERE step = $2 AND member <> root
		EXCEPT SELECT member FROM _tidemark.read_guarded`, s.Migration, int(side.Live), tables)
	if err != nil {
		return err
	}
	return s.eachTable(ctx, partitions, writers, "SELECT _tidemark.guard_partition($1, $2::oid, $3)")
}

// PassOverNewPartitions leaves out those of a live side's tables that lack nothing but the guards of some partitions, and
// notes those that may have rows. The guards would wait for their writers, and only a freeze needs them, which adds them itself.
func (s State) PassOverNewPartitions(ctx context.Context, tables []uint32) ([]uint32, error) {
	if _, err := s.Fence(ctx); err != nil { // a restored database may have no state, or an earlier wave's in another format
		return nil, err
	}
	return collect[uint32](ctx, s, `
		WITH passed AS (
			SELECT root::oid FROM _tidemark.tables JOIN _tidemark.present USING (root, publication, name), _tidemark.current($1) AS m
			WHERE m.step = $2 AND root = ANY ($3::oid[]) AND root IN (SELECT root FROM _tidemark.unguarded GROUP BY root HAVING every(member <> root))
		), noted AS (
			INSERT INTO _tidemark.partitions SELECT * FROM _tidemark.members_of(ARRAY(TABLE passed)) WHERE member <> root AND _tidemark.may_have_rows(member)
			EXCEPT SELECT root::oid, member::oid FROM _tidemark.partitions
		)
		SELECT t FROM unnest($3::oid[]) AS t WHERE t NOT IN (TABLE passed)`, s.Migration, int(side.Live), tables)
}

// NotePartitions notes all of a live side's, for when the log that shows their rows is passed over.
func (s State) NotePartitions(ctx context.Context) error {
	return s.exec(ctx, `
		INSERT INTO _tidemark.partitions SELECT root, member FROM _tidemark.members, _tidemark.current($1) AS m
		WHERE m.step = $2 AND member <> root EXCEPT SELECT root::oid, member::oid FROM _tidemark.partitions`, s.Migration, int(side.Live))
}

// Reclose guards a closed side's new partitions, and follows what has changed in its rights, owners and columns' names.
// It ends no session, since the owner may be in the middle of a schema change, and fails with LockNotAvailable beside one.
func (s State) Reclose(ctx context.Context) error {
	return unlessOvertaken(s.exec(ctx, "SELECT _tidemark.reclose($1)", s.Migration))
}

// FinishOpening gives a live side's tables the rights that its opening could not, as far as it now can.
func (s State) FinishOpening(ctx context.Context) error {
	if left, err := collect[bool](ctx, s, "SELECT true FROM _tidemark.grants WHERE NOT lent LIMIT 1"); len(left) == 0 {
		return err
	}
	return unlessBusy(unlessOvertaken(s.exec(ctx, "SELECT _tidemark.finish_opening($1)", s.Migration)))
}

// unlessOvertaken drops the refusal of a move that a later one has made needless.
func unlessOvertaken(err error) error {
	if _, moved := errors.AsType[*side.FencedError](err); moved {
		return nil
	}
	return err
}

// freeDetached takes the trigger off each table that has stopped being a partition. One that is in use waits for the next call.
func (s State) freeDetached(ctx context.Context) error {
	detached, err := collect[uint32](ctx, s, guardedTables+" EXCEPT SELECT member FROM _tidemark.members")
	for i := 0; i < len(detached) && err == nil; i++ {
		err = unlessBusy(s.exec(ctx, "SELECT _tidemark.drop_guard($1::oid, $2) FROM set_config('lock_timeout', $2::int::text, true)",
			detached[i], (betweenLockWaits.First / restsPerWait).Milliseconds()))
	}
	return err
}

// UnpublishKeyless lets the application update tables again that have lost their replica identity.
func (s State) UnpublishKeyless(ctx context.Context) error {
	return unlessBusy(s.exec(ctx, "SELECT _tidemark.unpublish_keyless($1)", s.Migration))
}

func unlessBusy(err error) error {
	if Code(err) == LockNotAvailable {
		return nil
	}
	return err
}

// eachTable runs a statement for each table until it gets the table's lock. Its
// parameters are the migration, the table, and the milliseconds that it may wait.
// After a failure it tries again only once the rivals of that time have ended, so a long transaction costs the application one wait.
func (s State) eachTable(ctx context.Context, tables []uint32, rivals, sql string) error {
	tables, err := s.eachFreeTable(ctx, tables, sql)
	if err != nil {
		return err
	}
	for _, table := range tables {
		var failed time.Time
		err := betweenLockWaits.Until(ctx, func() (bool, error) {
			rest := betweenLockWaits.First
			if !failed.IsZero() {
				rest = min(time.Since(failed), betweenLockWaits.Longest)
				if err := s.outlast(ctx, []uint32{table}, rivals); err != nil {
					return true, err
				}
			}
			err := s.tryTable(ctx, sql, table, rest/restsPerWait)
			if Code(err) != LockNotAvailable {
				return true, err
			}
			failed = time.Now()
			return false, nil
		})
		if err != nil && !failed.IsZero() && ctx.Err() != nil {
			return fmt.Errorf("an open transaction is using the table with oid %d: %w", table, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// eachFreeTable goes round the tables for those that nobody is using just then, and returns the rest.
// The application hardly queues behind such a try, so a failure needs no rest after it. Nor does it wait for the disk or
// a standby while a table is locked: one commit at the end makes all durable, on the connection that a crash would have broken.
func (s State) eachFreeTable(ctx context.Context, tables []uint32, sql string) ([]uint32, error) {
	if s.ousts || len(tables) < 2 {
		return tables, nil
	}
	conn, err := s.Pool.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Release()
	for pays := true; pays && len(tables) > 1; {
		var busy []uint32
		for _, table := range tables {
			var try pgx.Batch
			try.Queue("SELECT set_config('synchronous_commit', 'off', true), set_config('lock_timeout', $1::int::text, true)", glance.Milliseconds())
			try.Queue(s.own(sql), s.Migration, table, glance.Milliseconds())
			if err := conn.SendBatch(ctx, &try).Close(); Code(err) == LockNotAvailable {
				busy = append(busy, table)
			} else if err != nil {
				return nil, Translate(err)
			}
		}
		pays, tables = (len(tables)-len(busy))*glancesPerTable >= len(tables), busy
	}
	_, err = conn.Exec(ctx, s.own("SELECT FROM _tidemark.migration FOR UPDATE"))
	return tables, Translate(err)
}

// Ousting returns a State for tables that a restore has opened.
func (s State) Ousting() State {
	s.ousts = true
	return s
}

// closeAheadOfGuards keeps a lock on one of a closed side's tables from leaving it and the others open.
func (s State) closeAheadOfGuards(ctx context.Context, tables []uint32) error {
	if len(tables) == 0 {
		return nil
	}
	closed, err := collect[bool](ctx, s, "SELECT true WHERE _tidemark.close_ahead_of_guards($1, $2)", s.Migration, tables)
	if len(closed) == 0 || !s.ousts {
		return err
	}
	return s.exec(ctx, oustWriters, tables)
}

// tryTable is one try of eachTable. Writers are ousted while the statement waits, so that no new one gets in ahead of it.
func (s State) tryTable(ctx context.Context, sql string, table uint32, wait time.Duration) error {
	if !s.ousts {
		return s.exec(ctx, sql, s.Migration, table, wait.Milliseconds())
	}
	done := make(chan error, 1)
	go func() { done <- s.exec(ctx, sql, s.Migration, table, betweenLockWaits.Longest.Milliseconds()) }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(betweenLockWaits.First):
			_ = s.exec(ctx, oustWriters, []uint32{table}) // If this fails, so does the statement.
		}
	}
}

var oustWriters = `
	SELECT pg_terminate_backend(pid) FROM pg_locks l JOIN pg_stat_activity USING (pid) JOIN pg_roles r ON r.oid = usesysid
	WHERE l.relation IN (SELECT member FROM (` + membersQuery + `) AS m) AND l.granted AND datname = current_database() AND l.mode NOT IN ('AccessShareLock', 'RowShareLock')
	  AND NOT rolsuper AND rolname <> session_user AND (pg_has_role(r.oid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))`

// NotePartition records that a partition has held rows of a table, which a commit wrote. If it was lost before that commit, it has returned.
func (s State) NotePartition(ctx context.Context, table, partition uint32, commit uint64) error {
	return s.exec(ctx, `
		WITH returned AS (
			UPDATE _tidemark.partitions SET returns = returns + 1, lost_by = NULL
			WHERE root = $1::oid::regclass AND member = $2::oid::regclass AND lost_by <= '0/0'::pg_lsn + $3::numeric
		)
		INSERT INTO _tidemark.partitions SELECT $1::oid, $2::oid EXCEPT SELECT root::oid, member::oid FROM _tidemark.partitions WHERE member = $2::oid::regclass`, table, partition, commit)
}

// forgetName removes the setting in which a migration of the first format left its id.
const forgetName = `DO $$BEGIN
	IF EXISTS (SELECT FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, pg_catalog.unnest(setconfig) AS setting
	           WHERE datname = current_database() AND setrole = quote_ident(current_user)::regrole AND setting ^@ 'application_name=tidemark, after ') THEN
		EXECUTE format('ALTER ROLE CURRENT_USER IN DATABASE %I RESET application_name', current_database());
	END IF; END$$`

// Retire ends the migration, calls release, and removes the state. A side that
// is not live keeps its fence. It may be called again after any error.
func (s State) Retire(ctx context.Context, live bool, release func() error) error {
	// An Install under way either commits before this lock is had, or confirms too late.
	if err := s.exec(ctx, takeInstallLock); err != nil {
		return err
	}
	var last side.Fence
	err := s.Pool.QueryRow(ctx, "SELECT attempt, step FROM _tidemark.retire($1, $2)", s.Migration, live).Scan(&last.Attempt, &last.Step)
	if errors.Is(err, pgx.ErrNoRows) || errors.Is(Translate(err), side.ErrNotPrepared) {
		return release()
	} else if err != nil {
		return err
	}
	if err := errors.Join(release(), s.Ungate(ctx, func() bool { return true })); err != nil {
		return err
	}
	if last.Step == side.Retired {
		if err := s.closeForGood(ctx, last); err != nil {
			return err
		}
	}
	if err := s.exec(ctx, "SELECT _tidemark.uninstall($1)", s.Migration); err != nil {
		return err
	}
	if err := s.exec(ctx, forgetName); err != nil || last.Step == side.Retired {
		return err
	}
	return s.remove(ctx)
}

// Retiring reports whether a Retire has yet to drop a live side's state, or a closed side's publication.
func (s State) Retiring(ctx context.Context) (retiring bool, err error) {
	if installed, err := s.Installed(ctx); err != nil || !installed {
		return false, err
	}
	err = s.Pool.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM _tidemark.migration WHERE id = $1 AND ending AND (step = $2 OR EXISTS (
			SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = $3 AND prrelid = '_tidemark.cursors'::regclass)))`,
		s.Migration, int(side.Live), Publication).Scan(&retiring)
	return retiring, err
}

func (s State) closeForGood(ctx context.Context, last side.Fence) error {
	if err := s.evict(ctx, last, grace); err != nil {
		return err
	}
	open, err := collect[uint32](ctx, s, "SELECT member FROM _tidemark.members EXCEPT SELECT member::oid FROM _tidemark.row_security")
	if err != nil {
		return err
	}
	return s.eachTable(ctx, open, users, "SELECT _tidemark.close_for_good($2::oid, $3) FROM _tidemark.migration WHERE id = $1")
}

// remove drops the triggers one by one, since dropping the schema would hold all their locks at once.
func (s State) remove(ctx context.Context) error {
	guarded, err := collect[uint32](ctx, s, guardedTables)
	if err != nil {
		return err
	}
	err = s.eachTable(ctx, guarded, users, "SELECT _tidemark.drop_guard($2::oid, $3) FROM _tidemark.migration WHERE id = $1")
	if err != nil {
		return err
	}
	return s.exec(ctx, fmt.Sprintf(dropSchema, s.Migration))
}

// dropSchema is one statement, so that a caller that is paused holds no lock. A migration's id is letters and digits.
const dropSchema = `DO $$BEGIN
	DELETE FROM _tidemark.migration WHERE id = '%s';
	IF FOUND THEN DROP SCHEMA _tidemark CASCADE; END IF; END$$`

func collect[T any](ctx context.Context, s State, sql string, args ...any) ([]T, error) {
	rows, _ := s.Pool.Query(ctx, s.own(sql), args...)
	all, err := pgx.CollectRows(rows, pgx.RowTo[T])
	return all, Translate(err)
}
