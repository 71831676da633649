package silence

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
)

// This file keeps the client from servers whose heartbeats say nothing of their fitness.

const (
	// A router is put on trial once a call has waited there for so many looks.
	looksAtACall = 3
	// lead is how much later than another router it may pass.
	lead = 2 * time.Second
	// trialTime bounds a test.
	trialTime = 5 * time.Second
)

var errLeftOut = errors.New("the router does not reach the shards, and another does")

// Test asks one server, through a client of its own, whether it is fit.
type Test func(ctx context.Context, address string) error

// Admit has a server whose heartbeat has failed pass a test before the client sees it again.
func (w *Watcher) Admit(test Test) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.admit = test
}

// Compare leaves out a router for as long as it fails a test that another passes.
func (w *Watcher) Compare(test Test) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.compare = test
}

// vet comes before the client is given a connection.
func (w *Watcher) vet(ctx context.Context, address string) error {
	w.mu.Lock()
	s := w.at(address)
	leftOut, failed, admit := s.leftOut, s.failed, w.admit
	if leftOut { // The driver goes on dialling for as long as it is open.
		w.try(s)
	}
	w.mu.Unlock()
	if leftOut {
		return errLeftOut
	} else if !failed || admit == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, trialTime)
	defer cancel()
	return admit(ctx, address)
}

// try begins a router's trial, unless one is under way. It needs the lock.
func (w *Watcher) try(s *server) {
	if s.onTrial || w.compare == nil || len(w.servers) < 2 {
		return
	}
	s.onTrial = true
	test, addresses := w.compare, slices.Collect(maps.Keys(w.servers))
	go func() {
		beaten := isBeaten(test, s.address, addresses)
		w.mu.Lock()
		if s.leftOut = beaten; beaten {
			s.cutOff()
		}
		w.mu.Unlock()
		time.Sleep(lead) // A call may rightly take hours.
		w.mu.Lock()
		defer w.mu.Unlock()
		s.onTrial = false
	}()
}

// isBeaten reports whether another router passes the test, and the suspect has not done so soon after.
func isBeaten(test Test, suspect string, routers []string) (beaten bool) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	passed := make(chan string, len(routers))
	for _, address := range routers {
		go func() {
			if (retry.Pace{First: heartbeat, Longest: heartbeat}).Until(ctx, func() (bool, error) { return test(ctx, address) == nil, nil }) == nil {
				passed <- address
			}
		}()
	}
	for end := time.After(trialTime); ; {
		select {
		case address := <-passed:
			if address == suspect {
				return false
			} else if !beaten {
				beaten, end = true, time.After(lead)
			}
		case <-end:
			return beaten
		}
	}
}
