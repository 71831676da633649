package raftlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

func wantNotLeader(t *testing.T, err error) *NotLeaderError {
	t.Helper()
	refusal, ok := errors.AsType[*NotLeaderError](err)
	if !ok || errors.Is(err, ErrUnknown) {
		t.Fatalf("got %v, want a certain refusal", err)
	}
	return refusal
}

func TestRestartAppliesWhatTheEngineHadNotFlushed(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		c := startCluster(t, replicas, nil)
		c.fill()
		c.trim(0)
		index := c.write("not flushed")
		c.killAll()
		c.startAll()
		if got := c.converge()[index-1]; got != "not flushed" {
			t.Fatalf("%d replicas: entry %d is %q", replicas, index, got)
		}
	}
}

func TestReadWaitsAndNamesTrimmedEntries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, nil)
	n, last := c.node(0), c.fill()
	if entries := must(n.Read(t.Context(), 1, 2500))(t); len(entries) != 2 || entries[0].Index != 2 {
		t.Fatalf("2,500 bytes gave %d entries from %d", len(entries), entries[0].Index)
	}
	if got := n.BytesAfter(last - 10); got != 10*1036 {
		t.Fatalf("ten entries take %d bytes", got)
	}
	next := make(chan []Entry)
	go func() {
		entries, _ := n.Read(t.Context(), last, 1)
		next <- entries
	}()
	c.write("awaited")
	if entries := <-next; len(entries) != 1 || string(entries[0].Data) != "awaited" {
		t.Fatalf("the reader got %v", entries)
	}
	n.Trim(last - 5)
	eventually(t, "the trim", func() bool { return n.Status().First > 1 })
	if _, err := n.Read(t.Context(), 0, 1); !errors.Is(err, ErrTrimmed) {
		t.Fatalf("reading a trimmed entry: %v", err)
	}
	must(n.Read(t.Context(), last-5, 1))(t)
}

func commitLarge(t *testing.T, replicas, bytes int) {
	c := startCluster(t, replicas, nil)
	large := strings.Repeat("x", bytes)
	if index := c.write(large); c.converge()[index-1] != large {
		t.Fatal("the entry changed")
	}
	if _, err := c.node(c.leader()).Propose(t.Context(), make([]byte, MaxEntryBytes+1)); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("an entry past the limit: %v", err)
	}
}

func TestLargeEntries(t *testing.T) {
	commitLarge(t, 1, MaxEntryBytes)
	commitLarge(t, 3, 3*messageBytes)
}

func TestFollowerRefusesWritesAndServesBarriers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	for i := range 30 {
		index := c.write(fmt.Sprint(i))
		n := c.node(i % 3)
		eventually(t, "a barrier", func() bool { _, err := n.Barrier(t.Context()); return err == nil })
		if applied := len(n.ledger.state()); uint64(applied) < index {
			t.Fatalf("after a barrier replica %d has %d entries of %d", i%3, applied, index)
		}
	}
	eventually(t, "a refusal that names the leader", func() bool {
		leader := c.leader()
		follower, _ := others(leader)
		_, err := c.node(follower).Propose(t.Context(), nil)
		refusal, ok := errors.AsType[*NotLeaderError](err)
		return ok && refusal.Leader == leader
	})
}

func TestUnheardFollowerRefusesBarriers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.converge()
	leader := c.leader()
	unheard, other := others(leader)
	c.cut[unheard][leader].Store(true)
	c.cut[unheard][other].Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err := c.node(unheard).Barrier(ctx)
	_ = wantNotLeader(t, err)
}

func TestCutOffLeader(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(c *cluster, leader, other int){
		"both ways":   func(c *cluster, leader, _ int) { c.isolate(leader) },
		"cannot hear": func(c *cluster, leader, other int) { c.cut[other][leader].Store(true) },
		"cannot send": func(c *cluster, leader, other int) { c.cut[leader][other].Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, nil)
			c.converge()
			old := c.leader()
			n := c.node(old)
			term := n.Status().Term
			a, b := others(old)
			cut(c, old, a)
			cut(c, old, b)
			lost, submitErr := n.Submit(term, []byte("lost"))
			index := c.write("new", a, b)
			if got, err := n.Barrier(t.Context()); err == nil && got < index {
				t.Fatalf("the old leader passed a barrier at %d, before %d", got, index)
			}
			if submitErr == nil {
				if _, err := lost.Wait(t.Context()); err == nil {
					t.Fatal("the old leader acknowledged an entry")
				}
			}
			eventually(t, "Lead(0)", func() bool {
				n.ledger.mu.Lock()
				defer n.ledger.mu.Unlock()
				return slices.Equal(n.ledger.leads[max(0, len(n.ledger.leads)-2):], []uint64{term, 0})
			})
			_, err := n.Submit(term, []byte("late"))
			_ = wantNotLeader(t, err)
			c.heal()
			if slices.Contains(c.converge(), "late") {
				t.Fatal("a refused entry committed")
			}
		})
	}
}

