package clitest

import (
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/node"
)

// Barrier returns once the leader has looked at all that it watches, as that now is, and the workers have heard
// what came of it. So what the leader has not done by then, it is not about to do. A job, an index build or an audit
// may still be running, and the gateways look for themselves.
func (c *Cluster) Barrier() {
	c.t.Helper()
	network := c.Network()
	defer network.Close()
	if _, err := api.Barrier.Do(c.t.Context(), api.NewClient(network, c.Control), api.Nothing{}); err != nil {
		c.t.Fatalf("barrier: %v", err)
	}
}

// RunsEarlierProgram reports whether RunAs has given the control nodes another program, which may have no barrier.
func (c *Cluster) RunsEarlierProgram() bool { return c.Role(node.Control)[0].Argv[0] != Binary }
