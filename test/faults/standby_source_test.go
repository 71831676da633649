package main

import (
	"fmt"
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

// The tables are made again in the order of their names, and so get each other's ids.
func TestEmptiedSourceGetsEachTablesOwnRowsBack(t *testing.T) {
	t.Parallel()
	s := newApplication(t, 1)
	s.createTable("abandoned")
	_, err := s.app.Do(t.Context(), client.Put("abandoned", client.Values{"balance": -1}, 0))
	s.ok(err)
	s.migrate()
	s.Must("cutover")
	s.write()
	s.Must("verify", "--full")
	s.all(s.liveNodes(node.SourcePrimary), (*local.Node).Kill, site.Wipe, (*local.Node).Start)
	s.awaitPhase(api.Halted)
	clitest.Eventually(t, "a recopy", func() bool { _, code := s.Run("recopy"); return code == 0 })
	s.Ready()
	s.Must("verify", "--full")
	s.Must("rollback")
	s.servesAgain(s.balance)
}

// Replay has lost nothing, and only a table outside the migration shows the loss.
func TestNoRollbackToASourceThatIsNotServed(t *testing.T) {
	t.Parallel()
	s := newApplication(t, 1)
	s.createTable("other")
	s.Must("start", "-f", s.File(fmt.Sprintf("name: story\nsource: {url: %q}\ntarget: {url: %q}\ntables: [accounts]\n", s.Source, s.Target)))
	s.Ready()
	s.Must("cutover")
	s.Must("pause")
	writeOther := func() error {
		_, err := s.app.Do(t.Context(), client.Put("other", client.Values{"balance": 1}, 0))
		return err
	}
	nodes := s.liveNodes(node.SourcePrimary)
	s.all(nodes, (*local.Node).Kill, site.BackUp, (*local.Node).Start)
	clitest.Eventually(t, "the restart", func() bool { return writeOther() == nil })
	time.Sleep(marksSaved)
	s.all(nodes, (*local.Node).Kill, site.Restore, (*local.Node).Start)
	clitest.Eventually(t, "the loss in the status", func() bool {
		if writeOther() == nil {
			t.Fatal("a store that has lost data took a write")
		}
		status, _ := s.Run("status")
		return strings.Contains(status, "old or empty disks")
	})
	s.Run("resume")
	s.Run("wait", "--for", "ready", "--timeout", "10s")
	s.Refused("lost data", "rollback")
	s.write()

	s.awaitPhase(api.Halted)
	s.Refused("tables outside the migration", "recopy")
	s.Must("recopy", "--accept-loss", "source")
	s.Run("resume")
	s.Ready()
	s.Must("rollback")
	s.servesAgain(s.balance)
	s.ok(writeOther())
}

func TestRecopyGoesOnWhenBothStoresGoBackToBeforeATableJoined(t *testing.T) {
	t.Parallel()
	s := newStory(t, 1)
	s.Must("verify")
	nodes := slices.Concat(s.liveNodes(node.SourcePrimary), s.liveNodes(node.Target))
	old := s.backUpAndWrite(nodes)
	s.createTable("later")
	clitest.Eventually(t, "the later table to join", func() bool { return strings.Contains(s.Must("history"), `"later"`) })
	s.Ready()
	s.Must("cutover")
	s.write()
	time.Sleep(marksSaved)
	s.all(nodes, (*local.Node).Kill, site.Restore, (*local.Node).Start)
	clitest.Eventually(t, "the halt", func() bool { return strings.Contains(s.Must("history"), "which is live, has lost data") })
	clitest.Eventually(t, "a recopy", func() bool { _, code := s.Run("recopy", "--accept-loss", "target"); return code == 0 })
	s.servesAgain(old)
	s.Ready()
	s.Must("verify", "--full")
	s.Must("rollback")
}
