package e2e

import (
	"errors"
	"net"
	"os"
	"testing"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestNodeThatHasLostItsFolderStartsAgain(t *testing.T) {
	t.Parallel()
	cluster := clitest.Up(t, "--control-nodes", "3", "--source-nodes", "0", "--target-shards", "0")
	control := cluster.Role(node.Control)[1]
	start := func() (err error) {
		if err = control.Start(); err != nil {
			return err
		}
		clitest.Eventually(t, "the node to listen or to exit", func() bool {
			if conn, refusal := new(net.Dialer).DialContext(t.Context(), "tcp", control.Address); refusal == nil {
				check(t, conn.Close())
				return true
			}
			if must(node.Holder(control.Dir))(t) == 0 {
				err = errors.New(string(must(os.ReadFile(control.LogFile()))(t)))
			}
			return err != nil
		})
		return err
	}
	check(t, control.Kill())
	check(t, start())
	check(t, control.Kill())
	check(t, os.RemoveAll(control.Dir))
	knownbug.Expect(t, "a node that has lost its folder cannot share its ports", "address already in use", start())
}