func TestStuckDisksCauseNoElection(t *testing.T) {
	t.Parallel()
	var disks sync.RWMutex
	c := startCluster(t, 3, func(config *Config, _ *ledger) {
		config.sync = func(f *os.File) error {
			disks.RLock()
			defer disks.RUnlock()
			return f.Sync()
		}
	})
	c.converge()
	n := c.node(c.leader())
	term := n.Status().Term
	disks.Lock()
	p, err := n.Submit(term, []byte("slow"))
	if err == nil {
		ctx, cancel := context.WithTimeout(t.Context(), 4*electionTicks*tickEvery)
		_, err = p.Wait(ctx)
		cancel()
	}
	_, barrierErr := n.Barrier(t.Context())
	disks.Unlock()
	if !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, ErrUnknown) || barrierErr != nil {
		t.Fatalf("while no disk syncs, a write gave %v and a barrier gave %v", err, barrierErr)
	}
	must(p.Wait(t.Context()))(t)
}

func TestLeaderWithAStuckDiskIsReplaced(t *testing.T) {
	t.Parallel()
	var disks [3]sync.Mutex
	c := startCluster(t, 3, func(config *Config, _ *ledger) {
		disk := &disks[config.Self]
		config.sync = func(f *os.File) error {
			disk.Lock()
			defer disk.Unlock()
			return f.Sync()
		}
	})
	c.converge()
	stuck := c.leader()
	disks[stuck].Lock()
	defer disks[stuck].Unlock()
	go func() { _, _ = c.node(stuck).Propose(t.Context(), []byte("waits for the disk")) }()
	a, b := others(stuck)
	c.write("goes on", a, b)
}

func TestFullDiskStopsWritesAndLosesNothing(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	c := startCluster(t, 1, func(config *Config, _ *ledger) {
		config.sync = func(f *os.File) error {
			if full.Load() {
				return syscall.ENOSPC
			}
			return f.Sync()
		}
	})
	n, index := c.node(0), c.write("kept")
	full.Store(true)
	if _, err := n.Propose(t.Context(), []byte("failed")); !errors.Is(err, ErrUnknown) || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the write that failed: %v", err)
	}
	if err := c.failure(0); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Run returned %v", err)
	}
	if _, err := n.Propose(t.Context(), []byte("refused")); !errors.Is(wantNotLeader(t, err), syscall.ENOSPC) {
		t.Fatalf("a later write: %v", err)
	}
	full.Store(false)
	c.start(0)
	if entries := c.converge(); entries[index-1] != "kept" || slices.Contains(entries, "failed") {
		t.Fatalf("after the restart: %q", entries)
	}
}

func TestOpenRefusals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, nil)
	c.fill()
	c.killAll()
	for want, tune := range map[string]func(*Config, *ledger){
		"1 or 3 replicas":           func(config *Config, _ *ledger) { config.Peers = slices.Repeat(c.peers, 2) },
		"belongs to replica 0 of 1": func(config *Config, _ *ledger) { config.Peers = slices.Repeat(c.peers, 3) },
		"has applied entry 999":     func(config *Config, _ *ledger) { config.Applied = 999 },
	} {
		c.tune = tune
		if _, _, err := c.open(0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestDamagedEntryIsNeverApplied(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, nil)
	c.write("balance=100")
	c.fill()
	c.killAll()
	path := must(filepath.Glob(filepath.Join(c.dir(0), "log", segmentsDir, "*.seg")))(t)[0]
	check(t, os.WriteFile(path, bytes.Replace(must(os.ReadFile(path))(t), []byte("=100"), []byte("=900"), 1), 0o600))
	c.start(0)
	if err := c.failure(0); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), path) {
		t.Fatalf("Run returned %v", err)
	}
}
