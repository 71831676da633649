package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/connector"
	"github.com/tidemark/tidemark/internal/role/control"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/browsertest"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// statusOf returns 0 if the server gives no answer.
func statusOf(t *testing.T, method, url, authorization string) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(`{"ops":[{"op":"get","table":"t","key":[1]}]}`))
	must(t, err)
	request.Header.Set("Authorization", authorization)
	response, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}).RoundTrip(request)
	if err != nil {
		return 0
	}
	must(t, response.Body.Close())
	return response.StatusCode
}

func flagOf(n *local.Node, flag string) string { return n.Argv[slices.Index(n.Argv, flag)+1] }

func peerAddress(n *local.Node) string { return flagOf(n, "--peer-listen") }

func expectPeersClosed(t *testing.T, cluster *local.Cluster) {
	t.Helper()
	for _, n := range cluster.Role(node.Control) {
		for _, scheme := range []string{"http://", "https://"} {
			if statusOf(t, "GET", scheme+peerAddress(n)+"/members", "") == http.StatusOK {
				t.Errorf("the etcd of %s answers a stranger over %s", n.Name, scheme)
			}
		}
	}
}

func TestEveryPortAsksForTheToken(t *testing.T) {
	dir := t.TempDir()
	cluster := up(t, dir, "--allow-tamper")
	runOp(t, cluster, client.Put("t", client.Values{"n": 7}, 1))
	for _, name := range []string{"cluster.json", local.TokenFile} {
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("others can read %s: %v, %v", name, info.Mode(), err)
		}
	}
	gateway, control := cluster.Gateways[0], "http://"+cluster.Control[0]
	guarded := []string{"POST " + gateway + "/v1/txn", "GET " + gateway + "/v1/tables/t", "GET " + control + "/", "GET " + control + "/tables"}
	open := []string{gateway + "/v1/route", gateway + "/healthz", gateway + "/metrics", control + "/healthz", control + "/metrics"}
	for _, n := range cluster.Nodes {
		guarded, open = append(guarded, "GET http://"+n.Debug+"/debug/pprof/heap"), append(open, "http://"+n.Debug+"/metrics")
		if strings.Contains(strings.Join(n.Argv, " "), cluster.Token) {
			t.Errorf("the command line of %s shows the token", n.Name)
		}
	}
	for _, request := range guarded {
		method, url, _ := strings.Cut(request, " ")
		for authorization, want := range map[string]int{"": 401, "Bearer": 401, "Bearer " + cluster.Token[1:]: 401, "Bearer " + cluster.Token: 200} {
			if got := statusOf(t, method, url, authorization); got != want {
				t.Errorf("%s with %q: status %d, want %d", request, authorization, got, want)
			}
		}
	}
	for _, url := range open {
		if got := statusOf(t, "GET", url, ""); got != http.StatusOK {
			t.Errorf("%s: status %d without the token", url, got)
		}
	}
	expectPeersClosed(t, cluster)

	for _, token := range []string{"", "wrong"} {
		t.Setenv("TIDEMARK_TOKEN", token)
		for _, command := range []string{
			"status --control " + cluster.Control[0], "cutover --control " + cluster.Control[1],
			"engine dump --table t --url " + cluster.Source, "engine dump --table t --url " + cluster.Target,
			"engine tamper --table t --key [1] --delete --url " + cluster.Source, "engine replicas --url " + cluster.Target,
		} {
			tidemark(t, exitFailed, "TIDEMARK_TOKEN", strings.Fields(command)...)
		}
		if _, err := client.Dial(t.Context(), client.Config{Gateways: cluster.Gateways}); !strings.Contains(fmt.Sprint(err), "unauthorized") {
			t.Errorf("the Go client with the token %q: %v", token, err)
		}
	}
	tidemark(t, exitDone, `"n":7`, "engine", "dump", "--table", "t", "--url", cluster.Source, "--token-file", filepath.Join(dir, local.TokenFile))

	t.Run("browser", func(t *testing.T) {
		_, page, _ := strings.Cut(clusterText(cluster, dir), "Page")
		if document := browsertest.New(t).Load(strings.Fields(page)[0] + "/?still"); !strings.Contains(document, "Overview") {
			t.Errorf("the printed address does not open the page:\n%s", document)
		}
	})
}

