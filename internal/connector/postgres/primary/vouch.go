package primary

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
)

const (
	// A word from the control nodes stands for a host that is out of reach for wordLife. The first since it went is waited for during wordWait.
	wordLife = 5 * time.Second
	wordWait = time.Second
)

// Vouch comes before each of the application's requests, so that none which follows a promotion gets a connection to the old primary.
// It waits for an answer from each standby, to a question asked since the call began. One that gives none, and has not shut down, may have
// been promoted, so it fails unless the control nodes, which hear from every process, have since told of no such thing.
func (f *Finder) Vouch(ctx context.Context) error {
	for began := time.Now(); ; {
		f.mu.Lock()
		awaited, err := f.vouchedSince(began)
		answered := f.answered
		f.mu.Unlock()
		if !awaited {
			return err
		}
		select {
		case <-answered:
		case <-time.After(pollGap):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (f *Finder) vouchedSince(began time.Time) (awaited bool, _ error) {
	for _, s := range f.servers() {
		if s.seen.primary || s == f.lone() {
			awaited = f.redial(s, began) || awaited
			continue
		} else if s.unused() {
			continue
		}
		lost, since := s.seen == sighting{} && !s.stopped, s.since
		// Any other failure takes too long, or costs the server too much, to be met for each request.
		if s.latest.Before(began) && !s.silent && (s.err == nil || takesNoConnection(s.err)) {
			if f.look(s, time.Now()); time.Since(s.asked) < patience {
				awaited = true
				continue
			}
			lost, since = true, s.asked
		}
		if heard := f.reigns.Heard(); lost && (heard.Before(since) || time.Since(heard) > wordLife) {
			if awaited = true; time.Since(since) > wordWait {
				return false, fmt.Errorf("%w: %s does not answer, and no control node says whether it has taken over", ErrDisputed, s.address)
			}
		}
	}
	if !awaited {
		_, _ = f.judge() // Doubt ends the term, and the next connection gets the error.
	}
	return awaited, nil
}

// takesNoConnection reports whether a failure is that of a server which is down, or on its way down or up.
func takesNoConnection(err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.ErrUnexpectedEOF) || state.Code(err) == cannotConnectNow
}

// unused reports whether an address has never answered, though another of its host does, as when nothing listens on IPv6.
func (s *server) unused() bool {
	return s.since.IsZero() && slices.ContainsFunc(s.host.servers, func(other *server) bool { return !other.since.IsZero() })
}
