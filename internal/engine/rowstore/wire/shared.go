package wire

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
)

// fewCallers are no crowd: the next call does not wait after theirs. During a
// switch they are a gateway's scouts, and writes wait for what those find.
const fewCallers = 2

// SharedStatus lets concurrent callers share one call for the primary's status.
type SharedStatus struct {
	ask func() (*rowpb.StatusReply, error)
	gap time.Duration

	mu sync.Mutex
	// asking says that a call is under way. Those who come meanwhile cannot use
	// its answer, and share the next.
	asking bool
	next   *statusCall
}

type statusCall struct {
	callers int
	done    chan struct{}
	reply   *rowpb.StatusReply
	err     error
}

// Status returns the primary's position and fence as of some moment during the
// call. The reply is shared, and must not be changed.
func (s *SharedStatus) Status(ctx context.Context) (*rowpb.StatusReply, error) {
	s.mu.Lock()
	if s.next == nil {
		s.next = &statusCall{done: make(chan struct{})}
	}
	call := s.next
	call.callers++
	if !s.asking {
		s.asking = true
		go s.serve()
	}
	s.mu.Unlock()
	select {
	case <-call.done:
		return call.reply, call.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *SharedStatus) serve() {
	for {
		s.mu.Lock()
		call := s.next
		s.next, s.asking = nil, call != nil
		s.mu.Unlock()
		if call == nil {
			return
		}
		began := time.Now()
		call.reply, call.err = s.ask()
		close(call.done)
		if call.callers > fewCallers {
			time.Sleep(s.gap - time.Since(began))
		}
	}
}
