package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
)

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want an error with %q", err, text)
	}
}

func issue(t *testing.T, dir string, hosts ...string) map[Role]*Network {
	must(0, Issue(dir, hosts))(t)
	networks := map[Role]*Network{}
	for _, role := range allRoles {
		networks[role] = must(Load(filepath.Join(dir, string(role))))(t)
		t.Cleanup(networks[role].Close)
	}
	return networks
}

// posing returns a client that trusts a cluster, and shows another's certificate.
func posing(trusts, as *Network) *Network {
	id := *trusts.identity
	id.certificate = as.identity.certificate
	return &Network{identity: &id}
}

func serveHealth(t *testing.T, server *grpc.Server) string {
	listener := must(new(Network).Listen(t.Context(), "127.0.0.1:0"))(t)
	healthpb.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func callHealth(t *testing.T, n *Network, address string) error {
	defer n.Close()
	_, err := healthpb.NewHealthClient(must(n.Dial(address))(t)).Check(t.Context(), &healthpb.HealthCheckRequest{})
	return err
}

// serveRoutes serves /switch to operators, and /txn to all.
func serveRoutes(t *testing.T, n *Network) string {
	ok := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	mux := http.NewServeMux()
	mux.Handle("/switch", n.Allow(ok, Operator))
	mux.Handle("/txn", ok)
	listener := must(n.Listen(t.Context(), "127.0.0.1:0"))(t)
	go func() { _ = n.ServeHTTP(t.Context(), listener, mux) }()
	return listener.Addr().String()
}

// post returns the status, or 0 if there was no answer.
func post(t *testing.T, client *http.Client, url string, headers ...string) int {
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, url, nil))(t)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		if request.Header.Set(name, value); name == "Host" {
			request.Host = value
		}
	}
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestOnlyLoopbackWithoutCredentials(t *testing.T) {
	n := new(Network)
	for _, address := range []string{":1", "0.0.0.0:1", "[::]:1", "192.0.2.1:1", "db.invalid:1", "localhost.invalid:1"} {
		wantError(t, n.CheckAddress(address), "tidemark credentials")
		must(0, issue(t, t.TempDir())[Node].CheckAddress(address))(t)
	}
	for _, address := range []string{"127.0.0.1:1", "127.9.9.9:1", "[::1]:1", "localhost:1"} {
		must(0, n.CheckAddress(address))(t)
	}

	// An address with no host is not loopback, and would lead to this test's own server.
	_, port, _ := net.SplitHostPort(serveRoutes(t, n))
	_, err := n.Dial(":" + port)
	wantError(t, err, "--credentials")
	_, err = n.Listen(t.Context(), ":"+port)
	wantError(t, err, "--credentials")
	_, err = n.HTTPClient().Transport.(BearerTransport).DialContext(context.Background(), "tcp", ":"+port)
	wantError(t, err, "--credentials")
	must(0, callHealth(t, n, serveHealth(t, n.NewServer())))(t)
}

func TestGRPCAcceptsNodesAndOperatorsOnly(t *testing.T) {
	ours, theirs := issue(t, t.TempDir()), issue(t, t.TempDir())
	address := serveHealth(t, ours[Node].NewServer())
	must(0, callHealth(t, ours[Node], address))(t)
	must(0, callHealth(t, ours[Operator], address))(t)
	for name, client := range map[string]*Network{
		"an application": ours[Application], "no credentials": new(Network), "another cluster's node": posing(ours[Node], theirs[Node]),
	} {
		if callHealth(t, client, address) == nil {
			t.Errorf("%s was served", name)
		}
	}
}

func TestClientsAcceptOnlyTheirOwnNodes(t *testing.T) {
	ours, theirs := issue(t, t.TempDir()), issue(t, t.TempDir())
	for want, server := range map[string]*Network{"unknown authority": theirs[Node], "the server has the role": ours[Operator]} {
		config := &tls.Config{Certificates: []tls.Certificate{server.identity.certificate}}
		wantError(t, callHealth(t, ours[Node], serveHealth(t, grpc.NewServer(grpc.Creds(credentials.NewTLS(config))))), want)
	}
	_, err := ours[Operator].Listen(t.Context(), "127.0.0.1:0")
	wantError(t, err, "needs the node credentials")
	if post(t, ours[Operator].HTTPClient(), "http://"+serveRoutes(t, new(Network))+"/txn") != 0 {
		t.Error("a client with credentials sent a request in clear")
	}
}

