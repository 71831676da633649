package load

import (
	"math/rand/v2"
	"sync"

	"github.com/tidemark/tidemark/test/faults/history"
)

// One counter in crossedOneIn is kept for crossed transactions. Plain drivers leave those
// alone, since only the gateway's transactions are serializable among themselves.
const crossedOneIn = 20

// cross sends two transactions at once, each of which reads the counter that the other adds to.
// If neither sees the other's write, no order explains them.
func (l *Load) cross(way) []history.Op {
	var running sync.WaitGroup
	defer running.Wait()
	for _, ops := range l.picker.crossed() {
		running.Go(func() { l.call(l.overHTTP(l.Gateways[rand.IntN(len(l.Gateways))]), ops) })
	}
	return nil
}

// crossed returns the ops of such transactions, unless a counter that it drew is busy or used up.
func (p *picker) crossed() (txns [][]history.Op) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.kept < 2 {
		return nil
	}
	first := p.keys + p.random.Int64N(p.kept-1)
	keys := []history.Key{{Table: history.Counters, ID: first}, {Table: history.Counters, ID: first + 1}}
	for _, key := range keys {
		if u := p.used[key]; u.pending+u.unknown+len(keys) > maxOpen || u.writes == maxWrites {
			return nil
		}
	}
	for i, key := range keys {
		u := p.used[key]
		ops := []history.Op{{Key: keys[0], Kind: history.Get}, {Key: keys[1], Kind: history.Get}}
		ops[i].Kind, ops[i].Value = history.Add, 1<<u.writes
		u.writes, u.pending = u.writes+1, u.pending+len(keys)
		p.used[key], txns = u, append(txns, ops)
		p.noteWritten(key)
	}
	return txns
}
