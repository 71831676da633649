package session

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

const (
	// supersededAfter is how long a transaction waits for its client before its kill counts as put off.
	supersededAfter = AbandonedAfter + 2*EvictInterval
	// beyondReach is a number that no driver's transactions count up to.
	beyondReach = 1 << 62

	codeTransactionTooOld = 225
)

// supersede ends other processes' transactions without a kill, which a router puts off while any member of a shard is frozen.
// Each shard that has not prepared drops a transaction when it meets a later one of the same session. That one fails at once, by a
// hint of no index, and so leaves nothing open. The owner never reaches its number, so its abort cannot undo a part of the owner's.
func (p *Pool) supersede(ctx context.Context, sessions bson.A) error {
	// One that has prepared is its coordinator's to end.
	prepared, err := call.Operations(ctx, p.admin, false, append(p.Open(), call.Prepared...))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	return call.InParallel(ctx, sessions, func(ctx context.Context, session any) error {
		other := idOf(session)
		if !slices.ContainsFunc(prepared, func(op call.Operation) bool { return op.Session.ID.Equal(other) }) {
			p.failOn(ctx, p.client, other.Data)
		}
		return nil
	})
}

// failOn starts a transaction on another's session. Only a listing shows whether it reached every shard.
func (p *Pool) failOn(ctx context.Context, client *mongo.Client, other []byte) {
	borrowed, err := client.StartSession()
	if err != nil {
		return
	}
	defer borrowed.EndSession(ctx)
	_, id := borrowed.ID().Lookup("id").Binary()
	own := [idBytes]byte(id)
	defer copy(id, own[:])
	copy(id, other)
	_ = client.Database(p.everywhere.Database().Name()).RunCommand(mongo.NewSessionContext(ctx, borrowed), call.Doc(
		"find", p.everywhere.Name(), "hint", call.NoIndex, "txnNumber", beyondReach+time.Now().UnixMicro(), "startTransaction", true, "autocommit", false))
}

// superseded is the failure of a transaction that never sent its commit, on a session that another process has superseded.
type superseded struct{ error }

func (e superseded) Unwrap() error { return e.error }

// renew gives a superseded session another id, since the servers refuse all its transactions from then on.
func (s *named) renew() {
	_, _ = rand.Read(s.id[prefixBytes:]) // It never fails.
}

// tooOld also knows the failure of one write of a command.
func tooOld(err error) bool {
	coded, ok := errors.AsType[interface {
		error
		HasErrorCode(int) bool
	}](err)
	return ok && coded.HasErrorCode(codeTransactionTooOld)
}
