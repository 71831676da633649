package state

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// grace is how long transactions under way get to finish before they are ended.
	grace = 100 * time.Millisecond
	// refusalGrace lets a statement that the fence is refusing get its error, and keep its connection.
	refusalGrace = 10 * time.Millisecond
	// unendablePatience is how long a move waits for a transaction that it cannot end.
	unendablePatience  = time.Second
	longestStandbyWait = 5 * time.Second
	pollGap            = 2 * time.Millisecond
)

// ErrPrepared reports a two-phase transaction that stands in a fence's way.
// Rolling it back would drop a write that the server has promised to commit.
var ErrPrepared = errors.New("a prepared transaction has written to the tables: commit it or roll it back (see pg_prepared_xacts)")

var errUnguarded = errors.New("a fence trigger or a partition changed during the freeze, so a write may have passed it")

// Fence returns the stored fence.
func (s State) Fence(ctx context.Context) (fence side.Fence, err error) {
	err = s.Pool.QueryRow(ctx, s.own("SELECT attempt, step FROM _tidemark.current($1)"), s.Migration).Scan(&fence.Attempt, &fence.Step)
	return fence, Translate(err)
}

// MoveFence moves the fence and ends what it forbids. For Frozen and Sealed it
// then writes a fence record, and returns where that ends in the log.
func (s State) MoveFence(ctx context.Context, to side.Fence) (end pglogrepl.LSN, err error) {
	if to.Step < side.Frozen || to.Step >= side.Retired {
		return 0, fmt.Errorf("a fence cannot be moved to %v", to.Step)
	}
	if to.Step == side.Standby {
		if err := s.closeBefore(ctx, to); err != nil {
			return 0, err
		}
	}
	lenient, err := s.move(ctx, to)
	if err != nil || to.Step == side.Live {
		return 0, err
	}
	patience := grace
	if lenient {
		if _, err := s.await(ctx, to, grace); err != nil {
			return 0, err
		}
		if _, err := s.move(ctx, to); err != nil {
			return 0, err
		}
		patience = refusalGrace
	}
	if err := s.evict(ctx, to, patience); err != nil || to.Step > side.Closed {
		return 0, err
	}
	if to.Step == side.Closed {
		if err := s.confirmFreeze(ctx); err != nil {
			return 0, err
		}
		return 0, s.passToStandbys(ctx)
	}
	err = s.Pool.QueryRow(ctx, "SELECT _tidemark.mark($1, $2, $3)::text", s.Migration, to.Attempt, int(to.Step)).Scan(&end)
	return end, Translate(err)
}

// passToStandbys gives the standbys that stream a moment to replay a close, until which they serve the tables.
// It takes at most a quarter of the time that is left, so that one which lags or is delayed on purpose stops no switch.
func (s State) passToStandbys(ctx context.Context) error {
	var closed string
	if err := s.Pool.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&closed); err != nil {
		return err
	}
	if err := s.exec(ctx, "CALL _tidemark.wake_standby_sessions($1)", s.Migration); err != nil {
		return err
	}
	began, patience := time.Now(), longestStandbyWait
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, deadline.Sub(began)/4)
	}
	return Poll(ctx, pollGap, func() (bool, error) {
		behind, err := collect[int32](ctx, s, "SELECT pid FROM _tidemark.streaming_standbys JOIN pg_stat_replication USING (pid) WHERE replay_lsn < $1::text::pg_lsn", closed)
		return len(behind) == 0 || time.Since(began) > patience, err
	})
}

// closeBefore ends the transactions from when the side was open, as it is after a restore, before a standby's fence is stored.
// A move that is cut off then leaves a fence that is behind, and so is made again.
func (s State) closeBefore(ctx context.Context, standby side.Fence) error {
	at, err := s.Fence(ctx)
	if err != nil || at.Step == side.Sealed || at.Step >= side.Standby || !at.Admits(standby) {
		return err
	}
	if at.Step != side.Closed {
		at = side.Fence{Attempt: standby.Attempt, Step: side.Closed}
		if _, err := s.move(ctx, at); err != nil {
			return unlessOvertaken(err)
		}
	}
	return s.evict(ctx, at, grace)
}

// Reopened reports whether a live side has stood by, so lately that a snapshot from then may be in use. After a restore, the opening may lie ahead.
func (s State) Reopened(ctx context.Context) (reopened bool, err error) {
	err = s.Pool.QueryRow(ctx, `
		SELECT (pg_snapshot_xmax(pg_current_snapshot())::text::int8 - opened::text::int8 BETWEEN 1 AND 1e9) IS TRUE FROM _tidemark.current($1)`,
		s.Migration).Scan(&reopened)
	return reopened, Translate(err)
}

