package primary

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

const (
	trimEvery = time.Second
	// reportPatience is how long after the first storage node's report a leader waits for those of the others.
	reportPatience = 1500 * time.Millisecond
)

// keepHouse saves the state and trims the log until ctx ends.
func (n *node) keepHouse(ctx context.Context) error {
	for retry.Sleep(ctx, trimEvery) == nil {
		s, err := n.saveState()
		if err != nil {
			return err
		}
		n.log.Trim(n.trimPoint(s, n.log.BytesAfter))
	}
	return nil
}

// trimPoint returns the last index that may go. A migration or a single copy
// that is too far behind loses its place. An entry that no node of a group has
// on its disk is never trimmed, since the log is all there is of it.
func (n *node) trimPoint(s *state, bytesAfter func(index uint64) int64) uint64 {
	leaving := func(bytes int64) uint64 {
		return uint64(sort.Search(int(s.index), func(i int) bool { return bytesAfter(uint64(i)+1) <= bytes }))
	}
	unneeded := min(s.retention.GetEveryCopy(), leaving(n.config.MinLogBytes))
	if s.control.GetMigration() != "" {
		unneeded = min(unneeded, s.retention.GetMigration(), s.spool.unneeded())
	}
	return min(max(unneeded, leaving(n.config.MaxLogBytes)), s.retention.GetSomeCopy())
}

// checkRoom refuses writes while the log is over its cap and cannot be trimmed.
func (n *node) checkRoom(s *state) error {
	if n.log.BytesAfter(s.retention.GetSomeCopy()) > n.config.MaxLogBytes {
		return fmt.Errorf("%w: a storage group is more than %d bytes behind the log", side.ErrUnavailable, n.config.MaxLogBytes)
	}
	return nil
}

// Report takes a storage node's word of how far it has come.
func (n *node) Report(ctx context.Context, request *rowpb.ReportRequest) (*rowpb.Done, error) {
	if int(request.Node) >= len(n.config.Topology.Storage) {
		return &rowpb.Done{Refusal: wire.Refuse(fmt.Errorf("the primary knows no storage node %d", request.Node))}, nil
	}
	_, err := n.sequence(ctx, func(r *round) { r.takeReport(request) })
	return new(rowpb.Done), err
}

// reports is what a leader has heard from each storage node.
type reports struct {
	flushed []uint64
	// ahead marks the nodes that hold commits which the log does not.
	ahead []bool
	heard map[uint32]bool
}

func newReports(nodes int, retention *rowpb.Retention) reports {
	return reports{flushed: slices.Repeat([]uint64{retention.GetEveryCopy()}, nodes), ahead: make([]bool, nodes), heard: map[uint32]bool{}}
}

func (r *round) takeReport(report *rowpb.ReportRequest) {
	reports, topology := r.sequencer.reports, r.sequencer.node.config.Topology
	applied := report.GetApplied()
	epoch := r.state.epochAt(applied.GetIndex())
	ahead := applied.GetIndex() > r.state.index || epoch != 0 && epoch != applied.GetEpoch()
	if reports.ahead[report.Node] != ahead {
		reports.ahead[report.Node] = ahead
		r.sequencer.witness.Store(int64(slices.Index(reports.ahead, true)))
	}
	if len(reports.heard) == 0 {
		time.AfterFunc(reportPatience, r.sequencer.confirm)
	}
	if reports.heard[report.Node] = true; len(reports.heard) == len(reports.ahead) {
		r.sequencer.confirm()
	}
	if ahead || reports.flushed[report.Node] == report.Flushed {
		return
	}
	reports.flushed[report.Node] = report.Flushed
	every, some := slices.Min(reports.flushed), uint64(math.MaxUint64)
	for copies := range slices.Chunk(reports.flushed, topology.Copies) {
		some = min(some, slices.Max(copies))
	}
	if old := r.retention(); old.EveryCopy != every || old.SomeCopy != some {
		r.entry.Retention = &rowpb.Retention{EveryCopy: every, SomeCopy: some, Migration: old.Migration}
	}
}

// retention returns a copy of the retention as the round has left it so far.
func (r *round) retention() *rowpb.Retention {
	now := r.entry.Retention
	if now == nil {
		now = r.state.retention
	}
	return &rowpb.Retention{EveryCopy: now.GetEveryCopy(), SomeCopy: now.GetSomeCopy(), Migration: now.GetMigration()}
}

// release lets the log go up to an index, as far as the migration is concerned.
func (r *round) release(index uint64) {
	if next := r.retention(); min(index, r.state.index) > next.Migration {
		next.Migration = min(index, r.state.index)
		r.entry.Retention = next
	}
}

// awaitReports holds transactions until the storage nodes could have shown that the log is an old one.
func (s *sequencer) awaitReports(ctx context.Context) error {
	select {
	case <-s.confirmed:
		return nil
	default:
	}
	ctx, cancel := context.WithTimeout(ctx, 2*reportPatience)
	defer cancel()
	select {
	case <-s.confirmed:
		return nil
	case <-ctx.Done():
		s.node.noteFailure(rand.IntN(len(s.node.storage)))
		return errors.New("the primary has started, and no storage node has yet confirmed its log")
	}
}

// lostData refuses everything while a storage node shows that the log has gone
// back in time.
func (n *node) lostData() error {
	s := n.sequencer.Load()
	if s == nil {
		return nil
	}
	if witness := s.witness.Load(); witness >= 0 {
		return fmt.Errorf("%w: storage node %s holds commits that the primary's log does not", side.ErrLostData, n.config.Topology.Storage[witness])
	}
	return nil
}
