package main

import (
	"slices"
	"strings"
	"testing"
)

func TestPhasesFollowTheStatusUntilReady(t *testing.T) {
	line := &timeline{trial: &trial{rig: &rig{}}}
	line.tool = &tidemark{trial: line.trial}
	for _, name := range []string{warmUpPhase, controlPhase, startingPhase} {
		line.enter(name)
	}
	for _, s := range []status{
		{Phase: "aborted"}, {Phase: "starting"}, {Phase: "copying"}, {Phase: "copying", LagSeconds: 3}, {Phase: "verifying"},
		{Phase: "copying"}, {Phase: "replicating", Ready: true}, {Phase: "replicating"},
	} {
		line.observe(s)
	}
	phases := line.end(true).Phases
	var names []string
	for _, p := range phases {
		names = append(names, p.Name)
	}
	if want := []string{controlPhase, startingPhase, "copying", "verifying", steadyPhase}; !slices.Equal(names, want) {
		t.Fatalf("the phases are %v, not %v", names, want)
	}
	if phases[2].LagSeconds != 3 || !phases[4].Unfinished {
		t.Errorf("the lag or the failure is missing: %+v", phases)
	}
}

func TestTimeToCutoverLeavesOutTheSteadyPhase(t *testing.T) {
	phases := []phase{{Name: controlPhase, Seconds: 8}, {Name: startingPhase, Seconds: 30}, {Name: steadyPhase, Seconds: 8}, {Name: cutoverPhase, Seconds: 2}}
	if text := phaseTable(result{Phases: phases}); !strings.HasSuffix(text, "start to cutover 32.0 s\n") {
		t.Error(text)
	}
	phases[3].Unfinished = true
	if text := phaseTable(result{Phases: phases}); !strings.HasSuffix(text, "no cutover\n") {
		t.Error(text)
	}
}

func TestMilestonesAreWhenEachShareWasFirstSeen(t *testing.T) {
	m := milestones{}
	for second, copied := range []float64{0.2, 0.6, 0.4, 0.7, 1, 1} {
		m.observe(status{Copy: progress{Fraction: copied}}, float64(second))
	}
	if got := m.String(); got != "half, 90% and all rows copied at [1.0 4.0 4.0] s\n" {
		t.Error(got)
	}
}
