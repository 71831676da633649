package docstore

import (
	"context"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/retry"
)

// dispute lasts while no peer agrees with a leader's sums. Two replicas cannot outvote each other,
// but the one that has gone on from damage fails its own scrub. The change log is read from the other.
type dispute struct{ sound atomic.Value }

// soundReplica returns the address of the replica whose change log counts, once there is a dispute and it has been judged.
func (d *dispute) soundReplica() (address string) {
	if d != nil {
		address, _ = d.sound.Load().(string)
	}
	return address
}

// judge prefers this replica, also if none is sound. The scrub then reports it, and the proof the standby's rows.
func (n *node) judge(ctx context.Context, d *dispute) {
	self := n.peers()[n.config.Replica]
	for ; d.soundReplica() == "" && ctx.Err() == nil; _ = retry.Sleep(ctx, compareEvery) {
		collections, err := n.state.Collections()
		if err != nil {
			continue
		}
		damaged := 0
		for _, replica := range append([]string{self}, n.otherPeers()...) {
			if sound, err := n.isSound(ctx, replica, collections); sound {
				d.sound.Store(replica)
				return
			} else if err == nil {
				damaged++
			}
		}
		if damaged > 1 {
			d.sound.Store(self)
		}
	}
}
