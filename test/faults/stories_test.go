package main

import (
	"github.com/tidemark/tidemark/internal/base/amp"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/test/faults/site"
)

// These are the faults that end a migration, and so cannot be drawn in a run.

const accounts = 32

// story is a ready migration of accounts that all hold the same balance.
type story struct {
	*clitest.Cluster
	t       *testing.T
	app     *client.Client
	balance int64
}

func newStory(t *testing.T, replicas int) *story {
	s := newApplication(t, replicas)
	s.migrate()
	return s
}

// newApplication returns a story whose migration is yet to start.
func newApplication(t *testing.T, replicas int) *story {
	budget.Admit(t, 1+float64(replicas)/2)
	s := &story{t: t, Cluster: clitest.Up(t, "--replicas", fmt.Sprint(replicas), "--source-nodes", "1")}
	var err error
	s.app, err = client.Dial(t.Context(), client.Config{Gateways: s.Gateways})
	s.ok(err)
	t.Cleanup(func() { s.app.Close() })
	s.createTable("accounts")
	s.write()
	return s
}

func (s *story) createTable(name string) {
	s.t.Helper()
	s.ok(s.tryCreateTable(name))
}

func (s *story) tryCreateTable(name string) error {
	return s.app.CreateTable(s.t.Context(), client.Table{
		Name: name, Key: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "balance", Type: "int64"}},
	})
}

func (s *story) migrate() {
	s.t.Helper()
	s.Must("start", "-f", s.migrationFile(s.Source, s.Target))
	s.Ready()
}

func (s *story) ok(err error) {
	amp.Dawdle(s.t, 0.2)
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// all does each of the actions to every node, before it does the next.
func (s *story) all(nodes []*local.Node, actions ...func(*local.Node) error) {
	s.t.Helper()
	for _, action := range actions {
		for _, n := range nodes {
			s.ok(action(n))
		}
	}
}

func (s *story) write() {
	s.t.Helper()
	s.balance++
	for id := range accounts {
		_, err := s.app.Do(s.t.Context(), client.Put("accounts", client.Values{"balance": s.balance}, id))
		s.ok(err)
	}
}

// read demands the latest balance of each account that answers, and counts those that do not.
func (s *story) read() (silent int) {
	s.t.Helper()
	failures := make([]error, accounts)
	each(accounts, func(id int) {
		result, err := s.app.Do(s.t.Context(), client.Get("accounts", id))
		if failures[id] = err; err == nil && (!result.Rows[0].Exists() || result.Rows[0].Int("balance") != s.balance) {
			s.t.Errorf("account %d does not hold its acknowledged balance of %d", id, s.balance)
		}
	})
	for _, err := range failures {
		if err != nil {
			silent++
		}
	}
	return silent
}

func (s *story) dump(url string) string {
	s.t.Helper()
	return s.Must("engine", "dump", "--url", url, "--table", "accounts")
}

func (s *story) awaitPhase(phase api.Phase) {
	s.t.Helper()
	clitest.Eventually(s.t, "the phase "+string(phase), func() bool {
		var status api.Status
		_, code := s.Run("status")
		return code == 0 && s.JSON(&status, "status") == 0 && status.Phase == phase
	})
}

func TestFinishOutlivesItsLeaderAndStopsLateWorkers(t *testing.T) {
	s := newStory(t, site.Replicas)
	s.Must("cutover")
	workers, primaries := s.Role(node.Worker), s.Role(node.SourcePrimary)
	// The workers fall asleep with batches that the source has not answered, and finish cannot reach the source.
	s.all(primaries, (*local.Node).Pause)
	s.write()
	s.all(workers, (*local.Node).Pause)
	s.write()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		s.Run("finish", "--accept-unchecked")
	}()
	s.awaitPhase(api.Finishing)
	s.all(s.Role(node.Control), (*local.Node).Kill, (*local.Node).Start)
	s.all(primaries, (*local.Node).Resume)
	s.awaitPhase(api.Finished)
	<-ended

	left := s.dump(s.Source)
	s.write()
	s.all(workers, (*local.Node).Resume)
	time.Sleep(3 * time.Second)
	if now := s.dump(s.Source); now != left {
		t.Errorf("the source changed after finish, from\n%s\nto\n%s", left, now)
	}
	if silent := s.read(); silent > 0 {
		t.Errorf("%d accounts cannot be read after finish", silent)
	}
	s.Refused("finished", "rollback")
}

func TestLiveSideThatLosesEveryDiskOfAGroupHalts(t *testing.T) {
	for _, role := range []node.Role{node.Target, node.SourcePrimary} {
		t.Run(string(role), func(t *testing.T) {
			s := newStory(t, site.Replicas)
			verb, standby, noFinish := "cutover", s.Target, "the source is live"
			if role == node.Target {
				s.Must("cutover")
				verb, standby, noFinish = "rollback", s.Source, "may have lost data"
			}
			s.write()
			s.Must("verify")
			saved := s.dump(standby)
			s.all(s.Role(role)[:site.Replicas], (*local.Node).Wipe, (*local.Node).Start)
			// Finish would drop the way back, and have the empty shard serve.
			s.Refused(noFinish, "finish")
			s.read()
			s.awaitPhase(api.Halted)
			s.Refused("which is live, has lost data", verb)
			s.Refused(noFinish, "finish")
			if s.read() == 0 {
				t.Error("every account can still be read, so nothing was lost")
			}
			if now := s.dump(standby); now != saved {
				t.Errorf("the only copy changed, from\n%s\nto\n%s", saved, now)
			}
		})
	}
}

func TestRollingRestartWaitsForEachReplica(t *testing.T) {
	s := newStory(t, site.Replicas)
	s.Must("cutover")
	for role, url := range map[node.Role]string{node.Target: s.Target, node.SourcePrimary: s.Source, node.SourceStorage: s.Source} {
		for i, n := range s.Role(role)[:site.Replicas] {
			s.ok(n.Wipe())
			if i == 0 {
				output, code := s.Run("engine", "replicas", "--url", url, "--wait", "2s")
				if code != 1 || regexp.MustCompile(n.Address+" +caught up").MatchString(output) {
					t.Fatalf("with %s down, engine replicas exits %d:\n%s", n.Name, code, output)
				}
			}
			s.write()
			s.ok(n.Start())
			s.Must("engine", "replicas", "--url", url, "--wait", "1m")
		}
	}
	// Every disk of three groups has been replaced.
	s.Must("verify", "--full")
	if silent := s.read(); silent > 0 {
		t.Errorf("%d accounts cannot be read", silent)
	}
}