// EvictOnStandby ends the transactions on a hot standby, to which s connects, that read the tables before it replayed a
// closed fence, or took their snapshots before it replayed a live one. It fails until it has.
func (s State) EvictOnStandby(ctx context.Context, at side.Fence) error {
	replayed, err := s.Fence(ctx)
	if err == nil && replayed != at {
		err = errors.New("the standby has yet to replay the fence")
	}
	if err != nil {
		return err
	} else if at.Step == side.Live {
		return s.exec(ctx, "SELECT _tidemark.end_old_snapshots(m) FROM _tidemark.current($1) AS m", s.Migration)
	}
	return s.evict(ctx, at, refusalGrace)
}

// confirmFreeze fails, and so has the switch given up, unless every table kept its trigger throughout the freeze.
func (s State) confirmFreeze(ctx context.Context) error {
	var changed bool
	err := s.Pool.QueryRow(ctx, "SELECT (m.guards <> now.guards) IS TRUE FROM _tidemark.migration m, _tidemark.guard_versions now").Scan(&changed)
	if changed {
		return errUnguarded
	}
	return Translate(err)
}

func (s State) move(ctx context.Context, to side.Fence) (lenient bool, err error) {
	err = Poll(ctx, pollGap, func() (bool, error) {
		err := s.Pool.QueryRow(ctx, "SELECT _tidemark.move($1, $2, $3)", s.Migration, to.Attempt, int(to.Step)).Scan(&lenient)
		if Code(err) == LockNotAvailable { // a new partition needs its trigger or a sequence its ALTER, and is in use
			return false, nil
		}
		return true, Translate(err)
	})
	return lenient, err
}

// trespasser is a transaction that began before the fence and does what it forbids.
type trespasser struct {
	Transaction string
	// PID is 0 for a prepared transaction.
	PID int32
	// Login is the session's user, unless that has been dropped, and Endable says that the migration's user may end it.
	Login   string
	Endable bool
}

func (t trespasser) obstacle() error {
	if t.PID == 0 {
		return ErrPrepared
	}
	return fmt.Errorf("session %d of the user %q is using the tables, or could read their stale rows: let it finish or, unless that is a superuser, grant the migration's user pg_signal_backend", t.PID, t.Login)
}

// remaining returns the trespassers of a fence, or none if it has moved on.
// If before is not nil, it leaves out sessions that are not in it: they came
// after the fence, and hold a lock only while they are being refused.
func (s State) remaining(ctx context.Context, at side.Fence, before []trespasser) ([]trespasser, error) {
	rows, _ := s.Pool.Query(ctx, s.own(`
		SELECT virtualtransaction, coalesce(pid, 0), login, endable FROM _tidemark.trespassers
		WHERE (attempt, step) = ($1, $2) AND ($3::oid[] IS NULL OR virtualtransaction IN (
			SELECT virtualtransaction FROM pg_locks WHERE relation IN (SELECT member FROM _tidemark.members_of($3))))`),
		at.Attempt, int(at.Step), s.joining)
	now, err := pgx.CollectRows(rows, pgx.RowToStructByPos[trespasser])
	return slices.DeleteFunc(now, func(t trespasser) bool {
		return before != nil && t.PID != 0 && !slices.ContainsFunc(before, func(was trespasser) bool { return was.Transaction == t.Transaction })
	}), err
}

// await gives trespassers some time to finish, and returns those that have not.
func (s State) await(ctx context.Context, at side.Fence, patience time.Duration) (left []trespasser, err error) {
	deadline := time.Now().Add(patience)
	err = Poll(ctx, pollGap, func() (bool, error) {
		left, err = s.remaining(ctx, at, left)
		return len(left) == 0 || time.Now().After(deadline), err
	})
	return left, err
}

// evict returns once no trespasser is left. After patience it ends their sessions.
func (s State) evict(ctx context.Context, at side.Fence, patience time.Duration) error {
	left, err := s.await(ctx, at, patience)
	if err != nil || len(left) == 0 {
		return err
	}
	deadline := time.Now().Add(unendablePatience)
	return Poll(ctx, pollGap, func() (bool, error) {
		var transactions []string
		for _, t := range left {
			if t.Endable {
				transactions = append(transactions, t.Transaction)
			} else if time.Now().After(deadline) {
				return false, t.obstacle()
			}
		}
		err := s.exec(ctx, `
			SELECT pg_terminate_backend(pid) FROM _tidemark.trespassers
			WHERE (attempt, step) = ($1, $2) AND virtualtransaction = ANY ($3)`, at.Attempt, int(at.Step), transactions)
		if err == nil {
			left, err = s.remaining(ctx, at, left)
		}
		return len(left) == 0, err
	})
}
