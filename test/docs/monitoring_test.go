package docs

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/browsertest"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

func (s secured) awaitText(address, path, text string) {
	s.t.Helper()
	clitest.Eventually(s.t, text+" at "+address+path, func() bool {
		_, reply := s.ask(transport.Monitor, "https://"+address+path, "")
		return strings.Contains(reply, text)
	})
}

func TestEveryControlNodeShowsThePageToABrowser(t *testing.T) {
	prereq.Programs(t, "openssl", "certutil", "pk12util")
	browser := browsertest.New(t)
	s := upSecured(t, "--control-nodes", "3")
	s.Start(s.file())
	s.Ready()
	s.Must("cutover")
	if strings.Contains(browser.Load("https://"+s.Control[0]+"/?still"), "Who is live") {
		t.Error("a browser with no certificate saw the page")
	}
	run(t, s.home, blockWith(t, "security.md", "sh", "pk12util"), "HOME="+browser.Home)
	for _, address := range s.Control {
		s.awaitText(address, "/", "switched to the target")
		document := browser.Load("https://" + address + "/?still")
		for _, want := range []string{`<p class="live"><b>Target</b>`, ">accounts<", `<path class="line0" d="M`, `title="worker-0"`} {
			if !strings.Contains(document, want) {
				t.Errorf("the page at %s lacks %s:\n%.3000s", address, want, document)
			}
		}
	}
	for _, control := range s.Role(node.Control)[1:] {
		must(t, control.Kill())
	}
	s.awaitText(s.Control[0], "/", "no answer from a leader")
	if status, _ := s.ask(transport.Monitor, "https://"+s.Control[0]+"/readyz", ""); status != http.StatusServiceUnavailable {
		t.Errorf("with no leader, /readyz gives %d", status)
	}
}

func TestPrometheusScrapesAndAlerts(t *testing.T) {
	prereq.Programs(t, "prometheus", "curl")
	s := upSecured(t)
	s.Start(s.file())
	s.Ready()
	s.Must("engine", "tamper", "--url", s.Target, "--table", "accounts", "--key", "[1]", "--delete")
	config := regexp.MustCompile(`targets: .*`).ReplaceAllString(blockWith(t, "monitoring.md", "yaml", "scrape_configs"), `targets: ["`+s.Control[0]+`"]`)
	must(t, os.WriteFile(filepath.Join(s.home, "prometheus.yml"), []byte(config), 0o600))
	must(t, os.WriteFile(filepath.Join(s.home, "alerts.yaml"), []byte(read(t, root, "docs", "alerts.yaml")), 0o600))
	address := freeAddress(t)
	background(t, s.home, "prometheus --web.listen-address "+address)
	var rules []byte
	clitest.Eventually(t, "the alert on drift", func() bool {
		rules, _ = shell(s.home, "curl -s --noproxy '*' http://"+address+"/api/v1/rules").Output()
		return strings.Contains(string(rules), "Mismatched keys: 1.")
	})
	if health := regexp.MustCompile(`"health":"\w+"`).FindAllString(string(rules), -1); slices.Contains(health, `"health":"err"`) {
		t.Errorf("a rule fails: %s", rules)
	}
}

func TestLagKeepsRisingWhileReplayIsStuck(t *testing.T) {
	s := upSecured(t)
	s.Start(s.file())
	s.Ready()
	target := s.Role(node.Target)[0]
	must(t, target.Pause())
	s.ask(transport.Application, s.Gateways[0]+"/v1/txn", `{"ops": [{"op": "delete", "table": "accounts", "key": [1]}]}`)
	clitest.Eventually(t, "lag to pass 3 s", func() bool { return s.Status().LagSeconds > 3 })
	must(t, target.Resume())
	s.Ready()
	s.Must("abort")
	if errors := s.Status().Errors; len(errors) > 0 {
		t.Errorf("after a clean abort, the status has %v", errors)
	}
}
