package budget

import (
	"slices"
	"sync"
)

// turnstile lets a few callers in at a time: the heaviest first, and equals in the order in which they came.
type turnstile struct {
	mu      sync.Mutex
	inside  int
	waiting []waiter
}

type waiter struct {
	weight float64
	admit  chan struct{}
}

func (s *turnstile) enter(weight float64, limit int) {
	s.mu.Lock()
	if s.inside < limit {
		s.inside++
		s.mu.Unlock()
		return
	}
	place := len(s.waiting)
	for place > 0 && s.waiting[place-1].weight < weight {
		place--
	}
	admit := make(chan struct{})
	s.waiting = slices.Insert(s.waiting, place, waiter{weight, admit})
	s.mu.Unlock()
	<-admit
}

func (s *turnstile) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) == 0 {
		s.inside--
		return
	}
	close(s.waiting[0].admit)
	s.waiting = s.waiting[1:]
}
