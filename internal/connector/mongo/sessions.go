package mongo

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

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
	// abandonedAfter is how long a transaction may have waited for its client
	// before one that it blocks ends it.
	abandonedAfter = time.Second
	evictInterval  = 250 * time.Millisecond
)

func (s *Side) sessionPrefix(p purpose) []byte {
	return binary.BigEndian.AppendUint64(nil, xxh3.HashString(s.db.Name())<<8|uint64(p))
}

// sessionsUpTo matches the session ids of the purposes up to and including last.
func (s *Side) sessionsUpTo(last purpose) bson.D {
	bound := func(p purpose, fill byte) bson.Binary {
		return bson.Binary{Subtype: bson.TypeBinaryUUID, Data: append(s.sessionPrefix(p), bytes.Repeat([]byte{fill}, 8)...)}
	}
	return doc("$gte", bound(forMigration, 0x00), "$lte", bound(last, 0xFF))
}

// session is a driver's session under an id that shows its purpose. The driver
// has no setting for the id, but hands out the id's own bytes.
type session struct {
	*mongo.Session
	id       []byte
	original [sessionPrefixBytes]byte
}

func (s *Side) startSession(p purpose) (*session, error) {
	started, err := s.client.StartSession(options.Session().SetCausalConsistency(false))
	if err != nil {
		return nil, err
	}
	_, id := started.ID().Lookup("id").Binary()
	named := &session{Session: started, id: id, original: [sessionPrefixBytes]byte(id)}
	copy(id, s.sessionPrefix(p))
	if _, kept := started.ID().Lookup("id").Binary(); !bytes.Equal(kept, id) {
		started.EndSession(context.Background())
		return nil, errors.New("this build's MongoDB driver does not let a session be named, so Tidemark could not tell its own writes from others")
	}
	return named, nil
}

// end aborts what is open, and returns the session to the driver's pool under
// its own id. If ctx has ended, a command was cut off. That may have been the
// commit, after which the driver sends no abort.
func (s *session) end(ctx context.Context) {
	cleanup, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	// If these fail, evict ends what is left open.
	if ctx.Err() != nil {
		_ = s.Client().Database("admin").RunCommand(cleanup, doc("killSessions", bson.A{s.ID()})).Err()
	}
	_ = s.AbortTransaction(cleanup)
	copy(s.id, s.original[:])
	s.EndSession(cleanup)
}

// evict ends Tidemark's transactions that have waited too long for a client,
// which may be dead or paused. That is always safe, since they then fail. If it
// does not work, the caller stays blocked and tries again.
func (s *Side) evict(ctx context.Context, waited time.Duration) {
	ops, err := currentOps(ctx, s.admin, false, doc(
		"active", false, "lsid.id", s.sessionsUpTo(forApplication),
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

// endTransactions returns once each of Tidemark's transactions that is open now
// has ended. Even one that only read would hold up a drop for a minute.
func (s *Side) endTransactions(ctx context.Context) error {
	ours := doc("lsid.id", s.sessionsUpTo(forApplication), "transaction", doc("$exists", true))
	return drain(ctx, s.admin, false, ours, func(ctx context.Context) error {
		s.evict(ctx, fenceGrace)
		return nil
	})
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
