package changelog

import (
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
)

func (s *stamper) see(commit, txn uint64) uint64 {
	events := []changestream.Event{{Commit: commit, Txn: txn}}
	s.stamp(events)
	return events[0].Stamp
}

func (s *stamper) wantHorizon(t *testing.T, through, want uint64) {
	t.Helper()
	if got := s.horizon(through); got != want {
		t.Errorf("through %d the horizon is %d, want %d", through, got, want)
	}
}

func TestATransactionHoldsTheHorizonUntilItIsKnownToHaveEnded(t *testing.T) {
	s := &stamper{stamps: map[uint64]uint64{}}
	s.see(5, 0)
	s.wantHorizon(t, 6, 6)
	if a, b, late := s.see(10, 1), s.see(12, 2), s.see(14, 1); a != 10 || b != 12 || late != 10 {
		t.Errorf("the stamps are %d, %d and %d", a, b, late)
	}
	s.wantHorizon(t, 20, 9)
	s.settle(settlement{13, 20, map[uint64]bool{1: true}})
	s.wantHorizon(t, 20, 9)
	s.settle(settlement{11, 20, map[uint64]bool{3: true}})
	s.wantHorizon(t, 20, 11)
	s.settle(settlement{21, 22, nil})
	if s.wantHorizon(t, 30, 30); s.unsettled() {
		t.Error("an idle log still wants settlements")
	}
}

func TestNoHorizonComesBetweenThePartsOfATransactionThatBeganUnseen(t *testing.T) {
	s := &stamper{stamps: map[uint64]uint64{}, floor: 15}
	s.wantHorizon(t, 14, 0)
	s.wantHorizon(t, 15, 15)
	for txn := range uint64(openTxns + 1) {
		s.see(20+txn, txn+1)
	}
	const ended = 2 * openTxns
	s.settle(settlement{19, ended - 1, nil})
	s.wantHorizon(t, ended-1, 0)
	s.settle(settlement{ended, ended, map[uint64]bool{1: true}})
	s.wantHorizon(t, ended, 0)
	s.settle(settlement{ended, ended + 1, map[uint64]bool{ended: true}})
	s.wantHorizon(t, ended+1, ended+1)
}

func TestNoHorizonComesBetweenAChangeThatIsLeftOutAndItsSuccessor(t *testing.T) {
	s := &stamper{}
	for _, g := range []gap{{12, 20}, {10, 13}, {30, 40}, {35, 50}} {
		s.avoid(g)
	}
	s.wantHorizon(t, 19, 9)
	s.wantHorizon(t, 45, 29)
	s.wantHorizon(t, 50, 50)
}
