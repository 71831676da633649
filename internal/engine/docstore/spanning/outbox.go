package spanning

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

const (
	settlesInFlight = 4
	settleTimeout   = 5 * time.Second
)

// outbox is what a coordinator has yet to tell one shard. If any of it is lost,
// the shards settle it between them.
type outbox struct {
	mu      sync.Mutex
	waiting []*notice
	sending int
	// forgotten are the shard's own commits that every holder has settled. They go with its next command.
	forgotten wire.TxnIDs
	// chasing says that ChaseOverdue is at work on the shard.
	chasing atomic.Bool
}

// notice is a group's decision, on its way to the holders.
type notice struct {
	id        wire.TxnID
	committed bool
	stamp     uint64
	// keepers are the shards that keep a commit until every holder has settled it.
	keepers []uint32
	// untold counts the holders that have not taken it.
	untold  atomic.Int32
	settled *sync.WaitGroup
}

func (o *outbox) takeForgotten() (ids wire.TxnIDs) {
	o.mu.Lock()
	defer o.mu.Unlock()
	ids, o.forgotten = o.forgotten, nil
	return ids
}

// tell queues a decision for a group's holders. The caller must flush.
func (c *Coordinator) tell(g *Group, committed bool, settled *sync.WaitGroup) {
	n := &notice{id: g.id, committed: committed, stamp: g.stamp, keepers: g.holders, settled: settled}
	if !g.OneRound {
		n.keepers = []uint32{uint32(g.Decider)}
	}
	n.untold.Store(int32(len(g.holders)))
	settled.Add(len(g.holders))
	for _, holder := range g.holders {
		o := &c.outboxes[holder]
		o.mu.Lock()
		o.waiting = append(o.waiting, n)
		o.mu.Unlock()
	}
}

// flush starts to send what has been queued for some groups' holders.
func (c *Coordinator) flush(groups []*Group) {
	for _, g := range groups {
		for _, holder := range g.holders {
			if notices := c.outboxes[holder].take(0); notices != nil {
				go c.deliver(int(holder), notices)
			}
		}
	}
}

// take returns the next call's notices, if one may start now that so many have ended.
func (o *outbox) take(ended int) (notices []*notice) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sending -= ended; len(o.waiting) > 0 && o.sending < settlesInFlight {
		notices, o.waiting, o.sending = o.waiting, nil, o.sending+1
	}
	return notices
}

func (c *Coordinator) deliver(holder int, notices []*notice) {
	for ; notices != nil; notices = c.outboxes[holder].take(1) {
		settle := &pb.Settle{Forget: c.outboxes[holder].takeForgotten()}
		for _, n := range notices {
			settle.Add(n.id, n.committed, n.stamp)
		}
		ctx, cancel := context.WithTimeout(context.Background(), settleTimeout)
		_, err := c.write.Settle(ctx, holder, settle)
		cancel()
		for _, n := range notices {
			if err == nil && n.committed && n.untold.Add(-1) == 0 {
				c.forget(n)
			}
			n.settled.Done()
		}
	}
}

func (c *Coordinator) forget(n *notice) {
	for _, keeper := range n.keepers {
		o := &c.outboxes[keeper]
		o.mu.Lock()
		o.forgotten = o.forgotten.Append(n.id)
		o.mu.Unlock()
	}
}
