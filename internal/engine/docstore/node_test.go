package docstore

import (
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/shard"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/loss"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

func TestTamperingIsRefusedUnlessAllowed(t *testing.T) {
	n := new(node)
	_, logged := n.Write(t.Context(), &pb.Command{Kind: &pb.Command_Tamper{Tamper: new(pb.Tamper)}})
	_, silent := n.Corrupt(t.Context(), new(pb.Tamper))
	for _, err := range []error{logged, silent} {
		if !errors.Is(wire.FromStatus(err), side.ErrInvalid) {
			t.Errorf("tampering gave %v", err)
		}
	}
}

func TestLoadsPastTheQueueAreTurnedAway(t *testing.T) {
	n := new(node)
	n.waitingBytes.Store(maxWaitingBytes)
	_, err := n.Write(t.Context(), &pb.Command{Kind: &pb.Command_Load{Load: new(pb.Load)}})
	if !errors.Is(wire.FromStatus(err), side.ErrUnavailable) || n.waitingBytes.Load() != maxWaitingBytes {
		t.Errorf("one load too many gave %v, and left %d bytes waiting", err, n.waitingBytes.Load())
	}
}

// The log is open and does not run, so each read waits for it.
func TestReadsPastTheQueueAreTurnedAway(t *testing.T) {
	n := new(node)
	var err error
	if n.state, err = shard.Open(t.TempDir(), shard.Place{Shards: 1}, new(loss.Record)); err != nil {
		t.Fatal(err)
	}
	defer n.state.Close()
	if n.log, err = raftlog.Open(raftlog.Config{Dir: t.TempDir(), Peers: []string{""}}, n.state); err != nil {
		t.Fatal(err)
	}
	const held = maxHeldReadBytes / leastReadBytes
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	answers := make(chan error, held+1)
	for range held + 1 {
		go func() {
			_, err := n.Read(ctx, &pb.Command{Kind: &pb.Command_Execute{Execute: &pb.Execute{SeenIndex: 1}}})
			answers <- wire.FromStatus(err)
		}()
	}
	if err := <-answers; !errors.Is(err, side.ErrUnavailable) {
		t.Errorf("one read too many gave %v", err)
	}
	cancel()
	for range held {
		if err := <-answers; errors.Is(err, side.ErrUnavailable) {
			t.Fatalf("a read that had room gave %v", err)
		}
	}
	if left := n.readBytes.Load(); left != 0 {
		t.Errorf("%d bytes of reads are still counted", left)
	}
}

func TestAScanWaitsForItsTurn(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	n := &node{scans: semaphore.NewWeighted(0)}
	if _, err := n.Scan(ctx, new(pb.ScanRequest)); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a scan with no turn gave %v", err)
	}
}

func TestRunRefusesAPlaceOutsideTheTopology(t *testing.T) {
	if err := Run(t.Context(), Config{Shards: [][]string{{"127.0.0.1:0"}}, Replica: 1}); err == nil {
		t.Error("replica 1 of a shard of one ran")
	}
}
