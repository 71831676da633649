package plan

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestEveryDamagedTableOfTheLiveSideKeepsAFinding(t *testing.T) {
	const tables = 2 * maxFindings
	state := State{Live: side.Source}
	for node := range 3 {
		for table := range tables {
			for _, role := range []side.Role{side.Source, side.Target} {
				state.AddFinding(Finding{Side: role, Node: node, Table: fmt.Sprint(table), Open: true, Refusing: role == side.Source && node == 1})
			}
		}
	}
	refusing := map[string]bool{}
	for _, f := range state.LiveDamage() {
		if f.Refusing {
			refusing[f.Table] = true
		}
	}
	if len(refusing) != tables || len(state.Findings) != tables {
		t.Errorf("%d findings name the lost rows of %d of %d tables", len(state.Findings), len(refusing), tables)
	}
}
