package raftlog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// v0.3.0 wrote no stamps.
func TestUnstampedBackupOfAHistoryThatWasGivenUpIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.restartAhead((termLead - 10) * time.Second)
	earlier, later, first := c.giveUp(func() {})
	c.useAgain(first, earlier)
	later[1]()
	check(t, os.Remove(filepath.Join(c.dir(1), "log", stampsFile)))
	c.isolate(1) // Keep raft from meeting the two histories.
	c.startAll()
	var verdict error
	eventually(t, "the replica to join, or to see both histories", func() bool {
		if c.node(1).running() {
			verdict = errors.New("the replica has joined")
		}
		_, err := c.node(1).survey(t.Context())
		return verdict != nil || errors.Is(err, errTwoHistories) || c.node(1).stopped.Err() != nil
	})
	c.nodes[1].Swap(nil).kill()
	knownbug.Expect(t, "a backup by v0.3.0 of a history that was given up", "has joined", verdict)
}
