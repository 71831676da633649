package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/connector/postgres/read"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A cutover refuses this setup, which may also come later, or have been cut over by a release that did not.
const cutOffReadersQuery = `
	SELECT format('the reader %s cannot read the closed tables, because the fenced user %s has its rights', reader::regrole, sharer::regrole),
	       'take that role from that user', true FROM shared_readers ORDER BY 1`

// rightsWarnings describes whom the gateway or a closed side refuses against the file, or may let in. A side that cannot say has its failure reported elsewhere.
func (s *Side) rightsWarnings(ctx context.Context) (warnings []string) {
	queries := []string{roleChecks}
	var keepers []side.Problem
	if fence, err := s.State.Fence(ctx); err == nil && fence.Step == side.Standby {
		keepers, _ = s.State.CheckClosedKeepers(ctx)
		if len(s.Config.Readers) > 0 {
			queries = append(queries, cutOffReadersQuery)
		}
	}
	problems, _ := s.Problems(ctx, nil, queries...)
	for _, p := range append(problems, keepers...) {
		warnings = append(warnings, problemError(p).Error())
	}
	return warnings
}

// TendLog implements side.Keeper.
func (s *Side) TendLog(ctx context.Context) (outlook side.LogOutlook, err error) {
	var timeline int64
	err = s.Pools.Control.QueryRow(ctx, `
		SELECT greatest(setting::int8, 0) << 20, concat('x', left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8
		FROM pg_catalog.pg_settings WHERE name = 'max_slot_wal_keep_size'`).Scan(&outlook.MaxBytes, &timeline)
	if err != nil {
		return outlook, err
	}
	_, _ = s.Pools.Control.Exec(ctx, read.KeepSlotInUse, s.Slot.Name) // It fails for a slot that is lost, or that a reader has just taken.
	var promotion pglogrepl.LSN
	// A promotion may skip timelines. After a failure no slot is dropped this time.
	for former := timeline - 1; former > 0 && promotion == 0 && err == nil; former-- {
		promotion, err = s.Slot.Left(ctx, former)
	}
	copies, err := s.DropLeftSlots(ctx, promotion)
	for _, c := range copies {
		switch {
		case errors.Is(c.Err, pgconn.ErrPrimaryConnection):
		case c.Err != nil && timeline > 1:
			outlook.Leftovers = append(outlook.Leftovers, fmt.Sprintf(
				"%s cannot be reached. If it has been the primary during the migration, run this there: SELECT pg_drop_replication_slot('%s')", c.Address, s.Slot.Name))
		case c.Err == nil && c.Lack != "":
			outlook.Warnings = append(outlook.Warnings, fmt.Sprintf("after a promotion of %s everything would be copied again, because %s", c.Address, c.Lack))
		}
	}
	outlook.Warnings = append(outlook.Warnings, s.rightsWarnings(ctx)...)
	return outlook, err
}