func TestHTTPRoles(t *testing.T) {
	ours, theirs := issue(t, t.TempDir(), "gateway.example"), issue(t, t.TempDir())
	base := ours[Node].URL(serveRoutes(t, ours[Node]))
	// Curl and browsers verify the host name in the ordinary way.
	curl := func(host string, certificates ...tls.Certificate) *http.Client {
		return &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{
			RootCAs: ours[Application].identity.cluster, ServerName: host, Certificates: certificates,
		}}}
	}
	application := ours[Application].identity.certificate
	for name, story := range map[string]struct {
		client *http.Client
		path   string
		want   int
	}{
		"operator switches":    {ours[Operator].HTTPClient(), "/switch", 200},
		"application switches": {ours[Application].HTTPClient(), "/switch", 403},
		"application writes":   {ours[Application].HTTPClient(), "/txn", 200},
		"stranger":             {posing(ours[Operator], theirs[Operator]).HTTPClient(), "/txn", 0},
		"curl on loopback":     {curl("", application), "/txn", 200},
		"curl by name":         {curl("gateway.example", application), "/txn", 200},
		"curl by another name": {curl("other.example", application), "/txn", 0},
		"no certificate":       {curl(""), "/txn", 0},
	} {
		if got := post(t, story.client, base+story.path); got != story.want {
			t.Errorf("%s: got %d, want %d", name, got, story.want)
		}
	}
	if got := post(t, ours[Operator].HTTPClient(), base+"/switch", "Sec-Fetch-Site: cross-site"); got != 403 {
		t.Errorf("another site, in an operator's browser: %d", got)
	}
	unverified := httptest.NewRecorder()
	ours[Node].Allow(http.NotFoundHandler(), allRoles...).ServeHTTP(unverified, httptest.NewRequest(http.MethodGet, "http://localhost/", nil))
	if unverified.Code != 403 {
		t.Errorf("a request without TLS: %d", unverified.Code)
	}
}

func TestBrowsersCannotBeTurnedOnLoopback(t *testing.T) {
	n := new(Network)
	base := n.URL(serveRoutes(t, n))
	for header, want := range map[string]int{
		"Sec-Fetch-Site: same-origin": 200, "Origin: " + base: 200, "Host: localhost": 200, "Host: [::1]:80": 200,
		"Sec-Fetch-Site: cross-site": 403, "Sec-Fetch-Site: same-site": 403, "Origin: http://other.example": 403, "Host: other.example": 403,
	} {
		for _, path := range []string{"/switch", "/txn"} {
			if got := post(t, n.HTTPClient(), base+path, header); got != want {
				t.Errorf("%s with %s: got %d, want %d", path, header, got, want)
			}
		}
	}
}

func TestRenewalKeepsTheAuthorityAndTheSecret(t *testing.T) {
	dir := t.TempDir()
	old, renewed := issue(t, dir), issue(t, dir, "192.0.2.7")
	must(0, callHealth(t, old[Operator], serveHealth(t, renewed[Node].NewServer())))(t)
	must(renewed[Node].Secret().Open(old[Node].Secret().Seal(nil)))(t)
	must(renewed[Node].identity.certificate.Leaf.Verify(x509.VerifyOptions{Roots: old[Node].identity.cluster, DNSName: "192.0.2.7"}))(t)
	for _, path := range append(must(filepath.Glob(filepath.Join(dir, "*", "*")))(t), must(filepath.Glob(filepath.Join(dir, "*", "*", "*")))(t)...) {
		if mode := must(os.Stat(path))(t).Mode(); mode != 0o600 && mode != os.ModeDir|0o700 {
			t.Errorf("%s has the mode %o", path, mode)
		}
	}
	if old[Operator].Secret() != nil || old[Application].Secret() != nil {
		t.Error("a role other than the node's has the secret")
	}

	_, err := Load(dir)
	wantError(t, err, "name the node, operator, application or monitor folder")
	wantError(t, Issue(dir, []string{"https://db:1"}), "not a host name")
	must(0, os.RemoveAll(filepath.Join(dir, authorityDir)))(t)
	wantError(t, Issue(dir, nil), "no authority folder")
}

func TestSecret(t *testing.T) {
	path, plain := filepath.Join(t.TempDir(), "key"), []byte("postgres://user:password@db/ledger")
	sealed := must(LoadOrCreateSecret(path))(t).Seal(plain)
	secret := must(LoadOrCreateSecret(path))(t)
	if bytes.Contains(sealed, []byte("password")) || bytes.Equal(sealed, secret.Seal(plain)) || !bytes.Equal(must(secret.Open(sealed))(t), plain) {
		t.Fatal("sealing hides nothing, repeats itself or loses something")
	}
	for at := range sealed {
		changed := bytes.Clone(sealed)
		changed[at]++
		for _, bad := range [][]byte{changed, sealed[:at]} {
			if _, err := secret.Open(bad); err == nil {
				t.Fatalf("a value that is changed or cut at byte %d opened", at)
			}
		}
	}
	_, err := secret.Open([]byte{9})
	wantError(t, err, "version 9")
	_, err = must(LoadOrCreateSecret(path + "2"))(t).Open(sealed)
	wantError(t, err, "another secret key")
	must(0, os.WriteFile(path, []byte("damaged"), 0o600))(t)
	_, err = LoadOrCreateSecret(path)
	wantError(t, err, "holds no key")
}
