package schedule_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// The saved time is that of a leader whose clock was ahead, or of this one before its clock stepped back.
func TestSweepThatSeemsToLieAheadIsDueAgain(t *testing.T) {
	for age, due := range map[time.Duration]bool{-time.Hour: true, time.Second: false, time.Hour: true} {
		p := memtest.NewPair(t, memside.Options{}, memside.Options{})
		sides, err := (&plan.Plan{Tables: []*record.Table{p.Table}}).Open(t.Context(), p.Source.Open)
		p.Must(err)
		var saved schedule.Progress
		p.Must(json.Unmarshal(fmt.Appendf(nil, `{"migration": "m", "tables": {%q: {"proof": {"started": %q}}}}`, p.Table.Name, time.Now().Add(-age).Format(time.RFC3339)), &saved))
		b := schedule.NewBoard(1, saved)
		b.Follow(schedule.Situation{State: &plan.State{Migration: "m", Stage: plan.Running, Live: side.Source}, Revision: 1, Sides: sides, Direction: p.Direction})
		if b.RepeatDue(10*time.Minute) != due {
			t.Errorf("a sweep that began %v ago is due: %t", age, !due)
		}
	}
}
