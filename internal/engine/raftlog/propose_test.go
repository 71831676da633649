package raftlog

import (
	"testing"
	"time"
)

func TestPatientProposalsWaitOnlyInCompany(t *testing.T) {
	l := &Log{wake: make(chan struct{}, 1)}
	for i, step := range []struct {
		patience time.Duration
		wakes    bool
	}{{time.Hour, true}, {time.Hour, false}, {time.Hour, false}, {0, true}} {
		l.queued = append(l.queued, nil)
		if l.wakeWithin(step.patience); len(l.wake) > 0 != step.wakes {
			t.Fatalf("proposal %d: woke the loop: %t, want %t", i, !step.wakes, step.wakes)
		} else if step.wakes {
			l.queued = nil
			<-l.wake
		}
	}
	l.queued, l.lastPatient = []*Proposal{nil}, time.Now().Add(time.Hour)
	l.wakeWithin(time.Millisecond)
	<-l.wake
}
