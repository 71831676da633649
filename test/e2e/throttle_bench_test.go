package e2e

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/spec"
)

var rounds = flag.Int("rounds", 3, "times that each kind of stretch is measured")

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
		s.adjust(percent, bytesPerSecond)
		during()
		s.adjust(defaultSlowdown, 1)
	} else {
		s.start(func(file *spec.File) { file.MaxSlowdownPercent, file.MaxBytesPerSecond = &percent, bytesPerSecond })
		during()
		s.abort()
	}
	time.Sleep(time.Second)
}

// BenchmarkThrottle compares production's p99 through whole migrations, from start to ready, with that in the
// stretches around them. Two halves of those are compared with each other, which shows the noise.
func BenchmarkThrottle(b *testing.B) {
	eachScene(b, func(s *scene) {
		p, all := s.peak(0, *peakWrites), s.loadFindings()
		rest := func(half string) {
			for range 2 {
				s.feel(all.of("no migration"), p, lasting(2))
				s.feel(all.of(half), p, lasting(2))
			}
		}
		for range *rounds {
			rest("the same")
			s.migrate(defaultSlowdown, 0, func() { s.feel(all.of("throttled"), p, untilReady) })
			rest("the same")
			if !s.routed {
				s.migrate(defaultSlowdown, 1, func() { s.feel(all.of("replay alone"), p, lasting(8)) })
			}
			s.migrate(0, 0, func() { s.feel(all.of("not throttled"), p, untilReady) })
		}
		s.report(all)
		fmt.Printf("each throttled: %.2f\n", all.of("throttled").P99s)
	})
}
