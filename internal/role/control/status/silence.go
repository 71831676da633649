package status

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// answerTime is how long a server has before it is named.
const answerTime = 2 * time.Second

// silence has the parts of each side that did not answer at the latest look.
type silence struct {
	mu    sync.Mutex
	parts map[side.Role][]side.Part
}

func (s *silence) of(role side.Role) []side.Part {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.parts[role]
}

// Diagnosis is the chore that finds out which servers do not answer. It calls a side only while something is amiss.
func (r *Reporter) Diagnosis() duty.Chore {
	return duty.Chore{What: "find what does not answer", Every: time.Second, Do: func(ctx context.Context, now schedule.Situation) error {
		amiss := len(r.term.Notices.Failures()) > 0 || now.State.Working() && r.term.Board.Replication().Lag > answerTime
		ctx, cancel := context.WithTimeout(ctx, answerTime)
		defer cancel()
		return duty.OnBothSides(func(role side.Role) error {
			var parts []side.Part
			if amiss || len(r.silence.of(role)) > 0 {
				parts = side.Silent(ctx, now.Sides.Side(role))
			}
			r.silence.mu.Lock()
			defer r.silence.mu.Unlock()
			r.silence.parts[role] = parts
			return nil
		})
	}}
}

func trouble(parts []side.Part) string {
	const mostNamed = 3
	var names []string
	for _, part := range parts[:min(len(parts), mostNamed)] {
		names = append(names, part.Name)
	}
	switch text := strings.Join(names, ", "); {
	case len(parts) == 0:
		return ""
	case text == "":
		return "it does not answer"
	case len(parts) == 1:
		return text + " does not answer"
	case len(parts) > mostNamed:
		return fmt.Sprintf("%s and %d more do not answer", text, len(parts)-mostNamed)
	default:
		return text + " do not answer"
	}
}

func (r *Reporter) databases(sides *plan.Sides) map[side.Role]api.Database {
	return map[side.Role]api.Database{
		side.Source: {Name: spec.Describe(sides.File.Source.URL), Trouble: trouble(r.silence.of(side.Source))},
		side.Target: {Name: spec.Describe(sides.File.Target.URL), Trouble: trouble(r.silence.of(side.Target))},
	}
}

// Outage says why no flag will get a rollback through, if the target lacks a part that it needs. It blocks nothing by itself.
func (r *Reporter) Outage(state *plan.State) []string {
	parts := r.silence.of(side.Target)
	switch {
	case state.Stage != plan.Running || state.Live != side.Target:
	case slices.ContainsFunc(parts, func(p side.Part) bool { return !p.Spare }):
		return []string{fmt.Sprintf("the target is live, but %s: %v", trouble(parts), api.ErrWithoutTarget)}
	case r.term.TargetUnopened():
		return []string{fmt.Sprintf("the target is live, but cannot be opened: %v", api.ErrWithoutTarget)}
	}
	return nil
}
