package store

import (
	"context"
	"errors"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// ForMigration and the others say whom a transaction is for: see package session.
	ForMigration = session.ForMigration
	// ForApplication is for the gateway.
	ForApplication = session.ForApplication
	// AbandonedAfter is how long a silent transaction is left open.
	AbandonedAfter = session.AbandonedAfter

	// RetryLimit bounds how long one call goes on retrying its transaction.
	RetryLimit = 20 * time.Second
	maxBackoff = 20 * time.Millisecond
	// Looking for abandoned transactions makes the server print every command
	// under way, so a conflict or two is no reason to.
	conflictsBeforeEvicting = 4
)

// ErrConflict asks for a transaction to be run again.
var ErrConflict = errors.New("another transaction is in the way")

// Transact runs work in a transaction, again after every conflict, and returns
// a commit at or after its own.
func (s *Store) Transact(ctx context.Context, p session.Purpose, work func(ctx context.Context, attempt int) error) (uint64, error) {
	start, attempt, stale := time.Now(), 0, 0
	evicted := start
	var commit uint64
	err := retry.Pace{First: time.Millisecond, Longest: maxBackoff, Scatter: true}.Until(ctx, func() (bool, error) {
		began := time.Now()
		err := call.Limited(ctx, func(ctx context.Context) (err error) {
			commit, err = s.Sessions.Transact(ctx, p, func(ctx context.Context) error { return work(ctx, attempt) })
			return err
		})
		if err = call.Lasting(err); !Transient(err) || time.Since(start) > RetryLimit {
			return true, err
		}
		if p == ForApplication && time.Since(began) >= AbandonedAfter { // it may have been evicted with a large command on its way
			p = session.ForSlowApplication
		}
		if call.HasCode(err, call.CodeStaleConfig) {
			if stale++; stale >= staleBeforeAcquainting {
				s.acquaint()
			}
		}
		if attempt >= conflictsBeforeEvicting && time.Since(evicted) > session.EvictInterval {
			s.Sessions.EvictAside(ctx)
			evicted = time.Now()
		}
		attempt++
		return false, nil
	})
	s.noteCommit(commit)
	return commit, err
}

// Transient reports whether a transaction that failed so may simply be run again.
func Transient(err error) bool {
	if _, unknown := errors.AsType[session.UnknownCommit](err); unknown || side.Classify(err) != side.Passing {
		return false
	}
	if failure, ok := errors.AsType[*documents.WriteError](err); ok {
		return !failure.BlamesRow()
	}
	return errors.Is(err, ErrConflict) || session.Aborted(err)
}

// Unblocked runs a command that Tidemark's own open transactions could hold up: see session.Pool.
func (s *Store) Unblocked(ctx context.Context, patience time.Duration, command func() error) error {
	return s.Sessions.Unblocked(ctx, patience, command)
}

// LatestCursor reads a lane's cursor as the primary has it, which a failover may undo. LastCommit then covers the batch that stored it.
func (s *Store) LatestCursor(ctx context.Context, lane side.Lane) (cursor side.Cursor, _ error) {
	read, err := s.Client.StartSession()
	if err != nil {
		return cursor, err
	}
	defer read.EndSession(ctx)
	err = call.Limited(mongo.NewSessionContext(ctx, read), func(ctx context.Context) (err error) {
		cursor, err = s.Guards.Lane(lane).Cursor(ctx)
		return err
	})
	s.noteCommit(session.LatestCommit(read))
	return cursor, err
}

// noteCommit is told of each transaction that this Side has made.
func (s *Store) noteCommit(commit uint64) {
	for old := s.LastCommit.Load(); old < commit && !s.LastCommit.CompareAndSwap(old, commit); {
		old = s.LastCommit.Load()
	}
}
