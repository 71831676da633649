package standing

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// attempt is the record's in every test.
const attempt = 2

var (
	roles     = []side.Role{side.Source, side.Target}
	errSilent = errors.New("no answer")
	silent    = Shard{Err: errSilent}
	absent    = at(0, 0)
)

// at returns a shard of a store that applications reach by themselves.
func at(attempt uint64, step side.FenceStep) Shard {
	return Shard{Standing: side.Standing{Fence: side.Fence{Attempt: attempt, Step: step}}, Direct: true}
}

func unfinished(s Shard) Shard { s.Unfinished = true; return s }
func builtIn(s Shard) Shard    { s.Direct = false; return s }

// scene is a record, and all that the sides would show if asked. Unless told otherwise they bear the record out.
type scene struct {
	Record
	shows map[Probe]Reading
	// asked has what the latest decision read.
	asked map[Probe]Reading
}

func running(live side.Role) *scene {
	return &scene{shows: map[Probe]Reading{}, Record: Record{
		State: &plan.State{Migration: "now", Stage: plan.Running, Live: live, Attempt: attempt, Generation: 7, PlanRevision: 3},
		Plan:  &plan.Plan{Migration: "now", Revision: 3, Tables: []*record.Table{{Name: "entries"}}},
	}}
}

func ended(live side.Role) *scene {
	s := running(live)
	s.State.Stage = plan.Ended
	return s
}

// afterAWave gives the scene a finished migration, "first", before its own.
func (s *scene) afterAWave() *scene {
	s.Plan.Settle(plan.Owned{Name: "accounts", Table: &record.Table{Name: "accounts"}, Owner: side.Target, Store: spec.Place(""), Closed: []string{"accounts"}})
	s.Plan.Past = []plan.Past{{Migration: "first", Live: side.Target, Moved: s.Plan.Closed()}}
	return s
}

func (s *scene) halted(cause plan.HaltCause) *scene {
	s.State.Halt = &plan.Halt{Cause: cause}
	return s
}

func (s *scene) with(change func(*scene)) *scene {
	change(s)
	return s
}

func (s *scene) showing(p Probe, r Reading) *scene {
	s.shows[p] = r
	return s
}

func (s *scene) fenced(role side.Role, wave string, shards ...Shard) *scene {
	return s.showing(Probe{Fences, role, wave}, Reading{Shards: shards})
}

// decide answers every need, as the warden does.
func (s *scene) decide(t *testing.T, q Question) Verdict {
	t.Helper()
	s.asked = map[Probe]Reading{}
	for {
		v := Decide(s.Record, Standings{Question: q, Readings: s.asked})
		if v.Needs == nil {
			return v
		}
		for _, p := range v.Needs {
			if _, again := s.asked[p]; again {
				t.Fatalf("%v is needed twice", p)
			}
			reading, given := s.shows[p]
			if !given && p.Detector == Fences {
				if reading.Shards = []Shard{absent}; p.Wave == "" {
					reading.Shards[0].Fence = Recorded(s.State, p.Role)
				}
			}
			s.asked[p] = reading
		}
	}
}

// words sums up a verdict: each action, and then what it says of one side.
func words(v Verdict, role side.Role) string {
	var all []string
	for _, a := range v.Actions {
		word := strings.ReplaceAll(string(a.Act), " ", "-")
		switch e := a.Event.(type) {
		case migration.ShardFaulted:
			word = "fault"
		case migration.FencesAhead:
			word = "ahead"
		case migration.PlanAhead:
			word = fmt.Sprint("revision-", e.Revision)
		case migration.SourceReopened:
			word = map[bool]string{true: "by-hand", false: "restored"}[e.ByHand]
		case migration.Reclosing:
			word = "reclosing"
		}
		all = append(all, word)
	}
	if v.Lost[role] != nil && !slices.Contains(all, "fault") {
		all = append(all, "lost")
	} else if v.Lost[role] == nil && v.Unknown[role] != nil {
		all = append(all, "unknown")
	}
	if v.Shut != "" {
		all = append(all, "shut")
	}
	return strings.Join(all, " ")
}
