package session

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// A listing of the shards' transactions waits for every shard. Beside one that is down, a dead
// process's transactions would keep their documents on all the others, so the routers are asked meanwhile.

// KnowRouter gives the pool a client of one router, before it is used.
func (p *Pool) KnowRouter(client *mongo.Client) { p.watch.routers = append(p.watch.routers, client) }

// EvictAside starts Evict, unless it is under way. The caller's own conflict may be over long before every shard has answered.
func (p *Pool) EvictAside(ctx context.Context) {
	if p.watch.evicting.CompareAndSwap(false, true) {
		go func() {
			defer p.watch.evicting.Store(false)
			_ = call.Limited(context.WithoutCancel(ctx), func(ctx context.Context) error { return p.Evict(ctx, AbandonedAfter) }) // the next conflict tries again
		}()
	}
}

// evictByRouters supersedes the migration's abandoned transactions, from a moment after the call until stop.
func (p *Pool) evictByRouters(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	routers := p.watch.routers
	if len(routers) == 0 && p.sharded {
		routers = []*mongo.Client{p.client}
	}
	for _, router := range routers {
		go func() {
			var w watch
			var ending sync.WaitGroup
			defer ending.Wait()
			for earlier := []call.Operation(nil); retry.Sleep(ctx, EvictInterval) == nil; {
				asked := time.Now()
				ops, err := call.RoutedTransactions(ctx, router.Database("admin"), call.Doc("lsid.id", p.IDsUpTo(ForMigration),
					"transaction.parameters.txnNumber", call.Doc("$lt", int64(beyondReach)), "transaction.commitType", call.Doc("$exists", false)))
				if err != nil {
					continue
				}
				sessions := slices.DeleteFunc(w.stalled(ops, asked, time.Now(), AbandonedAfter), func(s any) bool { return !ages(idOf(s), earlier, ops) })
				earlier = ops
				ending.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
					defer cancel()
					fanout.All(len(sessions), fanout.NoLimit, func(i int) error { p.failOn(ctx, router, idOf(sessions[i]).Data); return nil })
				})
			}
		}()
	}
	return stop
}

func idOf(session any) bson.Binary { return session.(bson.D)[0].Value.(bson.Binary) }

// ages tells a transaction that is open from one that was aborted, which its router goes on listing.
func ages(session bson.Binary, earlier, later []call.Operation) bool {
	age := func(ops []call.Operation) int64 {
		if i := slices.IndexFunc(ops, func(op call.Operation) bool { return op.Session.ID.Equal(session) }); i >= 0 {
			return ops[i].Transaction.OpenMicros
		}
		return 0
	}
	return age(later) > age(earlier)
}
