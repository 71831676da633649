package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/ports"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/evidence"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func up(t *testing.T, dir string, flags ...string) *local.Cluster {
	t.Helper()
	evidence.Keep(t, "nodes", dir, "*/node.log")
	var cluster local.Cluster
	must(t, json.Unmarshal(tidemark(t, exitDone, "", append([]string{"up", "--detach", "--json", "--dir", dir}, flags...)...), &cluster))
	t.Cleanup(func() { must(t, cluster.Down()) })
	t.Cleanup(cluster.HoldPorts(t.Context()).Release)
	t.Setenv("TIDEMARK_TOKEN", cluster.Token)
	return &cluster
}

// runOp runs one op through a new client.
func runOp(t *testing.T, cluster *local.Cluster, op client.Op) client.Result {
	t.Helper()
	c, err := client.Dial(t.Context(), client.Config{Gateways: cluster.Gateways, Token: cluster.Token})
	must(t, err)
	defer c.Close()
	must(t, c.CreateTable(t.Context(), client.Table{
		Name: "t", Key: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "n", Type: "int64"}},
	}))
	result, err := c.Do(t.Context(), op)
	must(t, err)
	return result
}

func TestClusterStopsAndResumes(t *testing.T) {
	reserved, err := ports.Find(t.Context(), 64)
	must(t, err)
	t.Cleanup(reserved.Release)
	dir := t.TempDir()
	cluster := up(t, dir, "--workers", "1", "--source-nodes", "1", "--target-shards", "1", "--base-port", fmt.Sprint(reserved.Base))
	runOp(t, cluster, client.Put("t", client.Values{"n": 7}, 1))
	tidemark(t, exitFailed, "is running", "up", "--detach", "--dir", dir)
	tidemark(t, exitFailed, "tamper", "engine", "tamper", "--url", cluster.Source, "--table", "t", "--key", "[1]", "--delete")

	// The stored id of the gateway now belongs to a bystander, and the gateway runs under another.
	gateway := cluster.Role(node.Gateway)[0]
	must(t, gateway.Kill())
	byHand, bystander := exec.Command(gateway.Argv[0], gateway.Argv[1:]...), exec.Command("sleep", "600")
	must(t, bystander.Start())
	defer func() { _ = bystander.Process.Kill() }()
	must(t, byHand.Start())
	for pid := 0; pid == 0; time.Sleep(10 * time.Millisecond) {
		pid, _ = node.Holder(gateway.Dir)
	}
	path := filepath.Join(dir, "cluster.json")
	stored, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, []byte(strings.Replace(string(stored), fmt.Sprintf(`"pid": %d,`, gateway.PID), fmt.Sprintf(`"pid": %d,`, bystander.Process.Pid), 1)), 0o600))
	must(t, cluster.Role(node.Worker)[0].Pause())
	tidemark(t, exitDone, "Stopped", "down", "--dir", dir)
	for _, n := range cluster.Nodes {
		if pid, err := node.Holder(n.Dir); pid != 0 || err != nil {
			t.Fatalf("%s is process %d after down (%v)", n.Name, pid, err)
		}
	}
	_ = byHand.Wait() // It may have been stopped before it could catch the signal.
	must(t, bystander.Process.Signal(os.Interrupt))
	if err := bystander.Wait(); !strings.Contains(fmt.Sprint(err), "interrupt") {
		t.Errorf("the bystander ended with: %v", err)
	}

	tidemark(t, exitFailed, "--target-shards 1", "up", "--detach", "--dir", dir, "--target-shards", "2")
	squatter, err := net.Listen("tcp", gateway.Address)
	must(t, err)
	tidemark(t, exitFailed, gateway.Address, "up", "--detach", "--dir", dir)
	must(t, squatter.Close())
	if resumed := up(t, dir); resumed.Source != cluster.Source || runOp(t, resumed, client.Get("t", 1)).Rows[0].Int("n") != 7 {
		t.Error("the cluster did not resume with its ports and its data")
	}
}

