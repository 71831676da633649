package docs

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/connector"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestOnlyTheOperatorCanSwitchFenceOrTamper(t *testing.T) {
	s := upSecured(t)
	s.Start(s.file())
	s.Ready()
	control := "https://" + s.Control[0]
	for _, role := range []transport.Role{transport.Application, transport.Monitor} {
		for _, verb := range []string{"cutover", "abort", "pause", "repair", "recopy", "history"} {
			s.Refused("may not", verb, "--credentials", s.credentials(role))
		}
		for _, engine := range []string{s.Source, s.Target} {
			// A fence moves over the same connection as these, and the engines refuse the connection.
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			if connector.Tamper(ctx, s.network(role), engine, connector.Tampering{Table: "accounts", Key: "[1]", Delete: true}) == nil {
				t.Errorf("the %s tampered with %s", role, engine)
			}
			cancel()
		}
	}
	for _, c := range []struct {
		role      transport.Role
		url, body string
		want      int
	}{
		{transport.Application, s.Gateways[0] + "/v1/route", "", http.StatusOK},
		{transport.Application, control + "/", "", http.StatusForbidden},
		{transport.Application, control + api.PathPrefix + api.GetPlan.Name, "{}", http.StatusForbidden},
		{transport.Operator, control + api.PathPrefix + api.GetPlan.Name, "{}", http.StatusForbidden},
		{transport.Monitor, s.Gateways[0] + "/v1/txn", `{"ops": [{"op": "get", "table": "accounts", "key": [1]}]}`, http.StatusForbidden},
		{transport.Monitor, "https://" + s.Nodes[0].Debug + "/debug/pprof/heap", "", http.StatusForbidden},
		{transport.Monitor, "https://" + s.Nodes[0].Debug + "/metrics", "", http.StatusOK},
		{transport.Monitor, s.Gateways[0] + "/metrics", "", http.StatusOK},
	} {
		if status, reply := s.ask(c.role, c.url, c.body); status != c.want {
			t.Errorf("%s as the %s: got %d, want %d: %.200s", c.url, c.role, status, c.want, reply)
		}
	}
	if s.Must("verify"); s.Status().Live != side.Source {
		t.Error("the migration has switched")
	}
	s.Must("engine", "tamper", "--url", s.Target, "--table", "accounts", "--key", "[1]", "--delete")
	s.Refused("missing", "verify")
}

func TestBadControlRequestsAreRefused(t *testing.T) {
	s := upSecured(t)
	leader := s.Control[0]
	clitest.Eventually(t, "the hints to lead to the leader", func() bool {
		status, reply := s.ask(transport.Operator, "https://"+leader+api.PathPrefix+api.GetStatus.Name, "{}")
		if status == http.StatusMisdirectedRequest {
			var follower api.NotLeader // It names none until it has read the leader's first pulse.
			must(t, json.Unmarshal([]byte(reply), &follower))
			leader = cmp.Or(follower.Leader, leader)
		}
		return status == http.StatusOK
	})
	for _, body := range []string{"{", `{"to": 7}`, `{"to": "sideways"}`, "null", strings.Repeat("[", 1<<20)} {
		if status, reply := s.ask(transport.Operator, "https://"+leader+api.PathPrefix+api.Switch.Name, body); status != http.StatusConflict {
			t.Errorf("%.20s: got %d and %.200s", body, status, reply)
		}
	}
	// No body is sent, so an answer shows that none was waited for.
	conn, err := tls.Dial("tcp", s.Control[0], s.network(transport.Operator).TLS())
	must(t, err)
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	fmt.Fprintf(conn, "POST %sstart HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", api.PathPrefix, 1<<30)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusRequestEntityTooLarge || s.Status().Phase != api.Idle {
		t.Errorf("an oversized request got %s", response.Status)
	}
}

const (
	wrongPassword = "Wr0ngSecret"
	rowValue      = "PrivateRowValue"
)

// badURLs are malformed, or fail to log in, and have wrongPassword in them.
func badURLs(good *url.URL) []string {
	address := good.Host + good.Path
	return strings.Split(strings.NewReplacer("SCHEME", good.Scheme, "ADDRESS", address, "HOST", good.Hostname(), "WRONG", wrongPassword).Replace(
		`SCHEME://tidemark:WRONG@ADDRESS
SCHEME://tidemark:WRONG%zz@ADDRESS
SCHEME://tidemark:WRONG @ADDRESS
SCHEME://tidemark:WRONG@HOST:port/ledger
SCHEME://tidemark:WRONG@[ADDRESS
SCHEME://tidemark:WRONG@ADDRESS?sslmode=maybe&tls=maybe
SCHEME://tidemark@ADDRESS?password=WRONG&connect_timeout=x&connectTimeoutMS=x
SCHEME:/tidemark:WRONG@ADDRESS
host=HOST user=tidemark password=WRONG
rowstore://tidemark:WRONG@ADDRESS
docstore://tidemark:WRONG@ADDRESS`), "\n")
}

