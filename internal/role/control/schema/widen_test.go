package schema

import (
	"maps"
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

func TestRecopyGivesAQuietTableEveryLaneOnlyIfItIsWiped(t *testing.T) {
	columns := []record.Column{{Name: "id", Type: record.Int64}}
	tables, _ := mapping.Apply([]*record.Table{{Name: "a", Key: []int{0}, Columns: columns}, {Name: "b", Key: []int{0}, Columns: columns}}, nil)
	sides := memtest.NewPair(t, memside.Options{}, memside.Options{})
	before := map[string]int{"a": 0, "b": 1}
	for live, want := range map[side.Role]map[string]int{side.Source: {"b": 1}, side.Target: before} {
		p := &plan.Plan{Tables: tables, Placement: side.Placement{Quiet: maps.Clone(before)}}
		now := schedule.Situation{State: &plan.State{Live: live}, Sides: p.With(sides.Live, sides.Standby)}
		now.Direction = now.Sides.Direction(live)
		s := catalog{tables: map[string]*record.Table{"a": copyOf(tables[0]), "b": copyOf(tables[1])}}
		r, err := s.recopy(t.Context(), now, api.RecopyRequest{Tables: []string{"a"}}, nil)
		if err != nil {
			t.Fatal(err)
		}
		revised := p
		if len(r.Define) > 0 { // no other revision has a plan
			revised = redefined(p, r)
		}
		if !maps.Equal(revised.Placement.Quiet, want) || !maps.Equal(p.Placement.Quiet, before) {
			t.Errorf("with the %s live, the quiet tables go from %v to %v, want %v", live, p.Placement.Quiet, revised.Placement.Quiet, want)
		}
	}
}
