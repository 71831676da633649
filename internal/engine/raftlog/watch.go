package raftlog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidemark/tidemark/internal/base/retry"
)

// A slow call says nothing about its replica, so a Group probes the replicas
// while a call is slow. It abandons the call if its replica leaves a probe
// unanswered for one of these times.
const (
	suspectAfter = 300 * time.Millisecond // while another replica leads
	silentAfter  = time.Second            // while another replica answers
	deadAfter    = 5 * time.Second        // in any case

	probeEvery = 100 * time.Millisecond
	// A lone replica has no other to turn to, so probes would only add to its load.
	probeLoneEvery = 500 * time.Millisecond
)

// remote is a replica as a caller sees it.
type remote struct {
	address string
	conn    *grpc.ClientConn
	dialErr error

	mu      sync.Mutex
	probing chan struct{} // closed when the probe under way ends
	asked   time.Time     // when the last probe began
	seen    view
}

// view is what the probes have shown.
type view struct {
	term       uint64
	leading    bool
	answered   time.Time
	unanswered time.Time // when the first probe after that began, if one has
	err        error
}

func (v view) silence() time.Duration {
	if v.unanswered.IsZero() {
		return 0
	}
	return time.Since(v.unanswered)
}

func (v view) trouble() error {
	if v.err == nil && v.silence() >= suspectAfter {
		return fmt.Errorf("no answer for %s", v.silence().Round(time.Millisecond))
	}
	return v.err
}

func (r *remote) view() view {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.seen
}

// refresh probes the replica, unless it has just been.
func (r *remote) refresh() {
	r.mu.Lock()
	due := r.dialErr == nil && time.Since(r.asked) >= probeEvery
	r.mu.Unlock()
	if due {
		r.probe()
	}
}

// probe starts a probe or joins the one under way.
func (r *remote) probe() (ended <-chan struct{}, began time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.probing == nil {
		r.probing, r.asked = make(chan struct{}), time.Now()
		if r.seen.unanswered.IsZero() {
			r.seen.unanswered = r.asked
		}
		go r.describe()
	}
	return r.probing, r.asked
}

func (r *remote) describe() {
	ctx, cancel := context.WithTimeout(context.Background(), deadAfter)
	defer cancel()
	d, err := r.description(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen.err = err; err == nil {
		r.seen = view{term: d.GetTerm(), leading: d.GetLeading(), answered: time.Now()}
	}
	close(r.probing)
	r.probing = nil
}

// lost reports whether a replica has been silent for too long.
func (g *Group) lost(r *remote) bool {
	mine := r.view()
	silence := mine.silence()
	if silence < suspectAfter {
		return false
	}
	for _, other := range g.replicas {
		v := other.view()
		if other == r || time.Since(v.answered) > suspectAfter {
			continue
		}
		if silence >= silentAfter || v.leading && v.term > mine.term {
			return true
		}
	}
	return silence >= deadAfter
}

var errSilent = status.Error(codes.Unavailable, "the replica has gone silent")

// watched makes a call, and abandons it if its replica is lost.
func (g *Group) watched(ctx context.Context, r *remote, call Call) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	every := probeEvery
	if len(g.replicas) == 1 {
		every = probeLoneEvery
	}
	timer := time.AfterFunc(every, func() {
		// Two sightings in a row, since this process may be the one that was paused.
		for strikes := 0; strikes < 2; strikes++ {
			r.refresh()
			if r.view().silence() >= probeEvery {
				for _, other := range g.replicas {
					other.refresh()
				}
			}
			if retry.Sleep(ctx, every) != nil {
				return
			}
			if !g.lost(r) {
				strikes = -1
			}
		}
		cancel(errSilent)
	})
	defer timer.Stop()
	err := call(ctx, r.conn)
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		return errSilent
	}
	return err
}
