package main

import (
	"cmp"
	"path/filepath"
	"strings"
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

// newOldApplication is newApplication, on disks that only another program has written.
func newOldApplication(t *testing.T, binary string) *story {
	t.Parallel()
	budget.Admit(t, 1) // These stories have no traffic, and mostly wait.
	s := newApplication(t, 1)
	s.RunAs(binary)
	s.all(s.Nodes, (*local.Node).Wipe, (*local.Node).Start)
	s.app.Close()
	clitest.Eventually(t, "a gateway to answer", func() bool {
		app, err := client.Dial(t.Context(), client.Config{Gateways: s.Gateways, TokenInClear: true})
		s.app = cmp.Or(app, s.app)
		return err == nil
	})
	// Each of its gateways refuses calls until it has heard from a control node.
	for _, gateway := range s.Gateways {
		app, err := client.Dial(t.Context(), client.Config{Gateways: []string{gateway}, TokenInClear: true})
		s.ok(err)
		clitest.Eventually(t, "the earlier program to serve", func() bool {
			_, err := app.Do(t.Context(), client.Get("accounts", 0))
			return s.tryCreateTable("accounts") == nil && err == nil
		})
		app.Close()
	}
	s.write()
	return s
}

func (s *story) upgrade() {
	time.Sleep(marksSaved)
	s.RunAs(clitest.Binary)
	s.all(s.Nodes, (*local.Node).Start)
}

func TestUpgradeKeepsStoresServedAndGuarded(t *testing.T) {
	t.Parallel()
	for _, binary := range clitest.EarlierPrograms(t) {
		t.Run(filepath.Base(binary)+"/source", func(t *testing.T) {
			s := newOldApplication(t, binary)
			nodes := s.liveNodes(node.SourcePrimary)
			old := s.backUpAndWrite(nodes)
			s.upgrade()
			s.servesAgain(s.balance)
			s.comeBackAt("127.0.0.2", nodes, site.Restore)
			s.refusesAll()
			s.awaitStatus("shards [0] of rowstore", true) // The backup is known for the same store.
			s.Must("accept-loss")
			s.servesAgain(old)
		})
		t.Run(filepath.Base(binary)+"/finished target that nobody calls", func(t *testing.T) {
			s := newOldApplication(t, binary)
			s.migrate()
			s.Must("cutover")
			s.Must("finish")
			s.upgrade()
			s.Must("engine", "replicas", "--url", s.Target, "--wait", "1m")
			s.comeBackAt("127.0.0.1", s.Role(node.Target), (*local.Node).Wipe)
			s.refusesAll()
		})
		t.Run(filepath.Base(binary)+"/halt", func(t *testing.T) {
			s := newOldApplication(t, binary)
			s.migrate()
			s.Must("cutover")
			s.all(s.Role(node.Target)[:1], (*local.Node).Wipe, (*local.Node).Start)
			s.awaitPhase(api.Halted)
			s.upgrade()
			s.awaitPhase(api.Halted)
			s.Refused("may hold the only copy", "finish")
			s.Must("recopy", "--accept-loss", "target")
			s.Ready()
			s.Must("finish")
		})
		t.Run(filepath.Base(binary)+"/restored, moved and upgraded at once", func(t *testing.T) {
			s := newOldApplication(t, binary)
			if output, _ := s.Run("accept-loss"); !strings.Contains(output, "no shard is known") {
				t.Skip("this program kept no marks")
			}
			nodes := s.liveNodes(node.SourcePrimary)
			s.backUpAndWrite(nodes)
			time.Sleep(marksSaved)
			s.RunAs(clitest.Binary)
			s.comeBackAt("127.0.0.2", nodes, site.Restore)
			s.refusesAll()
		})
	}
}
