// Package retry is the one way to wait and try again. Which errors are worth
// another try is for side.Classify to say.
package retry

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

// Pace is how soon something is tried again. Each pause is a quarter longer than
// the last, up to Longest. A try that itself took longer than that starts over at First.
type Pace struct {
	First, Longest time.Duration
	// Scatter shortens each pause at random, for callers that failed by running into each other.
	Scatter bool
}

// Quick suits a wait that somebody feels, such as one in a switch's pause.
var Quick = Pace{First: time.Millisecond, Longest: 50 * time.Millisecond}

// Fixed returns the pace whose pauses are all alike.
func Fixed(pause time.Duration) Pace { return Pace{First: pause, Longest: pause} }

// Sleep waits for d, and returns the context's error if that ends first.
func Sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Until is Quick.Until.
func Until(ctx context.Context, try func() (done bool, err error)) error {
	return Quick.Until(ctx, try)
}

// Within reports whether a condition comes to hold in time, for a caller that has no context.
func Within(limit time.Duration, holds func() bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return Until(ctx, func() (bool, error) { return holds(), nil }) == nil
}

// Until calls try until it is done or ctx ends. It returns the error of the last
// call that ran its course, along with the context's if that ended it.
func (p Pace) Until(ctx context.Context, try func() (done bool, err error)) error {
	var cause error
	for pause := p.First; ; pause = min(pause+pause/4, p.Longest) {
		began := time.Now()
		done, err := try()
		if done {
			return err
		}
		// A call that the deadline cut short says less than the one before it.
		if cause == nil || ctx.Err() == nil {
			cause = err
		}
		if time.Since(began) > p.Longest {
			pause = p.First
		}
		wait := pause
		if p.Scatter {
			wait = rand.N(pause + 1)
		}
		if ended := Sleep(ctx, wait); ended != nil {
			if cause == nil {
				return ended
			}
			return fmt.Errorf("%w (%w)", cause, ended)
		}
	}
}

// Times calls try until it succeeds, ctx ends, or it has failed so many times.
func (p Pace) Times(ctx context.Context, tries int, try func() error) error {
	return p.Until(ctx, func() (bool, error) {
		err := try()
		tries--
		return err == nil || tries <= 0, err
	})
}
