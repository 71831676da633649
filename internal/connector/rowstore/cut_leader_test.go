package rowstore

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/raftlog"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowstoretest"
)

// leader waits until every replica of the primary has caught up.
func (f *fixture) leader() (leader int) {
	f.Helper()
	f.eventually(func() (err error) {
		standings := raftlog.NewGroup(f.cluster.Network, f.cluster.Topology.Primaries).Standings(f.ctx)
		if leader = slices.IndexFunc(standings, func(s raftlog.Standing) bool { return s.Leading }); leader < 0 {
			err = errors.New("no replica leads")
		}
		for _, s := range standings {
			err = errors.Join(err, s.Behind)
		}
		return err
	})
	return leader
}

func TestLeaderThatIsCutOffFromStorageGivesWay(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rowstoretest.Options{Replicas: 3}, accounts(100))
	f.cluster.Primaries[f.leader()].CutFrom(f.cluster.Storage[0])
	f.eventually(func() error { return f.try(f.add(50, 1)).Err })
}

func TestLeaderThatNoStorageNodeHasReachedSinceItsStartGivesWay(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rowstoretest.Options{Replicas: 3}, accounts(100))
	storage := f.cluster.Storage[0]
	for _, node := range append(f.cluster.Primaries, storage) {
		node.Stop()
	}
	for _, node := range f.cluster.Primaries {
		node.Start()
	}
	leader := f.cluster.Primaries[f.leader()]
	leader.CutFrom(storage)
	storage.CutFrom(leader)
	storage.Start()
	f.eventually(func() error { return f.try(f.put(50)).Err })
}
