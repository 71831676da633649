package wal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

const slotPollGap = 50 * time.Millisecond

// Slot is a migration's replication slot.
type Slot struct {
	Pool *pgxpool.Pool
	Name string
}

// Before returns the position after every commit whose record starts before lsn.
func Before(lsn pglogrepl.LSN) side.Position { return side.EndOf(uint64(lsn) - 1) }

// resumeAt returns the first place where a commit with a change after p can start.
func resumeAt(p side.Position) pglogrepl.LSN {
	if p == side.EndOf(p.Commit) {
		return pglogrepl.LSN(p.Commit + 1)
	}
	return pglogrepl.LSN(p.Commit)
}

// Head returns a position between the commits so far and all later ones, up to
// which the log is on disk. A reader gets only what is on disk, and the server
// may leave the log's tail unwritten for many seconds. So if there is such a
// tail, Head commits an empty message after it.
// Aurora's pg_logical_emit_message may return another position than the log's, so its result is not used.
func Head(ctx context.Context, pool *pgxpool.Pool) (side.Position, error) {
	end, _, err := logEnd(ctx, pool)
	return Before(end), err
}

// logEnd is Head, and also tells whether the server wantsFailover.
func logEnd(ctx context.Context, pool *pgxpool.Pool) (end pglogrepl.LSN, failsOver bool, err error) {
	err = pool.QueryRow(ctx, `
		SELECT head::text, `+wantsFailover+`, CASE WHEN head > pg_current_wal_flush_lsn() THEN pg_logical_emit_message(true, 'tidemark head', '') END
		FROM pg_current_wal_insert_lsn() AS head, set_config('synchronous_commit', 'local', true)`).Scan(&end, &failsOver, nil)
	return end, failsOver, err
}

type slotStatus struct {
	confirmed, head pglogrepl.LSN
	// failover is what the slot's setting should be, and misconfigured says that it is not.
	failover, misconfigured bool
	passing                 passing
	// started is when the server did.
	started time.Time
}

// wantsFailover holds when the server keeps readers from running ahead of its
// standbys. Otherwise a promotion could undo commits that were already replayed,
// and a slot that survived it would hide that.
const wantsFailover = "coalesce(current_setting('synchronized_standby_slots', true), '') <> ''"

// status fails with ErrHistoryLost if the slot is absent or invalid.
func (s Slot) status(ctx context.Context) (status slotStatus, err error) {
	var invalid string
	var failsOver bool
	err = s.Pool.QueryRow(ctx, `
		SELECT coalesce(confirmed_flush_lsn, 'FFFFFFFF/0')::text, pg_current_wal_insert_lsn()::text, pg_postmaster_start_time(), `+wantsFailover+`,
		       (to_jsonb(s) ->> 'failover')::boolean IS TRUE,
		       coalesce(to_jsonb(s) ->> 'invalidation_reason', CASE wal_status WHEN 'lost' THEN 'wal_removed' ELSE '' END)
		FROM pg_replication_slots s WHERE slot_name = $1`, s.Name).Scan(&status.confirmed, &status.head, &status.started, &status.failover, &failsOver, &invalid)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return status, fmt.Errorf("the replication slot %s does not exist: %w", s.Name, side.ErrHistoryLost)
	case invalid != "":
		return status, fmt.Errorf("the server has invalidated the replication slot %s (%s): %w", s.Name, invalid, side.ErrHistoryLost)
	case status.failover:
		status.passing, err = s.passing(ctx)
		status.failover = status.passing != passesAll
	}
	status.misconfigured = failsOver != status.failover
	return status, err
}

// Usable fails with ErrHistoryLost if the slot cannot be read, and otherwise if its reader has to wait for a standby that is away.
func (s Slot) Usable(ctx context.Context) error {
	status, err := s.status(ctx)
	if err != nil || !status.failover || status.passing == passesSome {
		return err
	}
	return s.heldBack(ctx)
}

// reaches fails unless the slot can give all that follows after.
func (s Slot) reaches(ctx context.Context, after side.Position) (slotStatus, error) {
	status, err := s.status(ctx)
	switch {
	case err != nil:
	case after.Commit >= uint64(status.head):
		err = fmt.Errorf("the log ends at %v: %w", Before(status.head), side.ErrAhead)
	case status.confirmed > resumeAt(after):
		err = fmt.Errorf("the replication slot %s was moved or made again, and starts after %v: %w",
			s.Name, Before(status.confirmed), side.ErrHistoryLost)
	}
	return status, err
}

// Ensure makes the slot unless a usable one exists. The server first waits for
// every transaction that has written and is still open.
func (s Slot) Ensure(ctx context.Context) error {
	return state.Poll(ctx, slotPollGap, func() (bool, error) {
		status, err := s.status(ctx)
		if !errors.Is(err, side.ErrHistoryLost) {
			return status.confirmed <= status.head, err // another caller may still be making it
		}
		_, err = s.Pool.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1 AND wal_status = 'lost'", s.Name)
		if err == nil {
			_, err = s.Pool.Exec(ctx, "SELECT FROM pg_create_logical_replication_slot($1, 'pgoutput')", s.Name)
		}
		if state.Code(err) == state.DuplicateObject {
			return false, nil
		}
		return err == nil, err
	})
}

// contested reports that another session holds the slot, or has ended ours to get it.
func contested(err error) bool {
	code := state.Code(err)
	return code == state.ObjectInUse || code == state.AdminShutdown
}

// advance confirms the log up to a place, once the slot's last stream has ended.
func (s Slot) advance(ctx context.Context, to pglogrepl.LSN) error {
	return state.Poll(ctx, slotPollGap, func() (bool, error) {
		err := s.evictReader(ctx)
		if err == nil {
			err = s.skipTo(ctx, to)
		}
		if contested(err) {
			return false, nil
		}
		return true, err
	})
}

// skipTo confirms the log up to a place, unless the slot is being read. The server walks the log and decodes no row.
func (s Slot) skipTo(ctx context.Context, to pglogrepl.LSN) error {
	_, err := s.Pool.Exec(ctx, `
		SELECT pg_replication_slot_advance(slot_name, greatest(confirmed_flush_lsn, $2::text::pg_lsn)) FROM pg_replication_slots WHERE slot_name = $1`,
		s.Name, to.String())
	return err
}

// Drop removes the slot and its temporary copies, whoever is using them.
func (s Slot) Drop(ctx context.Context) error {
	return state.Poll(ctx, slotPollGap, func() (bool, error) {
		users, err := s.Pool.Exec(ctx, `
			SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = $1 OR slot_name ^@ ($1 || '_')`, s.Name)
		if err == nil && users.RowsAffected() == 0 {
			return true, nil
		}
		if err == nil {
			_, err = s.Pool.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1", s.Name)
		}
		if contested(err) || state.Code(err) == state.UndefinedObject {
			err = nil
		}
		return false, err
	})
}

func (s Slot) evictReader(ctx context.Context) error {
	_, err := s.Pool.Exec(ctx, "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = $1", s.Name)
	return err
}

// RetainedBytes is how much log the slot keeps.
func (s Slot) RetainedBytes(ctx context.Context) (retained int64, err error) {
	err = s.Pool.QueryRow(ctx, `
		SELECT coalesce(max(pg_current_wal_insert_lsn() - restart_lsn), 0)::bigint
		FROM pg_replication_slots WHERE slot_name = $1`, s.Name).Scan(&retained)
	return retained, err
}