func TestPortsOfAClusterThatIsDownStayLocked(t *testing.T) {
	cluster := up(t, t.TempDir(), "--workers", "1", "--source-nodes", "1", "--target-shards", "1")
	must(t, cluster.Down())
	for _, address := range slices.Concat(cluster.Control, cluster.Gateways) {
		if lock, err := net.ListenPacket("udp", address); err == nil {
			t.Errorf("another test could choose %s", address)
			must(t, lock.Close())
		}
	}
}

func TestClusterKeepsItsCredentials(t *testing.T) {
	dir, credentials := t.TempDir(), t.TempDir()
	tidemark(t, exitDone, "operator", "credentials", "--dir", credentials)
	operator := filepath.Join(credentials, "operator")
	must(t, up(t, dir, "--credentials", operator).Down())
	control := up(t, dir).Control[0]
	tidemark(t, exitDone, "idle", "status", "--control", control, "--credentials", operator)
	tidemark(t, exitFailed, "may not", "status", "--control", control, "--credentials", filepath.Join(credentials, "application"))
}

func TestVerbsDriveAMigration(t *testing.T) {
	dir := t.TempDir()
	cluster := up(t, dir, "--allow-tamper")
	t.Setenv("TIDEMARK_CONTROL", strings.Join(cluster.Control, ","))
	file := filepath.Join(dir, "migration.yaml")
	must(t, os.WriteFile(file, fmt.Appendf(nil, "name: drill\nsource: {url: %q}\ntarget: {url: %q}\n", cluster.Source, cluster.Target), 0o600))
	add := func(side string, want int64) {
		t.Helper()
		if result := runOp(t, cluster, client.Add("t", client.Values{"n": 1}, 1)); result.Side != side || result.Rows[0].Int("n") != want {
			t.Fatalf("the %s gave %v, want %d from the %s", result.Side, result.Rows[0].Map(), want, side)
		}
	}
	ready := func() { t.Helper(); tidemark(t, exitDone, "Ready", "wait", "--for", "ready", "--timeout", "1m") }
	runOp(t, cluster, client.Put("t", nil, 1))

	tidemark(t, exitFailed, "no migration", "wait", "--for", "ready")
	tidemark(t, exitDone, "1 table", "check", "-f", file)
	tidemark(t, exitDone, "Started", "start", "-f", file)
	add("source", 1)
	ready()
	tidemark(t, exitDone, `"mismatches":[]`, "verify", "--json")
	tidemark(t, exitDone, "", "engine", "tamper", "--url", cluster.Target, "--table", "t", "--key", "[2]", "--set", `{"n":1}`)
	tidemark(t, exitFailed, `{"table":"t","key":[2],"kind":"extra"`, "verify", "--json")
	tidemark(t, exitFailed, `"error"`, "cutover", "--json")
	tidemark(t, exitDone, "No mismatches", "repair")
	tidemark(t, exitForeign, "1 foreign write", "verify")
	tidemark(t, exitFailed, "1 foreign write", "cutover")
	tidemark(t, exitDone, `put on the target`, "dismiss")
	ready()
	tidemark(t, exitDone, "paused for", "cutover")
	add("target", 2)
	ready()
	tidemark(t, exitDone, "source is live", "rollback")
	add("source", 3)
	ready()
	tidemark(t, exitDone, "target is live", "cutover")
	tidemark(t, exitDone, "", "engine", "tamper", "--url", cluster.Source, "--table", "t", "--key", "[2]", "--set", `{"n":1}`)
	tidemark(t, exitFailed, "1 foreign write", "finish")
	tidemark(t, exitDone, "No mismatches", "repair")
	tidemark(t, exitDone, `put on the source`, "dismiss")
	tidemark(t, exitDone, "Finished", "finish")
	add("target", 4)
	tidemark(t, exitDone, `"live":"target"`, "status", "--json")
	tidemark(t, exitDone, `"n":3`, "engine", "dump", "--url", cluster.Source, "--table", "t")
}
