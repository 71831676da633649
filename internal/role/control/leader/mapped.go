package leader

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// followTime is how long Mapped waits for the schema to be looked at again.
const followTime = 10 * time.Second

// Mapped implements api.GetMapped.
func (l *Leader) Mapped(ctx context.Context, _ api.Nothing) (api.Mapped, error) {
	look, cancel := context.WithTimeout(ctx, followTime)
	defer cancel()
	_ = l.term.Rounds.Await(look) // Another duty may hang. The caller compares the columns with the source's.
	state, err := l.term.Refresh(ctx)
	if err != nil {
		return api.Mapped{}, err
	}
	p, err := l.term.Plan(ctx)
	if err != nil || p.Migration == "" {
		return api.Mapped{}, err
	}
	mapped := api.Mapped{Migration: p.Migration, Name: p.File.Name, Target: spec.Place(p.File.Target.URL), Running: p.Tables, Moved: p.Moved()}
	if state.Over() {
		ended := p.Ended(state.Live)
		ended.File.Target = p.File.Target
		mapped.Running, mapped.Moved = nil, ended.Moved()
	}
	return mapped, nil
}
