package e2e

import (
	"flag"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
)

var (
	proofFiller = flag.Int("proof-filler", 0, "accounts that the proof's tests have beside their own")
	proofWrites = flag.Int("proof-writes", 0, "writes a second that go on during the proof's tests, with five reads to each")
)

// firstFiller is the id of the first account that only the traffic uses.
const firstFiller = 10_000

// offer submits calls at a rate, open loop, until the test ends.
func (r *proofRig) offer(what string, perSecond int, next func() client.Op) {
	const mostOpen = 10_000
	var sender sync.WaitGroup
	var open, done atomic.Int64
	r.t.Cleanup(sender.Wait)
	sender.Go(func() {
		began, gap := time.Now(), time.Second/time.Duration(perSecond)
		for due := began; r.t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			for ; time.Now().After(due) && open.Load() < mostOpen; due = due.Add(gap) {
				open.Add(1)
				r.app.Submit([]client.Op{next()}, func(_ client.Result, err error) {
					if open.Add(-1); err == nil {
						done.Add(1)
					}
				})
			}
		}
		r.t.Logf("%s: %d a second offered, %.0f done", what, perSecond, float64(done.Load())/time.Since(began).Seconds())
	})
}

func addToHot() client.Op { return client.Add("accounts", client.Values{"balance": 1}, hotAccount) }

// keepHot adds to the hot account until the test ends, amid the traffic that the flags ask for.
func (r *proofRig) keepHot() {
	var writer sync.WaitGroup
	r.t.Cleanup(writer.Wait)
	writer.Go(func() {
		for ctx := r.t.Context(); ctx.Err() == nil; time.Sleep(time.Millisecond) {
			_, _ = r.app.Do(ctx, addToHot())
		}
	})
	if *proofWrites > 0 {
		r.offerPeakShape(*proofWrites)
	}
}

// offerPeakShape offers writes, 30% of them to a hundred keys, and five reads to each.
func (r *proofRig) offerPeakShape(writesPerSecond int) {
	anyFiller := func() int { return firstFiller + rand.N(max(*proofFiller, 1000)) }
	r.offer("writes", writesPerSecond, func() client.Op {
		id := anyFiller()
		if rand.N(10) < 3 {
			id = firstFiller + rand.N(100)
		}
		return client.Put("accounts", client.Values{"balance": rand.Int32()}, id)
	})
	r.offer("reads", 5*writesPerSecond, func() client.Op { return client.Get("accounts", anyFiller()) })
}
