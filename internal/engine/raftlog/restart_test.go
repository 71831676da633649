package raftlog

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// To the two that are up, this looks like TestLostDiskCannotOutvoteAnEntry, in which they must not serve.
func TestMajorityServesAfterOneOfItRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.converge()
	c.kill(2)
	c.write("without the third", 0, 1)
	c.kill(1)
	c.start(1)
	time.Sleep(6 * electionTicks * tickEvery)
	var verdict error
	if !c.node(1).running() {
		verdict = errors.New("the replica has not joined, although a majority is up")
	}
	knownbug.Expect(t, "a replica that restarts waits for both peers", "has not joined", verdict)
	c.start(2)
	c.converge()
}
