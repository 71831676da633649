package main

import (
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/test/faults/site"
)

func TestStandbyFromAHistoryThatWasGivenUpHasNoForeignWrites(t *testing.T) {
	t.Parallel()
	s := newStory(t, 1)
	nodes := s.liveNodes(node.SourcePrimary)
	s.backUpAndWrite(nodes)
	for id := range 400 { // This history's log is to be the longer one.
		_, err := s.app.Do(t.Context(), client.Put("accounts", client.Values{"balance": 1}, accounts+id))
		s.ok(err)
	}
	s.Must("verify")
	later := map[*local.Node]string{}
	s.all(nodes, (*local.Node).Kill, func(n *local.Node) error {
		later[n] = t.TempDir()
		return os.CopyFS(later[n], os.DirFS(node.DataDir(n.Dir)))
	}, site.Restore, (*local.Node).Start)
	s.awaitPhase(api.Halted)
	clitest.Eventually(t, "recopy to be accepted", func() bool { _, code := s.Run("recopy", "--accept-loss", "source"); return code == 0 })
	s.Ready()
	s.Must("cutover")
	s.write()
	s.Must("verify")

	s.all(nodes, (*local.Node).Kill, site.Wipe, func(n *local.Node) error {
		return os.CopyFS(node.DataDir(n.Dir), os.DirFS(later[n]))
	}, (*local.Node).Start)
	s.awaitPhase(api.Halted)
	// Nothing tells them from writes that it took after the restore, so they are shown before they are overwritten.
	clitest.Eventually(t, "that history's writes to be on record", func() bool { return s.Status().ForeignWrites > 0 })
	s.Refused("dismiss", "recopy")
	listed := s.Must("dismiss")
	if strings.Contains(listed, "put on the source") || !strings.Contains(listed, "in a history that was given up") {
		t.Errorf("writes that the source took while it was live are listed as those of a standby:\n%.1000s", listed)
	}
	clitest.Eventually(t, "recopy to be accepted", func() bool { _, code := s.Run("recopy"); return code == 0 })
	s.Ready()
	s.Must("verify", "--full")
}
