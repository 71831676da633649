package e2e

import (
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestPageGivesItsTokenToNoOtherServerOnADeadNodesPort(t *testing.T) {
	t.Parallel()
	cluster := clitest.Up(t, "--control-nodes", "1", "--source-nodes", "0", "--target-shards", "0")
	control, gateway := cluster.Role(node.Control)[0], cluster.Role(node.Gateway)[0]
	restart := func() (page, token string) {
		cluster.Must("down", "--dir", cluster.Dir)
		said := cluster.Must("up", "--dir", cluster.Dir, "--detach")
		return regexp.MustCompile(`https?://\S*` + regexp.QuoteMeta(control.Address)).FindString(said), must(local.Open(cluster.Dir))(t).Token
	}
	status := func(address, password string) int {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil))(t)
		if request.Close = true; password != "" {
			request.SetBasicAuth("tidemark", password)
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0
		}
		check(t, response.Body.Close())
		return response.StatusCode
	}
	tokenFile := filepath.Join(cluster.Dir, local.TokenFile)
	check(t, os.Remove(tokenFile))
	page, token := restart()
	if strings.Contains(page, token) {
		t.Error("the page's address has the token")
	}

	check(t, errors.Join(control.Kill(), gateway.Kill()))
	_, port, _ := net.SplitHostPort(control.Address)
	for _, address := range []string{control.Address, control.Debug, gateway.Address, "0.0.0.0:" + port} {
		if listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("listening on %s gave %v", address, err)
			check(t, listener.Close())
		}
	}
	if _, err := new(net.Dialer).DialContext(t.Context(), "tcp", control.Address); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a call of a dead node gave %v", err)
	}
	check(t, errors.Join(control.Start(), gateway.Start()))
	clitest.Eventually(t, "the page", func() bool { return status(page+"/tables", "") == http.StatusOK })
	if _, code := cluster.Run("up", "--dir", cluster.Dir, "--detach"); code == 0 || !strings.Contains(string(must(os.ReadFile(tokenFile))(t)), token) {
		t.Error("a second up has started, or has changed the running cluster's token")
	}

	// While every node is down, anyone can listen.
	newPage, newToken := restart()
	tables := cluster.Gateways[0] + "/v1/tables"
	pagePassword, _ := must(http.NewRequestWithContext(t.Context(), http.MethodGet, newPage, nil))(t).URL.User.Password()
	for i, call := range []struct {
		address, password string
		want              int
	}{
		{page + "/tables", "", http.StatusUnauthorized}, {tables, token, http.StatusUnauthorized},
		{newPage + "/tables", "", http.StatusOK}, {newPage + "/style.css", "", http.StatusOK},
		{tables, newToken, http.StatusOK}, {tables, pagePassword, http.StatusUnauthorized},
	} {
		if got := status(call.address, call.password); got != call.want {
			t.Errorf("call %d gave status %d, not %d", i, got, call.want)
		}
	}
}
