package session

import (
	"context"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// cleanupTimeout bounds each step in the ending of a transaction. Evict ends whatever a failure leaves open.
const cleanupTimeout = time.Second

func cleanUp(ctx context.Context, step func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	_ = step(ctx)
}

// end frees the transaction's locks, and returns the session to the driver's pool under its own id.
// If ctx has ended, a command was cut off.
func (p *Pool) end(ctx context.Context, s *named) {
	if s.commitFailed || ctx.Err() != nil {
		p.abandon(ctx, s)
	}
	cleanUp(ctx, s.AbortTransaction)
	if s.superseded {
		s.renew()
	}
	copy(s.id, s.original[:])
	s.EndSession(ctx)
}

// abandon ends a transaction for which no abort will do. An abort could overtake a command that was cut off.
// After a commit, a router would pass it on to shards that have prepared, and one may obey while another commits.
//
// Each shard that has not prepared drops a transaction when it meets the session's next, so this starts one,
// and leaves it open. It also kills the session, which alone stops a command under way, but which a router
// puts off for 20 s or more while any member of any shard is frozen.
func (p *Pool) abandon(ctx context.Context, s *named) {
	var killing sync.WaitGroup
	defer killing.Wait()
	kill := call.Doc("killSessions", bson.A{s.ID()})
	killing.Go(func() { cleanUp(ctx, func(ctx context.Context) error { return p.admin.RunCommand(ctx, kill).Err() }) })
	forgetTransaction(s.Session)
	if p.sharded && s.StartTransaction() == nil {
		cleanUp(mongo.NewSessionContext(ctx, s.Session), func(ctx context.Context) error { return p.everywhere.FindOne(ctx, call.Doc()).Err() })
	}
}

// forgetTransaction has the driver leave its transaction without a word to the server.
// The driver has no call for that but an abort with no time in which to send it.
func forgetTransaction(s *mongo.Session) {
	noTime, cancel := context.WithCancel(context.Background())
	cancel()
	_ = s.AbortTransaction(noTime) // It fails if the driver has left the transaction already.
}
