package records

import (
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The versions of the stored state:
//
//	0  halts are strings, and only their words tell a loss on the live side
//	1  live_loss tells it
//	2  halts have causes, and jobs pin their tables
//	3  halts and jobs have kinds that an earlier release would act on wrongly, a target keeps its place from wave to wave, and moves of fields are on record
//	4  there is a rescue, whose stranded writes an earlier release would overwrite, and the plan has a record of each table's owner
//	5  a plan's columns may drop a decimal's last zeros, whose keys an earlier release would write a second time, as strings
const stateVersion = 5

// storedState has a token by which a writer whose answer was lost knows its own write.
type storedState struct {
	plan.State
	Token    string `json:"token"`
	Serial   int64  `json:"serial,omitempty"`
	Version  int    `json:"version"`
	LiveLoss bool   `json:"live_loss,omitempty"`
}

// decodeState reads a state of any version so far.
func decodeState(value []byte) (*storedState, error) {
	s := &storedState{State: plan.State{Live: side.Source}}
	if err := decode(stateKey, value, s); err != nil {
		return nil, err
	}
	if s.Version > stateVersion {
		return nil, fmt.Errorf("read the control record %q: it has version %d, which a later release wrote", stateKey, s.Version)
	}
	if s.Version < 1 {
		s.LiveLoss = strings.HasPrefix(s.Halt.String(), fmt.Sprintf("the %s, which is live, has lost data", s.Live))
	}
	if s.Version < 2 {
		if s.LiveLoss && s.Halt != nil {
			s.Halt.Cause = plan.LiveDataLost
		}
		s.pinTables()
		s.Unlisted = s.Live == side.Target
	}
	if s.Version < 3 && s.PlanRevision > 1 {
		s.FieldMoves = map[string][]plan.FieldMove{plan.AnyTable: {{Change: "a change to the tables that an earlier release followed"}}}
	}
	for _, moves := range s.FieldMoves {
		for i := range moves {
			moves[i].Early = moves[i].Early || s.Epoch == 0 && moves[i].From != "" // which earlier releases left unsaid
		}
	}
	return s, nil
}

// pinTables takes each table that is being copied by name out of the jobs before that copy.
func (s *storedState) pinTables() {
	for _, job := range s.Jobs {
		for _, name := range job.Tables {
			if table, ok := s.Tables[name]; ok && job.Kind == plan.Copy {
				table.FirstJob = job.ID
				s.Tables[name] = table
			}
		}
	}
}
