package governor

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// The gateways have no traffic to speak of under leastPerSecond requests.
	leastPerSecond = 20
	// The live side is lightly loaded under lightPerSecond requests and lightStatements running on average.
	// Once it has been busy, both have to fall to calmPart of that.
	lightPerSecond, lightStatements, calmPart = 1000, 0.5, 0.7

	// A side's activity is the mean of about sampleMemory samples. The first few are taken in a hurry.
	sampleMemory, firstSamples                  = 30, 8
	hurriedSampling, busySampling, calmSampling = 20 * time.Millisecond, 100 * time.Millisecond, time.Second

	// Every worker reports within reportTime.
	reportTime = 1500 * time.Millisecond
)

// load is how busy the application keeps the live side.
type load struct {
	// requests are the gateways', and changes the log's, of which there have been logged.
	requests, changes meter
	logged            int64
	// statements is the mean of so many samples of a Prober, and apart is from the latest.
	statements float64
	samples    int
	apart      bool
	// bypassed says that the application has traffic, and that the gateways do not see it.
	busy, bypassed bool
	// roomy and crowded are when a worker last reported Room, and when one last did not.
	roomy, crowded time.Time
}

func (l *load) noteRoom(room bool) {
	if room {
		l.roomy = time.Now()
	} else {
		l.crowded = time.Now()
	}
}

func (l *load) note(activity side.Activity) {
	l.samples++
	l.statements += (float64(activity.Statements) - l.statements) / float64(min(max(l.samples, firstSamples), sampleMemory))
	l.apart = activity.ScansApart
}

func (l *load) forgetActivity() { l.statements, l.samples, l.apart = 0, 0, false }

// count takes the requests of a tick, and all changes so far.
func (l *load) count(state *plan.State, requests, logged int64, elapsed time.Duration) {
	l.requests.add(requests, elapsed)
	l.changes.add(max(logged-l.logged, 0), elapsed)
	if l.logged = logged; state.Stage != plan.Running {
		l.forgetActivity()
	}
	weight := float64(max(l.requests, l.changes)) / lightPerSecond
	if l.samples > 0 {
		weight = max(float64(l.requests)/lightPerSecond, l.statements/lightStatements)
	}
	l.busy = weight >= 1 || l.busy && weight >= calmPart
	if l.bypassed {
		l.bypassed = l.requests < 2*leastPerSecond && (l.busy || l.changes > leastPerSecond)
	} else {
		l.bypassed = l.requests < leastPerSecond && (l.busy || l.changes > 4*leastPerSecond)
	}
	l.bypassed = l.bypassed && state.Stage == plan.Running
}

// exemption says why the brake is not needed, or is empty.
func (g *Governor) exemption() string {
	switch l := &g.load; {
	case l.apart:
		return "scans go to a standby"
	case !l.busy:
		return "the live side is lightly loaded"
	case g.demand.Nodes > 0 && l.roomy.Sub(l.crowded) > reportTime:
		return "not braked, since the work keeps to cores that production does not need"
	}
	return ""
}

// sample asks a Prober once what it is doing.
func (g *Governor) sample(ctx context.Context, now schedule.Situation) (pause time.Duration, _ error) {
	prober := now.Direction.Live.As.Prober
	if prober == nil || now.State.MaxSlowdownPercent == 0 {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.load.forgetActivity()
		return duty.Tick, nil
	}
	activity, err := prober.Activity(ctx)
	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil { // Whoever else uses the side reports its failures.
		g.load.note(activity)
	}
	switch {
	case g.load.samples < firstSamples && err == nil:
		return hurriedSampling, nil
	case g.demand.Busy && !g.load.apart:
		return busySampling, nil
	}
	return calmSampling, nil
}
