package mongo

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	forMigration   = session.ForMigration
	forApplication = session.ForApplication
	abandonedAfter = session.AbandonedAfter

	// retryLimit bounds how long one call goes on retrying its transaction.
	retryLimit = 20 * time.Second
	maxBackoff = 20 * time.Millisecond
	// Looking for abandoned transactions makes the server print every command
	// under way, so a conflict or two is no reason to.
	conflictsBeforeEvicting = 4
)

// errConflict asks for a transaction to be run again.
var errConflict = errors.New("another transaction is in the way")

// transact runs work in a transaction, again after every conflict, and returns
// a commit at or after its own.
func (d *database) transact(ctx context.Context, p session.Purpose, work func(ctx context.Context, attempt int) error) (uint64, error) {
	start, attempt, stale := time.Now(), 0, 0
	evicted := start
	var commit uint64
	err := retry.Pace{First: time.Millisecond, Longest: maxBackoff, Scatter: true}.Until(ctx, func() (bool, error) {
		began := time.Now()
		err := call.Limited(ctx, func(ctx context.Context) (err error) {
			commit, err = d.sessions.Transact(ctx, p, func(ctx context.Context) error { return work(ctx, attempt) })
			return err
		})
		if err = call.Lasting(err); !transient(err) || time.Since(start) > retryLimit {
			return true, err
		}
		if p == forApplication && time.Since(began) >= abandonedAfter { // it may have been evicted with a large command on its way
			p = session.ForSlowApplication
		}
		if call.HasCode(err, call.CodeStaleConfig) {
			if stale++; stale >= staleBeforeAcquainting {
				d.acquaint()
			}
		}
		if attempt >= conflictsBeforeEvicting && time.Since(evicted) > session.EvictInterval {
			_ = d.sessions.Evict(ctx, abandonedAfter) // if this fails, so does the next try
			evicted = time.Now()
		}
		attempt++
		return false, nil
	})
	d.noteCommit(commit)
	return commit, err
}

func transient(err error) bool {
	if _, unknown := errors.AsType[session.UnknownCommit](err); unknown || side.Classify(err) != side.Passing {
		return false
	}
	if failure, ok := errors.AsType[*documents.WriteError](err); ok {
		return !failure.BlamesRow()
	}
	return errors.Is(err, errConflict) || session.Aborted(err)
}

func (d *database) unblocked(ctx context.Context, patience time.Duration, command func() error) error {
	return d.sessions.Unblocked(ctx, patience, command)
}
