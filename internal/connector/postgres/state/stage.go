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
	// Fewer than stagedGrants are changed within the pause, in well under a second.
	stagedGrants = 2000
	// A stage is looked at every stageGap. The server ends it if that stops, so a paused process holds up no change to a table for long.
	stageGap   = 100 * time.Millisecond
	stageLife  = 20 * time.Second
	beginStage = "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '1500ms'; SET LOCAL lock_timeout = '500ms'; SELECT %s FROM _tidemark.migration; SET LOCAL lock_timeout TO DEFAULT"
	// Autovacuum, which has no user, may wait: among thousands of tables it is always at one of them.
	stageIsInTheWay = `SELECT pg_stat_clear_snapshot();
		SELECT FROM pg_locks WHERE CASE WHEN NOT granted AND pid NOT IN (SELECT pid FROM pg_stat_activity WHERE usesysid IS NULL)
		THEN pg_backend_pid() = ANY (pg_blocking_pids(pid)) END
		UNION ALL SELECT FROM _tidemark.migration WHERE step = %d`
	// concurrentlyUpdated is the code for a catalog's row that another transaction has changed first.
	concurrentlyUpdated = "XX000"
)

var stagedWork = map[side.FenceStep]struct{ grants, change string }{
	side.Closed: {"_tidemark.migration, _tidemark.fenced_grants(ARRAY(SELECT member FROM _tidemark.members), readers)", "_tidemark.close_grants(readers)"},
	side.Live:   {"_tidemark.grants WHERE NOT lent", "_tidemark.open_grants(_tidemark.closed_tables())"},
}

// Stage holds an open transaction that has changed the tables' grants as a move of the fence would. Nobody sees
// that until the move joins the transaction and commits it. The move then has only what has changed since left to do.
// Without the transaction it does all the work, so that may be dropped at any time. A nil Stage never has one.
type Stage struct {
	mu   sync.Mutex
	open *staged
}

type staged struct {
	step side.FenceStep
	conn *pgxpool.Conn
}

// Ready begins the transaction for a move to Closed or Live, if there are many grants. It lasts until somebody has to wait for it.
// There is none if another transaction is changing a table, which the move itself will outlast or end.
func (s State) Ready(ctx context.Context, step side.FenceStep) error {
	s.Stage.Drop()
	work := stagedWork[step]
	if many, err := collect[bool](ctx, s, "SELECT true FROM "+work.grants+" HAVING count(*) >= $1", stagedGrants); len(many) == 0 {
		return err
	}
	conn, err := s.Pool.Acquire(ctx)
	if err != nil {
		return err
	}
	if _, err = conn.Exec(ctx, fmt.Sprintf(beginStage, work.change)); err != nil {
		conn.Release()
		if Code(err) == concurrentlyUpdated {
			return nil
		}
		return unlessBusy(Translate(err))
	}
	s.Stage.keep(ctx, &staged{step, conn})
	return nil
}

func (s *Stage) keep(ctx context.Context, t *staged) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replace(t)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stageLife)
	go func() {
		defer cancel()
		for s.stillWanted(ctx, t) {
			_ = retry.Sleep(ctx, stageGap) // the next look fails too
		}
	}()
}

func (s *Stage) stillWanted(ctx context.Context, t *staged) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open != t {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second) // a move waits meanwhile
	defer cancel()
	if found, err := t.conn.Exec(ctx, fmt.Sprintf(stageIsInTheWay, int(t.step))); err != nil || found.RowsAffected() > 0 {
		s.replace(nil)
	}
	return s.open == t
}

func (s *Stage) replace(t *staged) {
	if s.open != nil {
		s.open.conn.Release() // The pool closes a connection that is in a transaction.
	}
	s.open = t
}

// Drop undoes the transaction, if there is one.
func (s *Stage) Drop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replace(nil)
}

// take returns the transaction's connection, once, if it is for a step. It drops one whose switch has been given up.
func (s *Stage) take(step side.FenceStep) (conn *pgxpool.Conn) {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open != nil && s.open.step == step {
		conn, s.open = s.open.conn, nil
	} else if step >= side.Live {
		s.replace(nil)
	}
	return conn
}

// moveOnce calls the function that moves the fence, within the stage if that is for this step.
// The commit is sent with the call, so a caller that stalls holds no lock of the fence.
func (s State) moveOnce(ctx context.Context, to side.Fence) (lenient bool, err error) {
	const move = "SELECT _tidemark.move($1, $2, $3)"
	conn := s.Stage.take(to.Step)
	if conn == nil {
		err = s.Pool.QueryRow(ctx, move, s.Migration, to.Attempt, int(to.Step)).Scan(&lenient)
		return lenient, err
	}
	defer conn.Release()
	batch := &pgx.Batch{}
	batch.Queue(move, s.Migration, to.Attempt, int(to.Step))
	batch.Queue("COMMIT")
	return false, conn.SendBatch(ctx, batch).Close()
}