func TestPasswordsAndRowValuesStayOutOfSight(t *testing.T) {
	budget.Admit(t, 2)
	pg, target := pgtest.New(t), mongotest.New(t, mongotest.Options{}).Database(t)
	pg.MustExec(t, pgtest.App, `CREATE TABLE t (id bigint PRIMARY KEY, note text CHECK (length(note) < 20), short varchar(3), span interval);
		INSERT INTO t VALUES (1, '`+rowValue+`')`)
	t.Setenv("TIDEMARK_LOG_FORMAT", "json")
	cluster := clitest.Up(t, "--source-nodes", "0", "--target-shards", "0", "--workers", "1")
	var shown strings.Builder
	show := func(args ...string) int {
		output, code := cluster.Run(args...)
		fmt.Fprintf(&shown, "%s: %s\n", args[0], output)
		return code
	}
	fileOf := func(source, target string) string {
		return cluster.File(fmt.Sprintf("name: x\nsource: {url: %q, app_users: [payments]}\ntarget: {url: %q, app_users: [payments]}\n", source, target))
	}
	sourceURL, err := url.Parse(pg.URL(pgtest.Migrator))
	must(t, err)
	targetURL, err := url.Parse(target.MigratorURL)
	must(t, err)
	for i, source := range badURLs(sourceURL) {
		file := fileOf(source, badURLs(targetURL)[i])
		if show("start", "-f", file) != 1 || show("sample", "-f", file, "--json") != 1 || show("init", "--source", source, "--target", source) != 1 {
			t.Errorf("%s was not refused", source)
		}
	}
	show("init", "--source", sourceURL.String(), "--target", target.MigratorURL)
	cluster.Must("start", "-f", fileOf(sourceURL.String(), target.MigratorURL))
	cluster.Ready()
	cluster.Must("cutover")
	writeUnfitDocuments(t, target)
	if show("verify", "--report", filepath.Join(cluster.Dir, "report.json")) != 1 || show("repair") != 1 || show("rollback") != 1 {
		t.Errorf("the unfit documents were not noticed:\n%s", &shown)
	}
	pg.MustExec(t, pgtest.Admin, "ALTER ROLE tidemark PASSWORD 'changed'; SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'tidemark'")
	clitest.Eventually(t, "a failed login", func() bool {
		return strings.Contains(fmt.Sprint(cluster.Status().Errors), "password authentication failed")
	})
	show("status", "--json")
	show("history")
	cluster.Must("down", "--dir", cluster.Dir)

	mongoPassword, _ := targetURL.User.Password()
	search := func(where, text string) {
		for _, secret := range []string{pgtest.Password, mongoPassword, wrongPassword, rowValue} {
			for line := range strings.Lines(text) {
				if strings.Contains(line, secret) {
					t.Errorf("%s has %q: %.400q", where, secret, line)
				}
			}
		}
	}
	search("the output", shown.String())
	must(t, filepath.WalkDir(cluster.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			search(path, read(t, path))
		}
		return err
	}))
	for _, node := range cluster.Nodes {
		log, err := os.ReadFile(node.LogFile())
		must(t, err)
		for line := range strings.Lines(string(log)) {
			if !json.Valid([]byte(line)) {
				t.Errorf("%s logged a line that is not JSON: %s", node.Name, line)
			}
		}
	}
}

// writeUnfitDocuments stores rowValue where PostgreSQL's own errors would quote it.
func writeUnfitDocuments(t *testing.T, target *mongotest.Database) {
	t.Helper()
	admin, err := mongo.Connect(options.Client().ApplyURI(target.AdminURL))
	must(t, err)
	defer func() { _ = admin.Disconnect(context.Background()) }()
	_, err = admin.Database(target.Name).Collection("t").InsertMany(t.Context(), []bson.M{
		{"_id": int64(2), "note": rowValue + " that is too long"}, {"_id": int64(3), "short": rowValue},
		{"_id": int64(4), "span": rowValue}, {"_id": int64(5), "note": bson.A{rowValue}}, {"_id": int64(6), "unknown": rowValue},
	}, options.InsertMany().SetBypassDocumentValidation(true))
	must(t, err)
}
