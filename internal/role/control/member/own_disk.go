package member

import (
	"cmp"
	"slices"
	"time"
)

// strandedPatience outlasts any election in which a node may have voted before it stopped.
const strandedPatience = 5 * time.Second

// Stake is what a running node with no leader holds.
type Stake struct {
	// End is where its log now ends, and Owed the last entry there that may have been acknowledged.
	End  logEnd `json:"end"`
	Owed logEnd `json:"owed"`
}

// stake is nil if the log cannot be read. Only a term's leader knows that the last entries of that term never committed.
func (m *Member) stake() *Stake {
	end := readLogEnd(m.Dir)
	if end.Index == 0 {
		return nil
	}
	s := &Stake{End: end, Owed: end}
	if end.Term == m.ledTerm.Load() {
		s.Owed.Index = m.server().CommittedIndex()
	}
	return s
}

func (l logEnd) compare(other logEnd) int {
	return cmp.Or(cmp.Compare(l.Term, other.Term), cmp.Compare(l.Index, other.Index))
}

// mayHelpToElect reports whether a disk can start beside two nodes that have no leader, as over a slow link, and so cannot replace it.
// However old it is, nothing is lost if a majority without either node has all that the node is owed.
func (l logEnd) mayHelpToElect(running []Presence, members int) bool {
	if members != 3 || len(running) != 2 || l.Index == 0 ||
		slices.ContainsFunc(running, func(p Presence) bool { return p.Stake == nil || p.Member != l.member }) {
		return false
	}
	covered := func(s, other *Stake) bool { return s.Owed.compare(l) <= 0 || s.Owed.compare(other.End) <= 0 }
	return covered(running[0].Stake, running[1].Stake) && covered(running[1].Stake, running[0].Stake)
}
