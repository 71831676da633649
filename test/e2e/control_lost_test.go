package e2e

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestWayBackOutlivesTheControlDisks(t *testing.T) {
	cluster := startAccounts(t, "--control-nodes", "3")
	cluster.Must("cutover")
	control := cluster.Role(node.Control)
	lose := func(disks int) {
		for _, n := range control[:disks] {
			check(t, n.Wipe())
		}
		for _, n := range control[:disks] {
			check(t, n.Start())
		}
	}
	check(t, control[0].Kill()) // From here on the last disk has all that is committed.
	awaitRejoined(t, cluster, control[2])
	lose(2)
	for _, n := range control {
		awaitRejoined(t, cluster, n)
	}
	expectLive(t, cluster, side.Target)

	lose(3)
	clitest.Eventually(t, "a leader", func() bool { return cluster.JSON(new(any), "status") == 0 })
	var verdict error
	if said, code := cluster.Run("rollback"); code != 0 {
		verdict = errors.New(said)
	}
	knownbug.Expect(t, "the way back ends with the last control disk", "no migration is running", verdict)
}
