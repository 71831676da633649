package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/test/faults/site"
)

// rewrite changes a text in the command line of every node, and in the stores' URLs.
func (s *story) rewrite(from, to string) {
	for _, n := range s.Nodes {
		for i, arg := range n.Argv {
			n.Argv[i] = strings.ReplaceAll(arg, from, to)
		}
	}
	s.Source, s.Target = strings.ReplaceAll(s.Source, from, to), strings.ReplaceAll(s.Target, from, to)
}

// comeBackAt restarts every process, so that only the control nodes' disks know
// the past. Meanwhile the given nodes move to another host, and their disks meet a fate.
func (s *story) comeBackAt(host string, nodes []*local.Node, fate ...func(*local.Node) error) {
	s.t.Helper()
	time.Sleep(marksSaved)
	s.all(s.Nodes, (*local.Node).Kill)
	s.all(nodes, fate...)
	for _, n := range nodes {
		_, port, _ := strings.Cut(n.Address, ":")
		s.rewrite(n.Address, host+":"+port)
		n.Address = host + ":" + port
	}
	s.all(s.Nodes, (*local.Node).Start)
}

func TestOldDisksUnderOtherNamesAreNotServed(t *testing.T) {
	for _, host := range []string{"localhost", "127.0.0.2"} {
		t.Run(host, func(t *testing.T) {
			t.Parallel()
			s := newApplication(t, 1)
			nodes := s.liveNodes(node.SourcePrimary)
			old := s.backUpAndWrite(nodes)
			s.comeBackAt(host, nodes, site.Restore)
			s.refusesAll()
			s.Must("accept-loss")
			s.servesAgain(old)
		})
	}
}

func (s *story) awaitStatus(text string, there bool) {
	s.t.Helper()
	clitest.Eventually(s.t, fmt.Sprintf("%q in the status to be %v", text, there), func() bool {
		status, code := s.Run("status")
		return code == 0 && strings.Contains(status, text) == there
	})
}

func (s *story) migrationFile(source, target string) string {
	return s.File(fmt.Sprintf("name: story\nsource: {url: %q}\ntarget: {url: %q}\n", source, target))
}

func TestOldDisksUnderOtherNamesAreNotMigrated(t *testing.T) {
	t.Parallel()
	s := newApplication(t, 1)
	nodes := s.liveNodes(node.SourcePrimary)
	old := s.backUpAndWrite(nodes)
	s.comeBackAt("localhost", nodes, site.Restore)
	s.refusesAll()
	s.Must("start", "-f", s.migrationFile(s.Source, s.Target))
	s.awaitPhase(api.Halted)
	s.refusesAll()
	s.Must("recopy", "--accept-loss", "source")
	s.servesAgain(old)
}

func TestHealthySourceMovesAfterAnAbort(t *testing.T) {
	t.Parallel()
	s := newStory(t, site.Replicas)
	s.Must("abort")
	s.write()
	s.comeBackAt("127.0.0.2", s.liveNodes(node.SourcePrimary))
	s.servesAgain(s.balance)
	s.Refused("no shard is known to have lost data", "accept-loss")
	s.migrate()
	s.Must("cutover")
	s.servesAgain(s.balance)
}

// Nothing tells empty disks under a new name from a new store, so both wait for the operator.
func TestAnotherSourceIsServedOnlyOnceAccepted(t *testing.T) {
	t.Parallel()
	s := newStory(t, 1)
	s.Must("cutover")
	s.Must("finish")
	s.comeBackAt("127.0.0.2", s.liveNodes(node.SourcePrimary), (*local.Node).Wipe)
	s.awaitStatus(s.Source+" answers as", true)
	if s.tryCreateTable("early") == nil {
		t.Error("a store that is not served took a table")
	}
	s.servesAgain(s.balance) // The target is untouched.
	s.Must("accept-loss")
	s.awaitStatus("Not served", false)

	s.comeBackAt("127.0.0.2", s.Role(node.Target), (*local.Node).Wipe)
	clitest.Eventually(t, "the new store to take a table", func() bool { return s.tryCreateTable("payments") == nil })
	s.migrate()
	_, err := s.app.Do(t.Context(), client.Put("payments", client.Values{"balance": 7}, 1))
	s.ok(err)
	s.Must("cutover")
	if result, err := s.app.Do(t.Context(), client.Get("payments", 1)); err != nil || !result.Rows[0].Exists() || result.Rows[0].Int("balance") != 7 {
		t.Errorf("the second migration's target gives %v, %v", result, err)
	}
	s.awaitStatus("Not served", false)
}

