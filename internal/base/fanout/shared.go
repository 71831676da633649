package fanout

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/chansync"
)

// Shared lets all who wait to ask one question have one answer. The zero Shared is ready, and safe for concurrent use.
type Shared[T any] struct {
	once sync.Once
	turn chansync.Lock
	// begun counts the calls. The latest that succeeded had the number answered, which like answer is under turn.
	begun    atomic.Uint64
	answered uint64
	answer   T
}

// Ask returns the answer to a call of ask that began after Ask did. It shares no error.
func (s *Shared[T]) Ask(ctx context.Context, ask func(context.Context) (T, error)) (answer T, err error) {
	s.once.Do(func() { s.turn = chansync.NewLock() })
	earlier := s.begun.Load()
	if err := s.turn.Acquire(ctx); err != nil {
		return answer, err
	}
	defer s.turn.Release()
	if s.answered > earlier {
		return s.answer, nil
	}
	number := s.begun.Add(1)
	if answer, err = ask(ctx); err == nil {
		s.answered, s.answer = number, answer
	}
	return answer, err
}
