package e2e

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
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

func TestPageGivesItsTokenToNoOtherServerOnADeadNodesPort(t *testing.T) {
	t.Parallel()
	cluster := clitest.Up(t, "--control-nodes", "1", "--source-nodes", "0", "--target-shards", "0")
	control := cluster.Role(node.Control)[0]
	cluster.Must("down", "--dir", cluster.Dir)
	page := regexp.MustCompile(`https?://\S*` + regexp.QuoteMeta(control.Address)).FindString(cluster.Must("up", "--dir", cluster.Dir, "--detach"))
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
	if response, err := other.Client().Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, page, nil))(t)); err == nil {
		check(t, response.Body.Close())
	}
	learnt := <-heard
	if learnt == cluster.Token {
		t.Fatal("the other server has learnt the token")
	}
	other.Close()
	cluster.Must("down", "--dir", cluster.Dir)
	cluster.Must("up", "--dir", cluster.Dir, "--detach")
	var verdict error
	for address, want := range map[string]int{page + "/tables": http.StatusOK, page + "/style.css": http.StatusOK, cluster.Gateways[0] + "/v1/tables": http.StatusUnauthorized} {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil))(t)
		request.SetBasicAuth("tidemark", learnt)
		response, err := other.Client().Do(request)
		check(t, err)
		if check(t, response.Body.Close()); response.StatusCode != want {
			t.Errorf("with the page's password, %s gives %s", address, response.Status)
		} else if want == http.StatusOK {
			verdict = errors.New("the other server can read the page")
		}
	}
	knownbug.Expect(t, "a browser sends the page's password in clear", "can read the page", verdict)
}
