package e2e

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/spec"
)

var capUnit = flag.Int64("cap-unit", 5, "BenchmarkBudget tries caps of 2 and 6 times so many MB/s")

const defaultSlowdown = 10

func held(file *spec.File) { file.MaxBytesPerSecond = 1 }

// peak starts the traffic, and waits until it is steady.
func (s *scene) peak(share, writesPerSecond int) production {
	if s.routed && s.status().Name == "" {
		s.start(held)
	}
	p := s.traffic(share, writesPerSecond)
	time.Sleep(5 * time.Second)
	return p
}

// migrate runs a whole migration, or a whole recopy where the application cannot do without a
// migration. It leaves the source as it found it: with no migration, or with one that is held.
func (s *scene) migrate(percent int, bytesPerSecond int64, during func()) {
	if s.routed {
		s.recopy()
		time.Sleep(time.Second)
		s.adjust(percent, bytesPerSecond)
		during()
		s.adjust(defaultSlowdown, 1)
	} else {
		s.start(func(file *spec.File) { file.MaxSlowdownPercent, file.MaxBytesPerSecond = &percent, bytesPerSecond })
		// A wait for the target's set-up would water the result down.
		for bytesPerSecond != 1 && s.status().Copy.Rows == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		during()
		s.abort()
	}
	time.Sleep(time.Second)
}

// compare has rounds of a throttled stretch between stretches with no work, and one stretch that is not throttled.
func (s *scene) compare(p production, work func(f *felt, percent int)) {
	baseline := map[bool]string{false: "no migration", true: "replay alone"}[s.routed]
	var all findings
	// Alternate blocks are kept apart, so that their difference shows the noise.
	rest := func() {
		for range 2 {
			s.feel(all.of(baseline), p, lasting(2))
			s.feel(all.of("the same"), p, lasting(2))
		}
	}
	for range *rounds {
		rest()
		work(all.of("throttled"), defaultSlowdown)
		if rest(); !s.routed {
			s.migrate(defaultSlowdown, 1, func() { s.feel(all.of("replay alone"), p, lasting(6)) })
		}
		if s.readLog != nil {
			s.readLog(func() { s.feel(all.of("pg_recvlogical"), p, lasting(6)) })
		}
	}
	work(all.of("not throttled"), 0)
	s.report(all)
}

// BenchmarkThrottle compares production's p99 through whole migrations, from start to ready, with that around them.
func BenchmarkThrottle(b *testing.B) {
	eachScene(b, func(s *scene) {
		p := s.peak(0, *peakWrites)
		s.compare(p, func(f *felt, percent int) { s.migrate(percent, 0, func() { s.feel(f, p, untilReady) }) })
	})
}

// BenchmarkTogether has copy, sweep and scrub run at once: the largest table is copied again while all the
// others are swept. A stretch lasts until the copy has ended.
func BenchmarkTogether(b *testing.B) {
	eachScene(b, func(s *scene) {
		p := s.peak(0, *peakWrites)
		s.compare(p, func(f *felt, percent int) {
			s.migrate(0, 0, func() {
				s.feel(new(findings).of(""), p, untilReady)
				s.adjust(percent, 1)
				s.recopy(s.largest)
				time.Sleep(time.Second)
				ctx, cancel := context.WithCancel(s.b.Context())
				defer cancel()
				go func() { _, _ = api.Verify.Do(ctx, s.control, api.VerifyRequest{Full: true}) }()
				time.Sleep(3 * time.Second)
				s.adjust(percent, 0)
				s.feel(f, p, func(elapsed time.Duration, status api.Status) bool {
					return status.Copy.Fraction == 1 || elapsed >= *longestStretch
				})
			})
		})
	})
}

// BenchmarkBudget follows one long migration while the cap and the traffic change. Its first line is at a fifth
// of the peak, so the growth of the lines at the peak means nothing.
func BenchmarkBudget(b *testing.B) {
	eachScene(b, func(s *scene) {
		var all findings
		fifth := s.peak(0, *peakWrites/5)
		stage := func(name string, seconds time.Duration) { s.feel(all.of(name), fifth, lasting(seconds)) }
		stage("a fifth, idle", 6)
		rest := s.peak(1, *peakWrites*4/5)
		if !s.routed {
			s.start(held)
		}
		s.adjust(defaultSlowdown, 0)
		stage("climb", 5)
		stage("peak", 15)
		for _, megabytes := range []int64{2, 6} {
			s.adjust(defaultSlowdown, megabytes*1e6**capUnit)
			time.Sleep(time.Second)
			stage(fmt.Sprintf("cap of %d", megabytes**capUnit), 4)
		}
		s.adjust(defaultSlowdown, 0)
		check(s.b, rest.Stop(s.b.Context()))
		stage("traffic falls", 8)
		stage("a fifth", 16)
		s.adjust(defaultSlowdown, 1)
		time.Sleep(time.Second)
		stage("a fifth, idle", 6)
		check(s.b, fifth.Stop(s.b.Context()))
		s.adjust(defaultSlowdown, 0)
		time.Sleep(3 * time.Second)
		stage("no traffic", 3)
		s.report(all)
	})
}
