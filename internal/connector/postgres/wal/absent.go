package wal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The server holds a failover slot's reader back while a standby in synchronized_standby_slots is away. That would stop the proof
// and the rollback of a closed side, which holds nothing that the target lacks. So there the reader passes such a standby.

const absenceGap = 2 * time.Second

// passing is how a reader gets past the standbys that are away.
type passing int

const (
	passesNone passing = iota
	// passesSome reads a temporary copy of the slot, so that the other standbys keep theirs. It waits for those itself.
	passesSome
	// passesAll has the slot stop being a failover slot.
	passesAll
)

// awaitedStandbys has a row for each standby that the slot waits for. One is gone if it has been away for longer than a restart takes.
const awaitedStandbys = `
	(SELECT name, active IS TRUE AS active, restart_lsn, active IS NOT TRUE AND (inactive_since > now() - interval '15 s') IS NOT TRUE AS gone
	 FROM regexp_split_to_table(lower(current_setting('synchronized_standby_slots')), '[\s,"]+') AS name
	 LEFT JOIN pg_replication_slots ON slot_name = name WHERE name <> '') AS standbys`

var errAbsenceChanged = errors.New("the slot has to be read in another way, for a standby that is or was away")

func (s Slot) passing(ctx context.Context) (passing, error) {
	var gone, all int
	err := s.Pool.QueryRow(ctx, "SELECT count(*) FILTER (WHERE gone), count(*) FROM _tidemark.migration, "+awaitedStandbys+" WHERE step IN ($1, $2)",
		int(side.Sealed), int(side.Standby)).Scan(&gone, &all)
	switch {
	case state.Code(err) == state.UndefinedTable: // a restore has taken the state
		return passesNone, nil
	case gone == 0:
		return passesNone, err
	case gone < all:
		return passesSome, nil
	}
	return passesAll, nil
}

// heldBack names the standbys that are away, if any are.
func (s Slot) heldBack(ctx context.Context) error {
	var away, rest string
	err := s.Pool.QueryRow(ctx, `
		SELECT coalesce(string_agg(name, ', ') FILTER (WHERE NOT active), ''), coalesce(string_agg(name, ', ') FILTER (WHERE active), '')
		FROM `+awaitedStandbys).Scan(&away, &rest)
	if away != "" {
		return fmt.Errorf("PostgreSQL holds its log back for the standby with the slot %s, which is away (fix: bring it back; or never promote it, "+
			"and run `ALTER SYSTEM SET synchronized_standby_slots = '%s'` and `SELECT pg_reload_conf()`)", away, rest)
	}
	return err
}

// reachedByPresent returns how far the standbys that are not gone have the log.
func (s Slot) reachedByPresent(ctx context.Context) (place pglogrepl.LSN, err error) {
	err = s.Pool.QueryRow(ctx, "SELECT least(pg_current_wal_flush_lsn(), min(coalesce(restart_lsn, '0/0')))::text FROM "+awaitedStandbys+" WHERE NOT gone").Scan(&place)
	return place, err
}

// bypass takes over the slot's own stream, and returns one from a copy of the slot.
func (s Slot) bypass(ctx context.Context, held *stream, after side.Position) (copied *stream, err error) {
	conn, err := connectSender(ctx, s.Pool)
	if err == nil {
		name := fmt.Sprint(s.Name, "_", conn.PID())
		if err = conn.Exec(ctx, fmt.Sprintf("SELECT FROM pg_copy_logical_replication_slot('%s', '%s', true)", s.Name, name)).Close(); err == nil {
			copied, err = replicate(ctx, conn, name, after)
		} else {
			conn.Conn().Close()
		}
	}
	if err != nil {
		held.conn.Close()
		return nil, errors.Join(s.heldBack(ctx), fmt.Errorf("copy the slot: %w", err))
	}
	copied.held = held
	go func() { // It ends when either stream is closed, or another reader takes the slot.
		defer copied.conn.Close()
		for err := error(nil); err == nil; {
			_, err = held.receive('d')
		}
	}()
	return copied, nil
}

// watchAbsence ends the log once it has to pass other standbys, since only a slot that nobody reads can be altered.
func (l *Log) watchAbsence(ctx context.Context) {
	for retry.Sleep(ctx, absenceGap) == nil {
		if now, err := l.source.Slot.passing(ctx); err == nil && now != l.passing {
			l.stop(errAbsenceChanged)
		}
	}
}
