package raftlog

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/engine/raftlog/raftlogpb"
)

// lineage returns the terms of this replica's log, their stamps, and the latest that is sure to have committed an entry of its own.
func (l *Log) lineage() (*raftlogpb.Lineage, error) {
	// A leader logs a second entry only once its first has committed.
	terms, proven, err := l.store.Terms()
	if applied := l.lastApplied(); applied.Term == l.Status().Term {
		proven = max(proven, applied.Term)
	}
	return &raftlogpb.Lineage{Terms: terms, Proven: proven, Stamps: l.stamps.Of(terms), Openings: l.openings(terms)}, err
}

// parted reports whether two logs cannot be of one history, whatever the clocks were and however old either disk is.
// In one history, every leader after a term that committed an entry has had that entry.
func parted(a, b *raftlogpb.Lineage) bool {
	return skips(a, b.GetProven()) || skips(b, a.GetProven()) || disagree(a.GetStamps(), b.GetStamps()) || disagree(a.GetOpenings(), b.GetOpenings()) ||
		missedStamps(a, b) || missedStamps(b, a)
}

// missedStamps reports whether a log has no stamp, although it begins in or after a term that the other has a stamp for.
// In one history it would have got one with that term. A disk that has only lost its file of stamps still knows its earlier terms.
func missedStamps(log, other *raftlogpb.Lineage) bool {
	return len(log.GetStamps()) == 0 && len(log.GetTerms()) > 0 && len(other.GetStamps()) > 0 &&
		log.GetTerms()[0] >= slices.Min(slices.Collect(maps.Keys(other.GetStamps())))
}

func skips(log *raftlogpb.Lineage, term uint64) bool {
	place, found := slices.BinarySearch(log.GetTerms(), term)
	return !found && 0 < place && place < len(log.GetTerms())
}

// checkLineages has a replica stop if it has parted from a peer that has caught up, or from two that agree.
// After any other parting it waits, since it may have the only copy of the history that is to be kept.
func checkLineages(own *raftlogpb.Lineage, peers []*raftlogpb.Description) error {
	apart := 0
	for _, peer := range peers {
		if parted(own, peer.GetLineage()) {
			if apart++; !peer.GetRecovering() {
				return errOtherHistory
			}
		}
	}
	switch split := len(peers) == 2 && parted(peers[0].GetLineage(), peers[1].GetLineage()); {
	case apart == 2 && !split:
		return errOtherHistory
	case apart > 0 || split:
		return errTwoHistories
	}
	return nil
}
