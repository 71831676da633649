package switches

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/status"
)

const (
	// Writes are slowed once replay's rate has been measured for gaugeTime.
	gaugeTime = time.Second
	// Slowing is given up after a gainTime in which replay has not gained on the gateways, and after slowingTime at the latest.
	gainTime    = 15 * time.Second
	slowingTime = 5 * time.Minute
	// A gateway that has been silent for demandMemory has no share.
	demandMemory = 2 * time.Second
)

// valve shares a rate of writes among the gateways, by what each is asked for.
// A share lasts until the gateway's next report, so a leader that is lost slows nothing.
type valve struct {
	mu sync.Mutex
	// opsPerSecond is 0 while the valve is open.
	opsPerSecond float64
	demands      map[string]demand
	admittedOps  int64
}

type demand struct {
	ops int64
	at  time.Time
}

// WriteShare takes a gateway's report, and returns how many ops that write it may admit each second, or 0 for all.
func (s *Switcher) WriteShare(traffic api.Traffic) float64 {
	s.onSource.Store(traffic.Gateway, traffic.OnSource)
	v := &s.valve
	v.mu.Lock()
	defer v.mu.Unlock()
	v.admittedOps += traffic.AdmittedOps
	v.demands[traffic.Gateway] = demand{traffic.OfferedOps + 1, time.Now()}
	maps.DeleteFunc(v.demands, func(_ string, d demand) bool { return time.Since(d.at) > demandMemory })
	var total int64
	for _, d := range v.demands {
		total += d.ops
	}
	return v.opsPerSecond * float64(traffic.OfferedOps+1) / float64(total)
}

// set returns how many ops the gateways have admitted so far.
func (v *valve) set(opsPerSecond float64) (admittedOps int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.opsPerSecond = opsPerSecond
	return v.admittedOps
}

// slowWrites has the gateways admit half of replay's rate, and returns once the lag is small. Its caller opens the valve again.
func (s *Switcher) slowWrites(ctx context.Context, request api.SwitchRequest) error {
	first, began := s.term.Board.Replication(), time.Now()
	looked, lead := began, first.Replay.Changes-s.valve.set(0)
	return retry.Until(ctx, func() (bool, error) {
		feeds, rate := s.term.Board.Replication(), 0.0
		if lasting, _ := s.status.Blockers(s.term.Latest().State, request.Waivers); len(lasting) > 0 {
			return true, refusal(request.To, lasting...)
		} else if feeds.DrainLag <= status.MaxLag && feeds.Starting == 0 {
			return true, nil
		}
		if time.Since(began) >= gaugeTime {
			rate = float64(feeds.Replay.Changes-first.Replay.Changes) / time.Since(began).Seconds() / 2
			if rate == 0 && len(s.status.Outage(s.term.Latest().State)) > 0 {
				return true, refusal(request.To, "replay stands still, however slow the writes")
			}
		}
		ahead := feeds.Replay.Changes - s.valve.set(rate)
		if time.Since(looked) < gainTime {
			return false, nil
		} else if ahead > lead && time.Since(began) < slowingTime {
			looked, lead = time.Now(), ahead
			return false, nil
		}
		return true, refusal(request.To, fmt.Sprintf("lag is still %.1f s after the gateways' writes were slowed for %.0f s; stop the writers that bypass the gateways, or %s",
			feeds.Lag.Seconds(), time.Since(began).Seconds(), status.LongerPause))
	})
}
