package raftlog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestUnstampedBackupOfAHistoryThatWasGivenUpIsRefused(t *testing.T) {
	check(t, restoreUnstamped(t, func(*cluster) {}))
}

func TestUnstampedBackupThatWasTrimmedPastThePartingIsRefused(t *testing.T) {
	check(t, restoreUnstamped(t, (*cluster).trimAll))
}

func TestTrimmedDiskThatHasLostItsStampsJoins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.write("kept")
	c.trimAll()
	c.killAll()
	check(t, os.Remove(filepath.Join(c.dir(1), "log", stampsFile)))
	c.startAll()
	c.requireKept()
}

// restoreUnstamped gives one replica a backup as v0.3.0 wrote it, with neither stamps nor a file of terms.
func restoreUnstamped(t *testing.T, beforeBackup func(*cluster)) (verdict error) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.restartAhead((termLead - 10) * time.Second)
	earlier, later, first := c.giveUp(func() { beforeBackup(c) })
	c.useAgain(first, earlier)
	later[1]()
	check(t, os.Remove(filepath.Join(c.dir(1), "log", stampsFile)))
	check(t, os.RemoveAll(filepath.Join(c.dir(1), "log", "segments", "terms")))
	c.isolate(1) // Keep raft from meeting the two histories.
	c.startAll()
	eventually(t, "the replica to join, or to see both histories", func() bool {
		if c.node(1).running() {
			verdict = errors.New("the replica has joined")
		}
		_, err := c.node(1).survey(t.Context())
		return verdict != nil || errors.Is(err, errTwoHistories) || c.node(1).stopped.Err() != nil
	})
	c.nodes[1].Swap(nil).kill()
	c.wipe(1)
	c.heal()
	c.start(1)
	c.requireKept()
	return verdict
}
