package e2e

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/node"
)

func TestRepairDoesNotPassOverALiveNodeThatIsDown(t *testing.T) {
	r := startBuiltIn(t, "", "--source-nodes", "1")
	r.Ready()
	r.tamper(side.Target, 1, new(-1))
	r.awaitDrift(mismatches{"[1]": plan.Different})
	storage := r.Role(node.SourceStorage)[0]
	check(t, storage.Kill())
	// A repair that does not refuse waits for the node.
	late := time.AfterFunc(50*time.Second, func() { _ = storage.Start() })
	r.Refused("could not be checked for damage", "repair")
	if late.Stop() {
		check(t, storage.Start())
	}
	r.Must("repair")
}
