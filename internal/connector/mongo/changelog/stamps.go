package changelog

import (
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
)

// openTxns is how many transactions a stamper remembers, at some 60 bytes each.
const openTxns = 1 << 20

// stamper stamps the events of a sharded cluster, and works out their horizon. It does no I/O.
//
// Each shard logs its part of a transaction at a time of its own, and no event says which part is the last. So a transaction's stamp is
// the time of its first event, and it keeps the horizon below that until a settlement shows that it has ended.
type stamper struct {
	// stamps has the transactions that may have more events, and open has them in the order of their stamps.
	stamps map[uint64]uint64
	open   []uint64
	// Transactions that began up to unknown are not among those, so their further events get higher stamps. Once
	// they are known to have ended by some time, unknown is 0 and floor is that time. No horizon is below it.
	unknown, floor uint64
	// suspects, once it is not nil, has every one of those that may still be committing.
	suspects map[uint64]bool
	// gaps are in order, and apart.
	gaps []gap
	crossings
}

// gap has the stamps in [from, to), at which a key lacks a version or has one of a later stamp. No horizon is in it.
type gap struct{ from, to uint64 }

// settlement says that every transaction with an event up to began has all its events up to ended, but for those that were still committing.
type settlement struct {
	began, ended uint64
	committing   map[uint64]bool
}

func (s *stamper) stamp(events []changestream.Event) {
	for i := range events {
		e := &events[i]
		if e.Stamp = e.Commit; e.Txn == 0 {
			continue
		}
		if stamp, open := s.stamps[e.Txn]; open {
			e.Stamp = stamp
			continue
		}
		if s.stamps[e.Txn], s.open = e.Commit, append(s.open, e.Txn); len(s.open) > openTxns {
			s.unknown, s.suspects = s.stamps[s.open[0]], nil
			s.forget(settlement{began: s.unknown})
		}
	}
}

func (s *stamper) forget(by settlement) {
	for ; len(s.open) > 0 && s.stamps[s.open[0]] <= by.began && !by.committing[s.open[0]]; s.open = s.open[1:] {
		delete(s.stamps, s.open[0])
	}
}

// unsettled reports whether the horizon waits for a settlement.
func (s *stamper) unsettled() bool { return len(s.open) > 0 || s.unknown != 0 }

// settle takes a settlement whose end the log has passed.
func (s *stamper) settle(by settlement) {
	if s.forget(by); s.unknown == 0 || by.began < s.unknown {
		return
	}
	if s.suspects == nil {
		s.suspects = maps.Clone(by.committing)
	}
	if maps.DeleteFunc(s.suspects, func(txn uint64, _ bool) bool { return !by.committing[txn] }); len(s.suspects) == 0 {
		s.unknown, s.floor = 0, max(s.floor, by.ended)
	}
}

// stuckFor returns how long the transaction that holds the horizon had been committing at a settlement.
func (s *stamper) stuckFor(by settlement) time.Duration {
	if len(s.open) == 0 || !by.committing[s.open[0]] {
		return 0
	}
	return changestream.TimeOf(by.began).Sub(changestream.TimeOf(s.stamps[s.open[0]]))
}

func (s *stamper) avoid(g gap) {
	if g.to <= g.from {
		return
	}
	for ; len(s.gaps) > 0 && s.gaps[len(s.gaps)-1].to >= g.from; s.gaps = s.gaps[:len(s.gaps)-1] {
		last := s.gaps[len(s.gaps)-1]
		g = gap{min(g.from, last.from), max(g.to, last.to)}
	}
	s.gaps = append(s.gaps, g)
}

// horizon returns that of a log which has given all of a commit, or 0.
func (s *stamper) horizon(through uint64) uint64 {
	if through = s.undoubted(through); len(s.open) > 0 {
		through = min(through, s.stamps[s.open[0]]-1)
	}
	if s.gaps = slices.DeleteFunc(s.gaps, func(g gap) bool { return g.to <= through }); len(s.gaps) > 0 {
		through = min(through, s.gaps[0].from-1)
	}
	if s.unknown != 0 || through < s.floor {
		return 0
	}
	return through
}
