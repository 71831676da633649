package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestRevokedCertificatesOpenNoPort(t *testing.T) {
	t.Parallel()
	dir, leaked := t.TempDir(), t.TempDir()
	check(t, errors.Join(transport.Issue(dir, nil), os.CopyFS(leaked, os.DirFS(dir)), transport.Issue(dir, nil)))
	cluster := clitest.Up(t, "--credentials", filepath.Join(dir, "operator"), "--source-nodes", "0", "--target-shards", "0", "--workers", "1", "--gateways", "1")
	control := cluster.Role(node.Control)[0]
	wantAnswers := func(credentials string, want bool) {
		t.Helper()
		for address, role := range map[string]string{
			cluster.Gateways[0] + "/healthz":                                                      "application",
			"https://" + control.Address + "/healthz":                                             "operator",
			"https://" + control.Argv[slices.Index(control.Argv, "--peer-listen")+1] + "/version": "node",
		} {
			network := must(transport.Load(filepath.Join(credentials, role)))(t)
			response, err := network.HTTPClient().Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil))(t))
			if err == nil {
				check(t, response.Body.Close())
			}
			if (err == nil) != want {
				t.Errorf("the %s's call of %s gave %v", role, address, err)
			}
		}
	}
	wantAnswers(leaked, true)
	cluster.Must("credentials", "--dir", dir, "--revoke")
	for _, n := range cluster.Nodes { // Each is back in the cluster before the next goes.
		check(t, errors.Join(n.Stop(), n.Start()))
		if n.Role == node.Control {
			network := must(transport.Load(filepath.Join(dir, "operator")))(t)
			clitest.Eventually(t, n.Name, func() bool {
				response, err := network.HTTPClient().Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+n.Address+"/readyz", nil))(t))
				return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
			})
		}
	}
	cluster.Must("down", "--dir", cluster.Dir)
	cluster.Must("up", "--dir", cluster.Dir, "--detach", "--credentials", filepath.Join(dir, "operator"))
	wantAnswers(leaked, false)
	wantAnswers(dir, true)
}
