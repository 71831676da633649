package read

import (
	"context"
	"math"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/postgres/standby"
)

// A standby may have a slot of the migration's name. It is either a copy that the server keeps in step, for a failover, or is left
// from when that server was the primary. Such a slot holds its log for good, and stops the vacuum of the new primary's catalogs.

// standbyPatience is how long the standbys have to answer.
const standbyPatience = 5 * time.Second

// KeepSlotInUse moves a slot to where it is, so that idle_replication_slot_timeout does not take it during a pause or a halt.
const KeepSlotInUse = `
	SELECT pg_replication_slot_advance(slot_name, confirmed_flush_lsn) FROM pg_catalog.pg_replication_slots
	WHERE slot_name = $1 AND NOT active AND current_setting('idle_replication_slot_timeout', true) <> '0'`

// SlotCopy is how the slot stands on one standby.
type SlotCopy struct {
	Address string
	// Lack says why the slot would not outlive its promotion.
	Lack string
	Err  error
}

// DropLeftSlots drops the slot on each standby where it has not come past a place in the log. One that has come past the last
// promotion is a copy that a tool such as Patroni keeps in step.
func (s *Reader) DropLeftSlots(ctx context.Context, upTo pglogrepl.LSN) ([]SlotCopy, error) {
	ctx, cancel := context.WithTimeout(ctx, standbyPatience)
	defer cancel()
	servers, err := s.Pools.Standbys.All(ctx)
	copies := make([]SlotCopy, len(servers))
	fanout.All(len(servers), fanout.NoLimit, func(i int) error {
		copies[i] = s.dropLeftSlot(ctx, servers[i], upTo)
		return nil
	})
	return copies, err
}

func (s *Reader) dropLeftSlot(ctx context.Context, server *standby.Server, upTo pglogrepl.LSN) SlotCopy {
	c := SlotCopy{Address: server.Address}
	_, c.Err = server.Pool.Exec(ctx, `
		SELECT pg_drop_replication_slot(slot_name) FROM pg_catalog.pg_replication_slots s
		WHERE slot_name = $1 AND pg_is_in_recovery() AND pg_catalog.to_jsonb(s) ->> 'synced' IS DISTINCT FROM 'true' AND confirmed_flush_lsn <= $2::text::pg_lsn`, s.Slot.Name, upTo.String())
	if c.Err != nil {
		return c
	}
	c.Err = server.Pool.QueryRow(ctx, `
		SELECT CASE WHEN slot_name IS NULL THEN 'it has no copy of the replication slot; see Failover in docs/postgres.md'
		            WHEN temporary THEN 'its copy of the replication slot is still temporary, until the primary''s has moved on'
		            WHEN pg_catalog.to_jsonb(s) ->> 'invalidation_reason' <> '' THEN 'its copy of the replication slot is invalid' ELSE '' END
		FROM (SELECT) AS one LEFT JOIN pg_catalog.pg_replication_slots s ON slot_name = $1`, s.Slot.Name).Scan(&c.Lack)
	return c
}

// DropSlot drops the slot on the primary, and on the standbys that answer. TendLog names those that do not.
func (s *Reader) DropSlot(ctx context.Context) error {
	if err := s.Slot.Drop(ctx); err != nil {
		return err
	}
	_, _ = s.DropLeftSlots(ctx, math.MaxUint64)
	return nil
}
