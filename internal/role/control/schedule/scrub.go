package schedule

import (
	"cmp"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Pass is one reading of all that a node stores.
type Pass struct {
	Started  time.Time `json:"started,omitzero"`
	Finished time.Time `json:"finished,omitzero"`
	Bytes    int64     `json:"bytes,omitempty"`
}

// Passes is how far one node's scrub has come.
type Passes struct {
	// Current is under way, and goes on from Resume, unless it has yet to start.
	Current Pass   `json:"current,omitzero"`
	Resume  []byte `json:"resume,omitempty"`
	Last    Pass   `json:"last,omitzero"`
	// Period is the time from the end of the pass before to the end of Last.
	Period time.Duration `json:"period,omitempty"`
}

// After returns the passes after a step that began at some time.
func (p Passes) After(began time.Time, step side.ScrubStep) Passes {
	p.Current.Started = cmp.Or(p.Current.Started, began.UTC())
	p.Current.Bytes += step.Bytes
	if p.Resume = step.Resume; len(p.Resume) > 0 {
		return p
	}
	p.Current.Finished = time.Now().UTC()
	return Passes{Last: p.Current, Period: periodSince(p.Last.Finished)}
}

// periodSince is 0 if there was no earlier pass.
func periodSince(finished time.Time) time.Duration {
	if finished.IsZero() {
		return 0
	}
	return time.Since(finished)
}

// Passes returns how far a node's scrub has come.
func (b *Board) Passes(role side.Role, node int) Passes {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.progress.Scrubs[role][node]
}

// SetPasses records how far a node's scrub has come.
func (b *Board) SetPasses(migration string, role side.Role, node int, passes Passes) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if migration != b.progress.Migration {
		return
	}
	if b.progress.Scrubs == nil {
		b.progress.Scrubs = map[side.Role]map[int]Passes{side.Source: {}, side.Target: {}}
	}
	b.progress.Scrubs[role][node] = passes
}

// Scrubs sums up each side's search for silent damage.
func (b *Board) Scrubs() (scrubs []api.Scrub) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.State.Stage != plan.Running {
		return nil
	}
	for _, role := range []side.Role{side.Source, side.Target} {
		scrub, all := api.Scrub{Side: role, Method: api.Checksums}, []Passes(nil)
		if scrubber := b.Sides.Side(role).As.Scrubber; scrubber != nil {
			for node := range scrubber.ScrubNodes() {
				all = append(all, b.progress.Scrubs[role][node])
			}
		} else {
			scrub.Method, all = api.RepeatedSweep, b.sweeps()
		}
		scrubs = append(scrubs, b.sumUp(scrub, all))
	}
	return scrubs
}

func (b *Board) sumUp(scrub api.Scrub, all []Passes) api.Scrub {
	whole := true
	for _, p := range all {
		whole = whole && p.Period > 0
		scrub.Bytes += p.Last.Bytes
		scrub.AgeSeconds = max(scrub.AgeSeconds, time.Since(cmp.Or(p.Last.Started, b.State.Started)).Abs().Seconds())
		scrub.PeriodSeconds = max(scrub.PeriodSeconds, p.Period.Seconds(), periodSince(p.Last.Finished).Seconds())
	}
	if !whole {
		scrub.PeriodSeconds = 0
	}
	return scrub
}
