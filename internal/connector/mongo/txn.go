package mongo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"

	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/retry"
)

const (
	// retryLimit bounds how long one call goes on retrying its transaction.
	retryLimit = 20 * time.Second
	maxBackoff = 20 * time.Millisecond
	// cancelGrace is how long a transaction's commands may outlast their caller's context.
	cancelGrace = 250 * time.Millisecond
	// Looking for abandoned transactions makes the server print every command
	// under way, so a conflict or two is no reason to.
	conflictsBeforeEvicting = 4
)

// errConflict asks for a transaction to be run again.
var errConflict = errors.New("another transaction is in the way")

// unknownCommit is a failure that leaves open whether the transaction committed.
type unknownCommit struct{ error }

func (e unknownCommit) Unwrap() error { return e.error }

// transact runs work in a transaction, again after every conflict, and returns
// a commit at or after its own.
func (s *Side) transact(ctx context.Context, p purpose, work func(ctx context.Context, attempt int) error) (uint64, error) {
	start := time.Now()
	evicted := start
	for attempt := 0; ; attempt++ {
		commit, err := s.transactOnce(ctx, p, func(ctx context.Context) error { return work(ctx, attempt) })
		if !transient(err) || time.Since(start) > retryLimit {
			return commit, err
		}
		if attempt >= conflictsBeforeEvicting && time.Since(evicted) > evictInterval {
			s.evict(ctx, abandonedAfter)
			evicted = time.Now()
		}
		if err := retry.Sleep(ctx, rand.N(min(time.Duration(attempt)*time.Millisecond, maxBackoff)+1)); err != nil {
			return 0, err
		}
	}
}

func transient(err error) bool {
	if _, unknown := errors.AsType[unknownCommit](err); unknown {
		return false
	}
	if failure, ok := errors.AsType[*writeError](err); ok {
		return rowFaults[failure.code] == ""
	}
	return errors.Is(err, errConflict) || aborted(err)
}

// aborted reports whether the transaction did not commit and may be run again.
func aborted(err error) bool {
	labeled, ok := errors.AsType[mongo.LabeledError](err)
	return ok && labeled.HasErrorLabel("TransientTransactionError")
}

// transactOnce lets a command under way finish though its caller has gone. An
// abort could overtake one that was cut off, and would then leave the transaction open.
func (s *Side) transactOnce(caller context.Context, p purpose, work func(context.Context) error) (uint64, error) {
	if err := s.transactions.Acquire(caller, 1); err != nil {
		return 0, err
	}
	defer s.transactions.Release(1)
	ctx, cancel := context.WithCancel(context.WithoutCancel(caller))
	defer cancel()
	defer context.AfterFunc(caller, func() { time.AfterFunc(cancelGrace, cancel) })()
	session, err := s.startSession(p)
	if err != nil {
		return 0, err
	}
	defer session.end(ctx)
	settings := options.Transaction()
	if p == forApplication && s.sharded() {
		settings.SetReadConcern(readconcern.Snapshot())
	}
	if err := session.StartTransaction(settings); err != nil {
		return 0, err
	}
	if err := cmp.Or(work(mongo.NewSessionContext(ctx, session.Session)), caller.Err()); err != nil {
		return 0, err
	}
	if err := session.CommitTransaction(ctx); aborted(err) {
		return 0, err
	} else if err != nil {
		return 0, unknownCommit{fmt.Errorf("commit: %w", withoutValues(err))}
	}
	t, i, _ := session.ClusterTime().Lookup("$clusterTime", "clusterTime").TimestampOK()
	return changestream.CommitOf(t, i), nil
}
