package docs

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// secured is a cluster with credentials. Its row store has one table, with one row.
type secured struct {
	*clitest.Cluster
	t *testing.T
	// home holds the folder creds.
	home string
}

func upSecured(t *testing.T, flags ...string) secured {
	t.Helper()
	s := secured{t: t, home: t.TempDir()}
	run(t, s.home, blockWith(t, "security.md", "sh", "tidemark credentials"))
	t.Setenv("TIDEMARK_CREDENTIALS", s.credentials(transport.Operator))
	s.Cluster = clitest.Up(t, append(flags, "--allow-tamper", "--workers", "1", "--source-nodes", "1", "--target-shards", "1")...)
	app, err := client.Dial(t.Context(), client.Config{Gateways: s.Gateways, TLS: s.network(transport.Application).TLS()})
	must(t, err)
	defer app.Close()
	must(t, app.CreateTable(t.Context(), client.Table{
		Name: "accounts", Key: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "balance", Type: "int64"}},
	}))
	_, err = app.Do(t.Context(), client.Put("accounts", client.Values{"balance": 5}, 1))
	must(t, err)
	return s
}

func (s secured) file() string {
	return fmt.Sprintf("name: secured\nsource: {url: %q}\ntarget: {url: %q}\n", s.Source, s.Target)
}

func (s secured) credentials(role transport.Role) string {
	return filepath.Join(s.home, "creds", string(role))
}

func (s secured) network(role transport.Role) *transport.Network {
	network, err := transport.Load(s.credentials(role))
	must(s.t, err)
	s.t.Cleanup(network.Close)
	return network
}

// ask sends a request as a role. A body makes it a POST.
func (s secured) ask(role transport.Role, url, body string) (status int, reply string) {
	s.t.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(s.t.Context(), method, url, strings.NewReader(body))
	must(s.t, err)
	response, err := s.network(role).HTTPClient().Do(request)
	must(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(s.t, err)
	return response.StatusCode, string(text)
}
