package drift

import (
	"maps"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// longestRound bounds the wait for a slow lane, and how long a question is remembered.
const longestRound = 5 * time.Minute

// pace learns from late answers which lanes are slow, as they are over large rows or
// a slow link. A question that is never answered teaches nothing: its worker may be gone.
type pace struct {
	mu        sync.Mutex
	questions map[uint64]question
	// slowUntil is how long each lane's next answer is worth waiting for.
	slowUntil map[side.Lane]time.Time
}

type question struct {
	lane  side.Lane
	asked time.Time
}

func newPace() *pace {
	return &pace{questions: map[uint64]question{}, slowUntil: map[side.Lane]time.Time{}}
}

func (p *pace) ask(id uint64, lane side.Lane) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.questions[id] = question{lane, time.Now()}
}

func (p *pace) hear(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if q, known := p.questions[id]; known {
		p.slowUntil[q.lane] = time.Now().Add(2 * time.Since(q.asked))
		delete(p.questions, id)
	}
}

// slow reports whether any of the open questions is for a lane that is slow and still at work.
func (p *pace) slow(open map[uint64]bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id := range open {
		if q, known := p.questions[id]; known && time.Now().Before(p.slowUntil[q.lane]) {
			return true
		}
	}
	return false
}

func (p *pace) forgetOld() {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.questions, func(_ uint64, q question) bool { return time.Since(q.asked) > longestRound })
}
