package wal

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The server holds a failover slot's reader back while a standby in synchronized_standby_slots is away. That would stop the proof
// and the rollback of a closed side, which holds nothing that the target lacks. So there the slot stops being one until the standby is back.

const absenceGap = 2 * time.Second

var errFailoverChanged = errors.New("the slot's failover setting has to change, for a standby that is or was away")

// passesStandby reports whether the side is closed, and every such standby has been away for longer than a restart takes.
// One that is still there would lose its copy of the slot.
func (s Slot) passesStandby(ctx context.Context) (passes bool, err error) {
	err = s.Pool.QueryRow(ctx, `
		SELECT EXISTS (
			SELECT FROM _tidemark.migration, regexp_split_to_table(lower(current_setting('synchronized_standby_slots')), '[\s,"]+') AS name
			LEFT JOIN pg_replication_slots ON slot_name = name
			WHERE step IN ($1, $2) AND name <> '' HAVING every(active IS NOT TRUE AND (inactive_since > now() - interval '15 s') IS NOT TRUE))`,
		int(side.Sealed), int(side.Standby)).Scan(&passes)
	if state.Code(err) == state.UndefinedTable { // a restore has taken the state
		return false, nil
	}
	return passes, err
}

// watchAbsence ends the log once passesStandby changes, since only a slot that nobody reads can be altered.
func (l *Log) watchAbsence(ctx context.Context, passed bool) {
	for retry.Sleep(ctx, absenceGap) == nil {
		if passes, err := l.source.Slot.passesStandby(ctx); err == nil && passes != passed {
			l.stop(errFailoverChanged)
		}
	}
}
