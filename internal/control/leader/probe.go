package leader

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
)

const (
	probeInterval = 25 * time.Millisecond
	// probeTimeout also bounds the probes in flight.
	probeTimeout = time.Second
	// An application bypasses the gateways if they serve under bypassPerSecond
	// requests while the log has several times as many changes.
	bypassPerSecond = 20
)

func bypassed(before bool, requests, changes meter) bool {
	if before {
		return requests < 2*bypassPerSecond && changes > bypassPerSecond
	}
	return requests < bypassPerSecond && changes > 4*bypassPerSecond
}

// probe times one read of a recently written key on the live side, in place of
// the application's own requests. It does not wait for the answer, so that a
// slow side is probed as often as a quick one.
func (l *Leader) probe(ctx context.Context, now schedule.Situation) error {
	g := &l.governor
	g.mu.Lock()
	probing := g.probing
	g.mu.Unlock()
	sample, ok := l.hot.any()
	table := now.Sides.Table(sample.Table)
	if !probing || !ok || table == nil || !now.State.Working() || now.State.Switch != nil || now.State.MaxSlowdownPercent == 0 {
		return retry.Sleep(ctx, 2*tickInterval)
	}
	l.duties.Go(func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
		defer cancel()
		started := time.Now()
		_, _, err := now.Direction.Live.Lookup(ctx, side.LookupRequest{Table: table, Keys: []record.Key{sample.Key}, KeysOnly: true})
		if err == nil || ctx.Err() != nil {
			g.probes.Record(time.Since(started))
		}
	})
	return nil
}