// The control nodes' disks were written with no token, as those of the first release were.
func TestClusterWithoutATokenResumesWithOne(t *testing.T) {
	dir := t.TempDir()
	cluster := up(t, dir, "--workers", "1", "--source-nodes", "1", "--target-shards", "1")
	must(t, cluster.Down())
	t.Setenv("TIDEMARK_CONTROL", strings.Join(cluster.Control, ","))
	t.Setenv(transport.ClearVariable, "1")
	// No command starts such a control node any more, so this process runs them.
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, n := range cluster.Nodes {
		if must(t, n.Wipe()); n.Role != node.Control {
			must(t, n.Start())
			continue
		}
		running.Go(func() {
			if err := control.Run(ctx, control.Config{
				Name: n.Name, Dir: node.DataDir(n.Dir), Listen: n.Address, Control: cluster.Control, SecretFile: flagOf(n, "--secret-file"),
				PeerListen: peerAddress(n), Peers: strings.Split(flagOf(n, "--peers"), ","), Network: transport.WithToken(""), Open: connector.Opener(cluster.Network()),
			}); err != nil {
				t.Error(err)
			}
		})
	}
	clitest.Eventually(t, "the cluster to serve", func() bool {
		return statusOf(t, "GET", "http://"+cluster.Control[0]+"/readyz", "") == http.StatusOK && statusOf(t, "GET", cluster.Gateways[0]+"/v1/tables", "Bearer "+cluster.Token) == http.StatusOK
	})
	if statusOf(t, "GET", "http://"+peerAddress(cluster.Nodes[0])+"/members", "") != http.StatusOK {
		t.Fatal("etcd is closed even without a token")
	}
	runOp(t, cluster, client.Put("t", client.Values{"n": 7}, 1))
	file := filepath.Join(dir, "migration.yaml")
	must(t, os.WriteFile(file, fmt.Appendf(nil, "name: drill\nsource: {url: %q}\ntarget: {url: %q}\n", cluster.Source, cluster.Target), 0o600))
	tidemark(t, exitDone, "Started", "start", "-f", file)
	stop()
	running.Wait()
	must(t, cluster.Down())
	must(t, os.Remove(filepath.Join(dir, local.TokenFile)))

	t.Setenv(transport.ClearVariable, "")
	resumed := up(t, dir)
	expectPeersClosed(t, resumed)
	tidemark(t, exitDone, "Ready", "wait", "--for", "ready", "--timeout", "1m")
	tidemark(t, exitDone, "target is live", "cutover")
	if resumed.Token == "" || resumed.Token == cluster.Token || runOp(t, resumed, client.Get("t", 1)).Rows[0].Int("n") != 7 {
		t.Error("the cluster did not resume with a new token and its data")
	}
}

func TestANodeWithNeitherTokenNorCredentialsDoesNotStart(t *testing.T) {
	t.Setenv("TIDEMARK_TOKEN", "")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	output, err := exec.CommandContext(ctx, os.Args[0], "node", "target", "--dir", t.TempDir(), "--listen", "127.0.0.1:0", "--shard", "127.0.0.1:0").CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(output), "neither credentials nor a token") {
		t.Errorf("the node ended with %v: %s", err, output)
	}
}

func TestWhoeverTakesADeadNodesPortLearnsNoToken(t *testing.T) {
	const token = "THE-CLUSTERS-TOKEN"
	t.Setenv("TIDEMARK_TOKEN", token)
	// overhears reports whether some port, in clear or with a key of its own, is told the token by a command, a node's call or the Go client.
	overhears := func(secured bool) (told [3]bool) {
		var heard atomic.Bool
		squatter := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			heard.CompareAndSwap(false, strings.Contains(fmt.Sprint(r.Header), token))
		}))
		defer squatter.Close()
		squatter.Config.ErrorLog, squatter.Config.Protocols = log.New(io.Discard, "", 0), new(http.Protocols)
		squatter.Config.Protocols.SetHTTP1(true)
		squatter.Config.Protocols.SetHTTP2(true)
		squatter.Config.Protocols.SetUnencryptedHTTP2(true)
		if squatter.EnableHTTP2 = true; secured {
			squatter.StartTLS()
		} else {
			squatter.Start()
		}
		address := squatter.Listener.Addr().String()
		for i, call := range []func(context.Context){
			func(ctx context.Context) { run(ctx, []string{"history", "--control", address}, io.Discard, io.Discard) },
			func(ctx context.Context) {
				run(ctx, []string{"engine", "dump", "--table", "t", "--url", "docstore://" + address}, io.Discard, io.Discard)
			},
			func(ctx context.Context) {
				_, _ = client.Dial(ctx, client.Config{Gateways: []string{"http://" + address}})
			},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			call(ctx)
			cancel()
			told[i] = heard.Swap(false)
		}
		return told
	}
	for _, secured := range []bool{false, true} {
		if told := overhears(secured); told != [3]bool{} {
			t.Errorf("a port that does not know the token was told it (with TLS: %v): %v", secured, told)
		}
	}
	t.Setenv(transport.ClearVariable, "1")
	if told := overhears(false); told != [3]bool{true, true, true} {
		t.Errorf("the port does not overhear a token that is sent in clear: %v", told)
	}
}
