package serve

import (
	"context"
	"sync"
	"time"
)

// A reading that takes readingOverdue is not waited out: it may be at a frozen primary, whose successor would answer.
// No call goes by one that began readingStale before it, and one that takes readingTimeout would be too old for any.
const (
	ReadingOverdue = time.Second
	ReadingStale   = 5 * time.Second
	ReadingTimeout = 2 * ReadingStale
)

// SharedReading gives each call a value that was read after the call came. All the calls that come during one
// reading share the next, so the server is asked once at a time however many there are.
type SharedReading[T any] struct {
	mu sync.Mutex
	// latest may be under way. good is the latest that has succeeded.
	latest, good *round[T]
	// unanswered is when the first reading after good began, or the first after a long rest.
	unanswered time.Time
}

// round is one reading.
type round[T any] struct {
	number int
	began  time.Time
	// done is closed once the rest is set.
	done  chan struct{}
	ended bool
	value T
	err   error
}

// last returns what was read last, or the zero value.
func (s *SharedReading[T]) last() (value T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.good != nil {
		value = s.good.value
	}
	return value
}

// Arrival is when a call came, and the number of the last reading that had begun by then.
type Arrival struct {
	at     time.Time
	before int
}

// Arrive notes a caller's arrival, against which a reading's age is judged.
func (s *SharedReading[T]) Arrive() Arrival {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest == nil {
		return Arrival{at: time.Now()}
	}
	return Arrival{time.Now(), s.latest.number}
}

// ArriveBeforeSilence dates a call back to when the server fell silent, if it has been asked ever since.
// The reading from just before then serves for as long as that lasts.
func (s *SharedReading[T]) ArriveBeforeSilence() Arrival {
	call := s.Arrive()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.silent() {
		call.at = s.unanswered
	}
	return call
}

// silent needs the lock.
func (s *SharedReading[T]) silent() bool {
	return s.latest != s.good && time.Since(s.latest.began) <= ReadingStale
}

// prompt begins a reading unless one is under way, and does not wait for it.
func (s *SharedReading[T]) prompt(ctx context.Context, read func(context.Context) (T, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest == nil || s.latest.ended {
		s.begin(ctx, read)
	}
}

// Since waits for a reading that began after a call came. With patience, it makes do with a recent one once the server has given none for that long.
func (s *SharedReading[T]) Since(ctx context.Context, call Arrival, patience time.Duration, read func(context.Context) (T, error)) (none T, _ error) {
	came, before := call.at, call.before
	s.mu.Lock()
	for awaited := new(round[T]); ; s.mu.Lock() {
		good, failed := s.good, awaited.number > before && awaited.err != nil
		if good != nil && good.number > before {
			s.mu.Unlock()
			return good.value, nil
		} else if !failed && (s.latest == nil || s.latest.ended || time.Since(s.latest.began) >= ReadingOverdue) {
			s.begin(ctx, read)
		}
		wait, failure := ReadingOverdue-time.Since(s.latest.began), awaited.err
		recent := patience > 0 && good != nil && came.Sub(good.began) <= ReadingStale
		if recent {
			wait = min(wait, patience-time.Since(s.unanswered))
		}
		recent = recent && (failed || time.Since(s.unanswered) >= patience)
		awaited = s.latest
		s.mu.Unlock()
		if recent {
			return good.value, nil
		} else if failed {
			return none, failure
		}
		select {
		case <-awaited.done:
		case <-time.After(wait):
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
}

// begin needs the lock.
func (s *SharedReading[T]) begin(ctx context.Context, read func(context.Context) (T, error)) {
	r := &round[T]{number: 1, began: time.Now(), done: make(chan struct{})}
	if !s.silent() {
		s.unanswered = r.began
	}
	if s.latest != nil {
		r.number += s.latest.number
	}
	s.latest = r
	go func() {
		defer close(r.done)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ReadingTimeout)
		defer cancel()
		value, err := read(ctx)
		s.mu.Lock()
		defer s.mu.Unlock()
		if r.ended, r.value, r.err = true, value, err; err == nil && (s.good == nil || r.number > s.good.number) {
			s.good = r
		}
	}()
}

// readingPatience is how long the gateway waits for a reading before it goes by the one before. Behind routers the config servers
// answer those, and a plain driver goes on through their failover too. A replica set has the rows where it has the rest.
func (s *Server) readingPatience() time.Duration {
	if s.Sharded() {
		return ReadingOverdue / 2
	}
	return 0
}
