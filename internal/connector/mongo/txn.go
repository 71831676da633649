package mongo

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"

	"github.com/tidemark/tidemark/internal/retry"
)

// purpose says whom a transaction writes for. Its session id starts with seven
// bytes that stand for the database, and then the purpose. The change stream
// leaves out the migration's sessions, and evict finds both kinds.
type purpose byte

const (
	forMigration purpose = iota
	forApplication
)

const (
	sessionPrefixBytes = 8
	// retryLimit bounds how long one call goes on retrying its transaction.
	retryLimit = 20 * time.Second
	maxBackoff = 20 * time.Millisecond
	// abandonedAfter is how long a transaction may have waited for its client
	// before one that it blocks ends it.
	abandonedAfter = time.Second
	evictInterval  = 250 * time.Millisecond
	// Looking for abandoned transactions makes the server print every command
	// under way, so a conflict or two is no reason to.
	conflictsBeforeEvicting = 4
)

// errConflict asks for a transaction to be run again.
var errConflict = errors.New("another transaction is in the way")

// unknownCommit is a failure that leaves open whether the transaction committed.
type unknownCommit struct{ error }

func (e unknownCommit) Unwrap() error { return e.error }

func (s *Side) sessionPrefix(p purpose) []byte {
	return binary.BigEndian.AppendUint64(nil, xxh3.HashString(s.db.Name())<<8|uint64(p))
}

// sessionsOf matches the session ids of the purposes from first to last.
func (s *Side) sessionsOf(first, last purpose) bson.D {
	bound := func(p purpose, fill byte) bson.Binary {
		return bson.Binary{Subtype: bson.TypeBinaryUUID, Data: append(s.sessionPrefix(p), bytes.Repeat([]byte{fill}, 8)...)}
	}
	return doc("$gte", bound(first, 0x00), "$lte", bound(last, 0xFF))
}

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

func (s *Side) transactOnce(ctx context.Context, p purpose, work func(context.Context) error) (uint64, error) {
	session, err := s.client.StartSession(options.Session().SetCausalConsistency(false))
	if err != nil {
		return 0, err
	}
	// The driver has no setting for a session's id, but hands out the id's own
	// bytes. They are put back before the session returns to the driver's pool.
	_, id := session.ID().Lookup("id").Binary()
	original := [sessionPrefixBytes]byte(id)
	copy(id, s.sessionPrefix(p))
	defer func() {
		cleanup, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		_ = session.AbortTransaction(cleanup) // fails after a commit; evict ends what is left open
		copy(id, original[:])
		session.EndSession(cleanup)
	}()
	settings := options.Transaction()
	if p == forApplication && s.sharded() {
		settings.SetReadConcern(readconcern.Snapshot())
	}
	if err := session.StartTransaction(settings); err != nil {
		return 0, err
	}
	if err := work(mongo.NewSessionContext(ctx, session)); err != nil {
		return 0, err
	}
	if err := session.CommitTransaction(ctx); aborted(err) {
		return 0, err
	} else if err != nil {
		return 0, unknownCommit{fmt.Errorf("commit: %w", withoutValues(err))}
	}
	t, i, _ := session.ClusterTime().Lookup("$clusterTime", "clusterTime").TimestampOK()
	return commitOf(t, i), nil
}

// evict ends Tidemark's transactions that have waited too long for a client,
// which may be dead or paused. That is always safe, since they then fail. If it
// does not work, the caller stays blocked and tries again.
func (s *Side) evict(ctx context.Context, waited time.Duration) {
	ops, err := currentOps(ctx, s.admin, false, doc(
		"active", false, "lsid.id", s.sessionsOf(forMigration, forApplication),
		"transaction.timeInactiveMicros", doc("$gte", waited.Microseconds())))
	if err != nil || len(ops) == 0 {
		return
	}
	var sessions bson.A
	for _, op := range ops {
		sessions = append(sessions, doc("id", op.Session.ID))
	}
	_ = s.admin.RunCommand(ctx, doc("killSessions", sessions)).Err()
}

// unblocked runs a command that waits for open transactions, and meanwhile
// evicts those that have waited for their clients for longer than patience.
func (s *Side) unblocked(ctx context.Context, patience time.Duration, command func() error) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for retry.Sleep(watching, min(patience, evictInterval)) == nil {
			s.evict(watching, patience)
		}
	}()
	return command()
}