func TestSourceEmptiedUnderRunningGatewaysIsAcceptedOnce(t *testing.T) {
	t.Parallel()
	s := newApplication(t, 1)
	nodes := s.liveNodes(node.SourcePrimary)
	s.all(nodes, (*local.Node).Wipe, (*local.Node).Start)
	s.refusesAll()
	s.Must("accept-loss")
	clitest.Eventually(t, "the new store to take a table", func() bool { return s.tryCreateTable("accounts") == nil })
	s.write()
	// The marks are now the new store's, as a gateway that starts later expects.
	s.backUpAndWrite(nodes)
	s.comeBackAt("localhost", nodes, site.Restore)
	s.refusesAll()
	s.awaitStatus("shards [0] of rowstore", true)
}

func TestNodesOfAnotherStoreAreNotMixedIn(t *testing.T) {
	t.Parallel()
	s, other := newApplication(t, 1), newApplication(t, 1)
	s.Refused("are not nodes of the same store", "start", "-f", s.migrationFile(s.Source, s.Target+","+other.Role(node.Target)[0].Address))
	s.Refused("are not nodes of the same store", "start", "-f", s.migrationFile(s.Source+","+other.Role(node.SourcePrimary)[0].Address, s.Target))

	// A gateway with the wrong URL refuses, and leaves no trace.
	gateways, own := s.Role(node.Gateway), s.Source
	for _, url := range []string{other.Source, own} {
		s.all(gateways, (*local.Node).Kill)
		s.rewrite(s.Source, url)
		if s.all(gateways, (*local.Node).Start); url != own {
			s.refusesAll()
		}
	}
	s.servesAgain(s.balance)
	s.awaitStatus("Not served", false)

	// The other store's shards have come further, and hold other balances.
	for _, each := range []*story{s, other} {
		each.migrate()
		each.Must("cutover")
		each.Must("finish")
	}
	for range 20 {
		other.write()
	}
	other.all(other.Nodes, (*local.Node).Kill)
	s.comeBackAt("127.0.0.1", s.Role(node.Target), (*local.Node).Wipe, func(n *local.Node) error {
		return os.Rename(node.DataDir(other.Nodes[slices.Index(s.Nodes, n)].Dir), node.DataDir(n.Dir))
	})
	s.refusesAll()
}

func TestTargetInAnotherOrderOrShape(t *testing.T) {
	t.Parallel()
	s := newStory(t, 1)
	s.Must("cutover")
	s.Must("finish")
	s.write()
	targets := s.Role(node.Target)
	a, b := targets[0], targets[1]
	s.all(targets, (*local.Node).Kill)
	for _, n := range targets {
		flags := n.Argv[len(n.Argv)-4:]
		flags[1], flags[3] = flags[3], flags[1]
	}
	_ = a.Start() // It may have ended already.
	clitest.Eventually(t, "the node to refuse another shard's place", func() bool {
		log, _ := os.ReadFile(a.LogFile())
		return strings.Contains(string(log), "not of shard 1 of 2")
	})
	// With the disks swapped too, the store has only moved.
	s.comeBackAt("127.0.0.1", targets[:1], func(*local.Node) error {
		da, db := node.DataDir(a.Dir), node.DataDir(b.Dir)
		return errors.Join(os.Rename(da, da+".swap"), os.Rename(db, da), os.Rename(da+".swap", db))
	})
	s.servesAgain(s.balance)

	// A third shard has no mark, and would answer that its keys do not exist.
	third := &local.Node{Name: "target-2", Role: node.Target, Address: strings.Replace(a.Address, "127.0.0.1", "127.0.0.2", 1), Dir: t.TempDir()}
	third.Argv = slices.Concat([]string{a.Argv[0], "node", "target", "--dir", third.Dir, "--listen", third.Address}, a.Argv[len(a.Argv)-4:])
	t.Cleanup(func() { s.ok(third.Kill()) })
	s.Nodes = append(s.Nodes, third)
	s.comeBackAt("127.0.0.1", targets, (*local.Node).Wipe, func(n *local.Node) error {
		if n.Argv = append(n.Argv, "--shard", third.Address); n == a {
			third.Argv = append(third.Argv, "--shard", third.Address)
		}
		return nil
	})
	s.refusesAll()
}
