// Package session runs Tidemark's transactions on MongoDB under session ids that
// show whose they are, and ends those whose client has died or paused.
//
// A session id starts with seven bytes that stand for the database, and then
// the Purpose. The change stream leaves out the migration's sessions by it, and
// any process can find another's transactions in $currentOp.
//
// A Pool may be used from many goroutines.
package session

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
)

// Purpose says whom a transaction writes for.
type Purpose byte

// The purposes.
const (
	ForMigration Purpose = iota
	ForApplication
	// ForSlowApplication is ForApplication for a transaction whose commands take long to reach the server.
	ForSlowApplication
)

const (
	idBytes, prefixBytes = 16, 8
	// cancelGrace is how long a transaction's commands may outlast their caller's context.
	cancelGrace = 250 * time.Millisecond
)

// Pool is one process's transactions in one database.
type Pool struct {
	client  *mongo.Client
	admin   *mongo.Database
	hash    uint64
	sharded bool
	// everywhere has documents on the shards that transactions use.
	everywhere *mongo.Collection
	// open counts the transactions, for Wait.
	open  *semaphore.Weighted
	watch watch
	plain plainSessions
}

// NewPool returns the pool of a database, given the collection of it that lies on the most shards.
func NewPool(everywhere *mongo.Collection, sharded bool) *Pool {
	db := everywhere.Database()
	return &Pool{
		client: db.Client(), admin: db.Client().Database("admin"), hash: xxh3.HashString(db.Name()), sharded: sharded, everywhere: everywhere,
		open: semaphore.NewWeighted(math.MaxInt64),
	}
}

// Wait returns once this process has no transaction open, or ctx has ended.
func (p *Pool) Wait(ctx context.Context) {
	if p.open.Acquire(ctx, math.MaxInt64) == nil {
		p.open.Release(math.MaxInt64)
	}
}

func (p *Pool) prefix(purpose Purpose) []byte {
	return binary.BigEndian.AppendUint64(nil, p.hash<<8|uint64(purpose))
}

// IDs matches every process's session ids.
func (p *Pool) IDs() bson.D { return p.IDsUpTo(ForSlowApplication) }

// IDsUpTo matches every process's session ids of the purposes up to and including last.
func (p *Pool) IDsUpTo(last Purpose) bson.D {
	bound := func(purpose Purpose, fill byte) bson.Binary {
		return bson.Binary{Subtype: bson.TypeBinaryUUID, Data: append(p.prefix(purpose), bytes.Repeat([]byte{fill}, 8)...)}
	}
	return call.Doc("$gte", bound(ForMigration, 0x00), "$lte", bound(last, 0xFF))
}

// named is a driver's session under an id that shows its purpose. The driver
// has no setting for the id, but hands out the id's own bytes.
type named struct {
	*mongo.Session
	id       []byte
	original [prefixBytes]byte
	// commitFailed says that a commit was sent, and may or may not have been made.
	commitFailed bool
	superseded   bool
}

func (p *Pool) start(purpose Purpose) (*named, error) {
	started, err := p.client.StartSession(options.Session().SetCausalConsistency(false))
	if err != nil {
		return nil, err
	}
	_, id := started.ID().Lookup("id").Binary()
	s := &named{Session: started, id: id, original: [prefixBytes]byte(id)}
	copy(id, p.prefix(purpose))
	if _, kept := started.ID().Lookup("id").Binary(); !bytes.Equal(kept, id) {
		started.EndSession(context.Background())
		return nil, errors.New("this build's MongoDB driver does not let a session be named, so Tidemark could not tell its own writes from others")
	}
	return s, nil
}

// commit asks again if an eviction cuts it off. The servers then say how the transaction has ended.
func (s *named) commit(ctx context.Context) (err error) {
	const tries, codeInterrupted = 3, 11601
	for range tries {
		err = s.CommitTransaction(ctx)
		if failure, ok := errors.AsType[mongo.ServerError](err); !ok || !failure.HasErrorCode(codeInterrupted) || Aborted(err) {
			break
		}
	}
	return err
}

// UnknownCommit is a failure that leaves open whether the transaction committed.
type UnknownCommit struct{ error }

func (e UnknownCommit) Unwrap() error { return e.error }

// Aborted reports whether a transaction did not commit and may be run again.
func Aborted(err error) bool {
	_, passed := errors.AsType[superseded](err)
	labeled, ok := errors.AsType[mongo.LabeledError](err)
	return passed || ok && labeled.HasErrorLabel("TransientTransactionError")
}

// Transact runs work once in a transaction, and returns a commit at or after its
// own. It lets a command under way finish though its caller has gone. An abort
// could overtake one that was cut off, and would then leave the transaction open.
func (p *Pool) Transact(caller context.Context, purpose Purpose, work func(context.Context) error) (uint64, error) {
	if err := p.open.Acquire(caller, 1); err != nil {
		return 0, err
	}
	defer p.open.Release(1)
	ctx, cancel := context.WithCancel(context.WithoutCancel(caller))
	defer cancel()
	defer context.AfterFunc(caller, func() { time.AfterFunc(cancelGrace, cancel) })()
	if deadline, ok := caller.Deadline(); ok && p.sharded {
		// The router then gives up too. One that waits for a frozen shard would keep the session from being ended.
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(cancelGrace))
		defer cancel()
	}
	s, err := p.start(purpose)
	if err != nil {
		return 0, err
	}
	defer p.end(ctx, s)
	settings := options.Transaction()
	if purpose != ForMigration && p.sharded {
		settings.SetReadConcern(readconcern.Snapshot())
	}
	if err := s.StartTransaction(settings); err != nil {
		return 0, err
	}
	if err := cmp.Or(work(mongo.NewSessionContext(ctx, s.Session)), caller.Err()); err != nil {
		if s.superseded = tooOld(err); s.superseded {
			err = superseded{err}
		}
		return 0, err
	}
	err = s.commit(ctx)
	s.superseded = tooOld(err)
	if s.commitFailed = err != nil; Aborted(err) {
		return 0, err
	} else if err != nil {
		return 0, UnknownCommit{fmt.Errorf("commit: %w", call.WithoutValues(err))}
	}
	return LatestCommit(s.Session), nil
}

// LatestCommit returns one at or after all that a session has written or read.
func LatestCommit(s *mongo.Session) uint64 {
	t, i, _ := s.ClusterTime().Lookup("$clusterTime", "clusterTime").TimestampOK()
	return changestream.CommitOf(t, i)
}
