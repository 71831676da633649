package docs

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

// site runs the deployment page's commands with a loopback port for each port
// of each machine. It migrates between the engines of another cluster.
type site struct {
	secured
	hosts []string
	ports map[string]string
}

func newSite(t *testing.T) *site {
	s := &site{secured: upSecured(t), hosts: []string{"control1", "control2", "control3"}, ports: map[string]string{}}
	for _, host := range s.hosts {
		for _, port := range []string{":7400", ":7401", ":7402"} {
			s.ports[host+port] = freeAddress(t)
		}
	}
	return s
}

// on returns a command as a host would run it.
func (s *site) on(host, command string) string {
	command = strings.NewReplacer("$HOST", host, "0.0.0.0", host).Replace(command)
	for name, address := range s.ports {
		command = strings.ReplaceAll(command, name, address)
	}
	return command
}

// migrate starts control nodes with this command, and the other nodes, and cuts
// over after the loss of the first control node.
func (s *site) migrate(control string) {
	t := s.t
	env := strings.Fields(strings.ReplaceAll(s.on("", blockWith(t, "deployment.md", "sh", "export")), "export", ""))
	var controls []*exec.Cmd
	for _, host := range s.hosts {
		controls = append(controls, background(t, s.home, s.on(host, control), env...))
	}
	for line := range strings.Lines(blockWith(t, "deployment.md", "sh", "node worker")) {
		background(t, s.home, s.on(s.hosts[0], line), env...)
	}
	clitest.Eventually(t, "every node to report", func() bool {
		status, _ := shell(s.home, blockWith(t, "deployment.md", "sh", "tidemark status"), env...).Output()
		return strings.Contains(string(status), "3 control nodes, 1 gateway, 1 worker")
	})
	env = append(env, "TIDEMARK_CREDENTIALS=creds/operator", "FILE="+s.File(s.file()))
	run(t, s.home, `tidemark start -f "$FILE"`, env...)
	must(t, controls[0].Process.Kill())
	run(t, s.home, blockWith(t, "runbook.md", "sh", "tidemark cutover"), env...)
	_, reply := s.ask(transport.Application, s.on(s.hosts[0], "https://$HOST:7402/v1/txn"), `{"ops": [{"op": "get", "table": "accounts", "key": [1]}]}`)
	if !strings.Contains(reply, `"balance":5`) || !strings.Contains(reply, `"side":"target"`) {
		t.Errorf("after the cutover the gateway gave %s", reply)
	}
	run(t, s.home, blockWith(t, "runbook.md", "sh", "tidemark rollback"), env...)
}

func TestSeveralControlNodesWithEmbeddedEtcd(t *testing.T) {
	newSite(t).migrate(blockWith(t, "deployment.md", "sh", "--peers"))
}

func TestSeveralControlNodesWithExternalEtcd(t *testing.T) {
	prereq.Programs(t, "etcd")
	s, client, peer := newSite(t), freeAddress(t), freeAddress(t)
	run(t, s.home, "tidemark credentials --dir other; cp -R other/node etcd-creds")
	background(t, filepath.Join(s.home, "etcd-creds"), fmt.Sprintf(`etcd --auto-compaction-retention=5m --data-dir ../etcd \
		--listen-client-urls https://%[1]s --advertise-client-urls https://%[1]s \
		--listen-peer-urls http://%[2]s --initial-advertise-peer-urls http://%[2]s --initial-cluster default=http://%[2]s \
		--cert-file cert.pem --key-file key.pem --trusted-ca-file ca.pem --client-cert-auth`, client, peer))
	for _, name := range []string{"etcd1:2379", "etcd2:2379", "etcd3:2379"} {
		s.ports[name] = client
	}
	s.migrate(blockWith(t, "deployment.md", "sh", "--etcd "))
}
