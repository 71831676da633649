package gateway

import (
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A call that takes longer than turnPatience is taken to have stalled, and loses its turn. A prompt one waits less for its keys.
	turnPatience = 2 * time.Second
	longestRest  = time.Second
)

// turns runs a queue's batches one at a time, and rests between them while other gateways want the same keys.
//
// The side keeps no line of those who wait: they try again and again, and any may win. So a gateway that has had its turn stays away
// for three quarters of the time that it took to come. Few then try at once, those who have waited longest among them.
// Its user holds a lock.
type turns struct {
	taker side.TurnTaker
	// latest is the first transaction of the batch whose turn it is, and next is when another may start.
	latest *txn
	next   time.Time
	rest   time.Duration
}

func (t *turns) began(first *txn) { t.latest, t.next = first, time.Now().Add(turnPatience) }

func (t *turns) ended(first *txn) {
	if t.latest == first {
		t.rest = min((t.rest+t.taker.WaitForTurn())*3/4, longestRest)
		t.latest, t.next = nil, time.Now().Add(t.rest)
	}
}
