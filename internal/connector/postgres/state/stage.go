package state

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A stage is looked at every stageGap. The server ends it if that stops, so a paused process holds up no change to a table for long.
	stageGap   = 100 * time.Millisecond
	beginStage = "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '1500ms'; SET LOCAL lock_timeout = '500ms'; SELECT %s FROM _tidemark.migration; SET LOCAL lock_timeout TO DEFAULT"
	// Autovacuum, which has no user, may wait: among thousands of tables it is always at one of them.
	stageIsInTheWay = `SELECT pg_stat_clear_snapshot();
		SELECT FROM pg_locks l WHERE CASE WHEN NOT granted AND pid NOT IN (SELECT pid FROM pg_stat_activity WHERE usesysid IS NULL)
		THEN pg_backend_pid() = ANY (pg_blocking_pids(pid)) END`
	// concurrentlyUpdated is the code for a catalog's row that another transaction has changed first.
	concurrentlyUpdated = "XX000"
)

var stagedWork = map[side.FenceStep]string{side.Closed: "_tidemark.close_grants(readers)", side.Live: "_tidemark.open_grants()"}

// Stage is an open transaction that has changed the tables' grants as a move of the fence would. Nobody sees
// that until the move joins the transaction and commits it. The move then has only what has changed since left to do.
type Stage struct {
	step side.FenceStep

	mu   sync.Mutex
	conn *pgxpool.Conn // nil once the transaction has been taken
}

// Stage begins the transaction for a move to Closed or Live. It lasts until ctx ends or somebody has to wait for it.
// There is none if another transaction is changing a table, which the move itself will outlast or end.
func (s State) Stage(ctx context.Context, step side.FenceStep) (*Stage, error) {
	conn, err := s.Pool.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	stage := &Stage{step: step, conn: conn}
	if _, err = conn.Exec(ctx, fmt.Sprintf(beginStage, stagedWork[step])); err != nil {
		stage.Drop()
		if code := Code(err); code == LockNotAvailable || code == concurrentlyUpdated {
			return nil, nil
		}
		return nil, Translate(err)
	}
	go func() {
		defer stage.Drop()
		_ = retry.Fixed(stageGap).Until(ctx, func() (bool, error) { return stage.unwanted(ctx), nil })
	}()
	return stage, nil
}

func (s *Stage) unwanted(ctx context.Context) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil {
		return true
	}
	waiting, err := s.conn.Exec(ctx, stageIsInTheWay)
	return err != nil || waiting.RowsAffected() > 0
}

// take returns the transaction's connection, once, if it was staged for a step.
func (s *Stage) take(step side.FenceStep) (conn *pgxpool.Conn) {
	if s == nil || s.step != step {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	conn, s.conn = s.conn, nil
	return conn
}

// Drop undoes the stage, unless it is nil or a move has taken it.
func (s *Stage) Drop() {
	if s == nil {
		return
	}
	if conn := s.take(s.step); conn != nil {
		conn.Release() // The pool closes a connection that is in a transaction.
	}
}

// moveOnce calls the function that moves the fence, within s.Staged if that is for this step.
// The commit is sent with the call, so a caller that stalls holds no lock of the fence.
func (s State) moveOnce(ctx context.Context, to side.Fence) (lenient bool, err error) {
	batch, send := &pgx.Batch{}, s.Pool.SendBatch
	batch.Queue("SELECT _tidemark.move($1, $2, $3)", s.Migration, to.Attempt, int(to.Step)).QueryRow(func(row pgx.Row) error { return row.Scan(&lenient) })
	if conn := s.Staged.take(to.Step); conn != nil {
		defer conn.Release()
		batch.Queue("COMMIT")
		send = conn.SendBatch
	}
	err = send(ctx, batch).Close()
	return lenient, err
}

// TimeLooks returns how long a freeze and a close take to find that no table has lost its guard, which no stage can do for them.
func (s State) TimeLooks(ctx context.Context) (took time.Duration, err error) {
	err = s.Pool.QueryRow(ctx, `
		WITH looks AS MATERIALIZED (SELECT (SELECT count(*) FROM _tidemark.unguarded), (TABLE _tidemark.guard_versions), (SELECT count(*) FROM _tidemark.members))
		SELECT 3 * (clock_timestamp() - statement_timestamp()) FROM looks`).Scan(&took)
	return took, Translate(err)
}
