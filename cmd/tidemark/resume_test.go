package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

var smallest = []string{"--control-nodes", "1", "--workers", "1", "--gateways", "1", "--source-nodes", "1", "--target-shards", "1"}

func fileFor(t *testing.T, cluster *local.Cluster) string {
	file := filepath.Join(t.TempDir(), "migration.yaml")
	must(t, os.WriteFile(file, fmt.Appendf(nil, "name: drill\nsource: {url: %q}\ntarget: {url: %q}\n", cluster.Source, cluster.Target), 0o600))
	return file
}

func TestUpLeavesAClusterOnWhichALossCanBeAccepted(t *testing.T) {
	dir := t.TempDir()
	cluster := up(t, dir, smallest...)
	t.Setenv("TIDEMARK_CONTROL", cluster.Control[0])
	runOp(t, cluster, client.Put("t", client.Values{"n": 7}, 1))
	must(t, cluster.Down())
	restored, backup := append(cluster.Role(node.SourcePrimary), cluster.Role(node.SourceStorage)...), t.TempDir()
	for _, n := range restored {
		must(t, os.CopyFS(filepath.Join(backup, n.Name), os.DirFS(node.DataDir(n.Dir))))
	}
	cluster = up(t, dir)
	runOp(t, cluster, client.Put("t", client.Values{"n": 8}, 1))
	// A migration has the control nodes learn how far the store has come.
	tidemark(t, exitDone, "Started", "start", "-f", fileFor(t, cluster))
	tidemark(t, exitDone, "Ready", "wait", "--for", "ready", "--timeout", "1m")
	tidemark(t, exitDone, "", "abort")
	must(t, cluster.Down())
	for _, n := range restored {
		must(t, n.Wipe())
		must(t, os.Rename(filepath.Join(backup, n.Name), node.DataDir(n.Dir)))
	}
	tidemark(t, exitDone, "warning: not served", "up", "--detach", "--dir", dir)
	cluster, err := local.Open(dir)
	must(t, err)
	t.Setenv("TIDEMARK_TOKEN", cluster.Token)
	tidemark(t, exitDone, "Accepted", "accept-loss")
	clitest.Eventually(t, "the gateway to serve", func() bool {
		return statusOf(t, "GET", cluster.Gateways[0]+"/v1/tables", "Bearer "+cluster.Token) == 200
	})
}

func TestAClusterGoesOnWithNewCredentials(t *testing.T) {
	dir, first, second, third := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	cluster := up(t, dir, smallest...)
	t.Setenv("TIDEMARK_CONTROL", cluster.Control[0])
	runOp(t, cluster, client.Put("t", client.Values{"n": 7}, 1))
	file := fileFor(t, cluster)
	tidemark(t, exitDone, "Started", "start", "-f", file)
	resume := func(credentials, warning string) {
		t.Helper()
		must(t, cluster.Down())
		tidemark(t, exitDone, "operator", "credentials", "--dir", credentials)
		t.Setenv("TIDEMARK_CREDENTIALS", filepath.Join(credentials, "operator"))
		tidemark(t, exitDone, warning, "up", "--detach", "--dir", dir)
	}
	finishCopy := func() {
		t.Helper()
		tidemark(t, exitDone, "Ready", "wait", "--for", "ready", "--timeout", "1m")
		if status := string(tidemark(t, exitDone, "", "status")); strings.Contains(status, "another key") {
			t.Errorf("the status is:\n%s", status)
		}
	}

	resume(first, "") // The key from before any credentials is in the cluster's directory.
	finishCopy()
	tidemark(t, exitDone, "", "abort")
	tidemark(t, exitDone, "Started", "start", "-f", file)

	resume(second, "former secret.key")
	key, err := os.ReadFile(filepath.Join(first, "node", "secret.key"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(second, "authority", "secret.key"), key, 0o600))
	resume(second, "")
	finishCopy()
	tidemark(t, exitDone, "", "abort")

	resume(third, "former secret.key") // With no migration under way, that key can be done without.
	tidemark(t, exitDone, "sealed with another key", "start", "-f", file)
	finishCopy()
}
