package governor

import (
	"time"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle"
)

const (
	// A database is full if it runs fullStatements, and its probes wait fullDelay times the allowed growth longer than the quickest did.
	fullStatements, fullDelay = 4, 10 * time.Millisecond
	// costMemory is the time over which the bytes that a read gives in a second are averaged.
	costMemory = time.Second
)

// tickOfWork is what production and the tasks did in a tick. The budget fills in the rest of its Observation.
type tickOfWork struct {
	throttle.Observation
	elapsed  time.Duration
	requests [2]latency.Counts
	// The tasks took so many bytes of the budget, in reads that took so long.
	bytes int64
	took  time.Duration
	nodes int
	workers int
	live  side.Role
	// outside says that there is no migration.
	outside bool
	// Under probes, the application ran so many statements, and the probes had this p99 before the start.
	statements, probedBefore float64
}

// budget runs the controller, and turns its share of the servers' time into bytes.
type budget struct {
	controller throttle.Controller
	decision   throttle.Decision
	probed     bool
	live       side.Role
	gauges     [2]throttle.Gauge
	// before has the gateways' p99 from before the migration.
	before [2]float64
	// quickest is the least mean of a tick's probes.
	quickest float64
	// bytes and seconds are those of the recent reads. fastest is the most bytes a second that the tasks have used.
	bytes, seconds float64
	used           meter
	fastest        float64
}

func (b *budget) step(t tickOfWork) {
	if t.Probed != b.probed {
		*b = budget{probed: t.Probed, before: b.before}
	}
	if t.live != b.live && !t.outside {
		if b.live != "" {
			b.controller, b.quickest = throttle.Controller{}, 0
		}
		b.live = t.live
	}
	before := b.before
	if t.Probed {
		before = [2]float64{t.probedBefore}
		t.Full = b.full(t)
	} else if t.outside {
		before = [2]float64{}
	}
	for kind, counts := range t.requests {
		var tail float64
		t.Waits[kind], tail = b.gauges[kind].Hear(counts, t.elapsed, t.Probed, before[kind])
		if t.Tail = max(t.Tail, tail); t.outside {
			b.before[kind] = b.gauges[kind].Reading().BaselineP99Seconds
		}
	}
	if t.bytes > 0 && t.took > 0 {
		kept := 1 - min(t.elapsed.Seconds()/costMemory.Seconds(), 1)
		b.bytes, b.seconds = b.bytes*kept+float64(t.bytes), b.seconds*kept+t.took.Seconds()
	}
	b.used.add(t.bytes, t.elapsed)
	b.fastest = max(b.fastest, float64(b.used))
	t.Used = float64(t.bytes) / t.elapsed.Seconds() / b.perShare(t.nodes)
	if t.outside {
		b.controller, b.fastest = b.controller.Afresh(), 0
	}
	if b.controller, b.decision = b.controller.Step(t.Observation); b.decision.Undisturbed {
		for kind, counts := range t.requests {
			b.gauges[kind].HearUndisturbed(counts)
		}
	}
	b.controller.Diag(t.Observation, b.decision, b.perShare(t.nodes), t.workers, before, [2]float64{before[0], t.statements})
}

func (b *budget) full(t tickOfWork) bool {
	mean := throttle.MeanSeconds(t.requests[throttle.Reads])
	if mean > 0 && (b.quickest == 0 || mean < b.quickest) {
		b.quickest = mean
	}
	return t.statements >= fullStatements && mean-b.quickest > t.MaxGrowth*fullDelay.Seconds()
}

// perShare is the bytes a second that a whole share of each of so many nodes gives. It is never so little that the least share is below the floor.
func (b *budget) perShare(nodes int) float64 {
	each := throttle.FloorBytesPerSecond / throttle.LeastShare
	if b.seconds > 0 {
		each = max(each, b.bytes/b.seconds)
	}
	return each * float64(max(nodes, 1))
}

// bytesPerSecond is what the share comes to, or 0 if there is no limit.
func (b *budget) bytesPerSecond(nodes int) float64 { return b.decision.Share * b.perShare(nodes) }
