package postgres

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/postgres/standby"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A standby may have a slot of the migration's name. It is either a copy that the server keeps in step, for a failover, or is left
// from when that server was the primary. Such a slot holds its log for good, and stops the vacuum of the new primary's catalogs.

// standbyPatience is how long the standbys have to answer.
const standbyPatience = 5 * time.Second

// keepSlotInUse moves a slot to where it is, so that idle_replication_slot_timeout does not take it during a pause or a halt.
const keepSlotInUse = `
	SELECT pg_replication_slot_advance(slot_name, confirmed_flush_lsn) FROM pg_catalog.pg_replication_slots
	WHERE slot_name = $1 AND NOT active AND current_setting('idle_replication_slot_timeout', true) <> '0'`

// TendLog implements side.Keeper.
func (s *Side) TendLog(ctx context.Context) (outlook side.LogOutlook, err error) {
	var timeline int64
	err = s.pools.control.QueryRow(ctx, `
		SELECT greatest(setting::int8, 0) << 20, concat('x', left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8
		FROM pg_catalog.pg_settings WHERE name = 'max_slot_wal_keep_size'`).Scan(&outlook.MaxBytes, &timeline)
	if err != nil {
		return outlook, err
	}
	_, _ = s.pools.control.Exec(ctx, keepSlotInUse, s.slot.Name) // It fails for a slot that is lost, or that a reader has just taken.
	var promotion pglogrepl.LSN
	// A promotion may skip timelines. After a failure no slot is dropped this time.
	for former := timeline - 1; former > 0 && promotion == 0 && err == nil; former-- {
		promotion, err = s.slot.Left(ctx, former)
	}
	copies, err := s.dropLeftSlots(ctx, promotion)
	for _, c := range copies {
		switch {
		case errors.Is(c.err, pgconn.ErrPrimaryConnection):
		case c.err != nil && timeline > 1:
			outlook.Leftovers = append(outlook.Leftovers, fmt.Sprintf(
				"%s cannot be reached. If it has been the primary during the migration, run this there: SELECT pg_drop_replication_slot('%s')", c.address, s.slot.Name))
		case c.err == nil && c.lack != "":
			outlook.Warnings = append(outlook.Warnings, fmt.Sprintf("after a promotion of %s everything would be copied again, because %s", c.address, c.lack))
		}
	}
	outlook.Warnings = append(outlook.Warnings, s.rightsWarnings(ctx)...)
	return outlook, err
}

// slotCopy is how the slot stands on one standby.
type slotCopy struct {
	address string
	// lack says why the slot would not outlive its promotion.
	lack string
	err  error
}

// dropLeftSlots drops the slot on each standby where it has not come past a place in the log. One that has come past the last
// promotion is a copy that a tool such as Patroni keeps in step.
func (s *Side) dropLeftSlots(ctx context.Context, upTo pglogrepl.LSN) ([]slotCopy, error) {
	ctx, cancel := context.WithTimeout(ctx, standbyPatience)
	defer cancel()
	servers, err := s.pools.standbys.All(ctx)
	copies := make([]slotCopy, len(servers))
	fanout.All(len(servers), fanout.NoLimit, func(i int) error {
		copies[i] = s.dropLeftSlot(ctx, servers[i], upTo)
		return nil
	})
	return copies, err
}

func (s *Side) dropLeftSlot(ctx context.Context, server *standby.Server, upTo pglogrepl.LSN) slotCopy {
	c := slotCopy{address: server.Address}
	_, c.err = server.Pool.Exec(ctx, `
		SELECT pg_drop_replication_slot(slot_name) FROM pg_catalog.pg_replication_slots s
		WHERE slot_name = $1 AND pg_is_in_recovery() AND pg_catalog.to_jsonb(s) ->> 'synced' IS DISTINCT FROM 'true' AND confirmed_flush_lsn <= $2::text::pg_lsn`, s.slot.Name, upTo.String())
	if c.err != nil {
		return c
	}
	c.err = server.Pool.QueryRow(ctx, `
		SELECT CASE WHEN slot_name IS NULL THEN 'it has no copy of the replication slot; see Failover in docs/postgres.md'
		            WHEN temporary THEN 'its copy of the replication slot is still temporary, until the primary''s has moved on'
		            WHEN pg_catalog.to_jsonb(s) ->> 'invalidation_reason' <> '' THEN 'its copy of the replication slot is invalid' ELSE '' END
		FROM (SELECT) AS one LEFT JOIN pg_catalog.pg_replication_slots s ON slot_name = $1`, s.slot.Name).Scan(&c.lack)
	return c
}

// dropSlot drops the slot on the primary, and on the standbys that answer. TendLog names those that do not.
func (s *Side) dropSlot(ctx context.Context) error {
	if err := s.slot.Drop(ctx); err != nil {
		return err
	}
	_, _ = s.dropLeftSlots(ctx, math.MaxUint64)
	return nil
}
