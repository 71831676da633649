package e2e

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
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
	if cluster.JSON(new(any), "rollback") != 0 {
		verdict = errors.New("the rollback is refused")
	}
	knownbug.Expect(t, "the way back ends with the last control disk", "is refused", verdict)
}

func TestPageGivesItsTokenToNoOtherServerOnADeadNodesPort(t *testing.T) {
	t.Parallel()
	cluster := clitest.Up(t, "--control-nodes", "1", "--source-nodes", "0", "--target-shards", "0")
	control := cluster.Role(node.Control)[0]
	check(t, control.Kill())
	heard := make(chan string, 1)
	other := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, password, _ := r.BasicAuth()
		heard <- password
	}))
	check(t, other.Listener.Close())
	clitest.Eventually(t, "the port", func() bool {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", control.Address)
		other.Listener = listener
		return err == nil
	})
	other.Start()
	defer other.Close()
	page := "http://tidemark:" + cluster.Token + "@" + control.Address // as `up` prints it
	response, err := other.Client().Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, page, nil))(t))
	check(t, err)
	check(t, response.Body.Close())
	var verdict error
	if <-heard == cluster.Token {
		verdict = errors.New("the other server has learnt the token")
	}
	knownbug.Expect(t, "a browser sends the token in clear", "learnt the token", verdict)
}
