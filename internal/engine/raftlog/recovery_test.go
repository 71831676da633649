package raftlog

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// forgetfulMajority commits an entry on two replicas, takes it from the disk of
// one, and cuts off the other. It reports whether the entry survives.
func forgetfulMajority(t *testing.T, trustDisk, stale bool) bool {
	c := startCluster(t, 3, func(config *Config, _ *ledger) { config.trustDisk = trustDisk })
	c.converge()
	forgetful, _ := others(c.leader())
	lose := func() { c.wipe(forgetful) }
	if stale {
		c.kill(forgetful)
		lose = c.backUp(forgetful)
		c.start(forgetful)
		c.converge()
	}
	holder, behind := others(forgetful)
	c.isolate(behind)
	index := c.write("acknowledged", forgetful, holder)
	c.kill(forgetful)
	lose()
	c.heal()
	c.cut[holder][behind].Store(true)
	c.isolate(holder)
	c.start(forgetful)
	if trustDisk {
		c.write("usurper", forgetful, behind)
		return slices.Contains(c.node(c.leader(forgetful, behind)).ledger.state(), "acknowledged")
	}
	time.Sleep(6 * electionTicks * tickEvery)
	if c.node(forgetful).Status().Leading || c.node(behind).Status().Leading {
		return false
	}
	c.heal()
	return c.converge()[index-1] == "acknowledged"
}

func TestLostDiskCannotOutvoteAnEntry(t *testing.T) {
	t.Parallel()
	for name, stale := range map[string]bool{"empty": false, "old": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !forgetfulMajority(t, false, stale) {
				t.Error("an acknowledged entry was lost")
			}
		})
		t.Run(name+" and trusted", func(t *testing.T) {
			t.Parallel()
			if forgetfulMajority(t, true, stale) {
				t.Error("the entry survived without the start-up rule, so this story proves nothing")
			}
		})
	}
}

func TestWipedFollowerRejoinsItsLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.fill()
	c.converge()
	follower, _ := others(c.leader())
	c.kill(follower)
	c.wipe(follower)
	c.start(follower)
	c.converge()
}

func TestWholeRestartWithOneDiskLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.converge()
	c.isolate(2)
	index := c.write("on two disks", 0, 1)
	c.killAll()
	c.heal()
	c.wipe(0)
	c.start(0)
	c.start(2)
	time.Sleep(4 * electionTicks * tickEvery)
	if s := c.node(2).Status(); !s.Recovering || s.Leader != NoLeader {
		t.Fatalf("without the one replica that has the entry: %+v", s)
	}
	c.start(1)
	if got := c.converge()[index-1]; got != "on two disks" {
		t.Fatalf("entry %d is %q", index, got)
	}
}

func TestUncommittedEntryOnALostDiskBlocksNoElection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.converge()
	ahead := c.leader()
	n := c.node(ahead)
	c.isolate(ahead)
	p := must(n.Submit(n.Status().Term, []byte("on one disk")))(t)
	a, b := others(ahead)
	c.kill(a)
	c.kill(b)
	eventually(t, "the sync", func() bool { return n.store.Last().Index == p.Index })
	for _, place := range []int{a, b} {
		c.start(place)
	}
	eventually(t, "the surveys", func() bool { return c.node(a).Status().Term > 0 && c.node(a).running() && c.node(b).running() })
	c.kill(ahead)
	c.wipe(ahead)
	c.heal()
	c.start(ahead)
	c.converge()
}

func (n *node) running() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.stepping
}

// outrun leaves replica 2 down, and behind the others' trimmed logs.
func outrun(t *testing.T) (c *cluster, keptAfter uint64) {
	c = startCluster(t, 3, func(config *Config, _ *ledger) { config.FollowerLagBytes = 1 })
	c.converge()
	c.kill(2)
	keptAfter = c.fill()
	last := c.fill()
	for place := range 2 {
		n := c.node(place)
		check(t, n.WaitApplied(t.Context(), last))
		must(n.ledger.flush())(t)
		n.Trim(keptAfter)
		eventually(t, "the trim", func() bool { return n.Status().First > keptAfter-5 })
	}
	return c, keptAfter
}

func TestSnapshotCarriesTheChangeLog(t *testing.T) {
	t.Parallel()
	c, keptAfter := outrun(t)
	c.start(2)
	want := c.converge()
	n := c.node(2)
	n.ledger.mu.Lock()
	restores := n.ledger.restores
	n.ledger.mu.Unlock()
	if restores != 1 {
		t.Fatalf("%d restores", restores)
	}
	for after := keptAfter; after < uint64(len(want)); after++ {
		if e := must(n.Read(t.Context(), after, 1))(t)[0]; string(e.Data) != want[after] {
			t.Fatalf("entry %d differs", e.Index)
		}
	}
}

func TestCrashDuringRestoreIsFinishedAtOpen(t *testing.T) {
	t.Parallel()
	c, keptAfter := outrun(t)
	c.tune = func(_ *Config, m *ledger) { m.failRestore = true }
	c.start(2)
	if c.failure(2) == nil {
		t.Fatal("the failed restore went unreported")
	}
	c.tune = nil
	c.isolate(2)
	c.start(2)
	if applied := len(c.node(2).ledger.state()); uint64(applied) <= keptAfter {
		t.Fatalf("Open restored %d entries", applied)
	}
	c.heal()
	c.converge()
}

func TestLeaderKeepsWhatAFollowerNeeds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	has := uint64(len(c.converge()))
	leader := c.leader()
	away, _ := others(leader)
	c.kill(away)
	c.fill()
	c.trim(leader)
	time.Sleep(10 * tickEvery)
	n := c.node(leader)
	if s := n.Status(); s.Leading && s.First > has+1 {
		t.Fatalf("the log starts at %d, and the follower has %d", s.First, has)
	}
	c.start(away)
	eventually(t, "the trim, once the follower has caught up", func() bool { return n.Status().First > has+1 })
}

func TestEngineAndLogOfDifferentAges(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"engine", "log"} {
		c := startCluster(t, 3, nil)
		c.fill()
		c.converge()
		c.trim(1)
		eventually(t, "the trim", func() bool { return c.node(1).Status().First > 1 })
		c.kill(1)
		check(t, os.RemoveAll(filepath.Join(c.dir(1), lost)))
		c.start(1)
		c.converge()
	}
}
