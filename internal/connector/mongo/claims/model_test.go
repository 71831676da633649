package claims

import "testing"

// A model of the claims behind replay. Two rows take and give up one value in any order, as lanes that run apart
// have them do. Two processes make claims, and each may stop for any time, or for good, between two calls.

const nobody = -1

type stage int

const (
	idle stage = iota
	inserting
	reading // the snapshot of a transaction that takes the claim over
	committing
	unlisting
)

type claimant struct {
	stage     stage
	row, oust int
	// conflicts says that the claim has been written since the transaction's snapshot.
	conflicts bool
}

type world struct {
	holds [2]bool
	owner int
	// lists says, for each row and each set of claimants, whether the row is on a list that just those have read.
	lists     [2][4]bool
	claimants [2]claimant
}

// protocol is the real one but for what is set.
type protocol struct{ forgetsOusted, forgetsDuplicates, forgetsRefusedInserts bool }

// relabel changes who has read each of a row's lists. Those that come to nobody are deleted.
func (w *world) relabel(row int, to func(readers int) int) {
	var lists [4]bool
	for readers, exists := range w.lists[row] {
		if exists && to(readers) != nobody {
			lists[to(readers)] = true
		}
	}
	w.lists[row] = lists
}

func (w *world) listed(row int) bool { return w.lists[row] != [4]bool{} }

func (w *world) claim(row int) {
	w.owner = row
	for i := range w.claimants {
		w.claimants[i].conflicts = w.claimants[i].stage == committing
	}
}

func (p protocol) step(w world, i, row int) world {
	c := &w.claimants[i]
	switch was := c.stage; {
	case was == idle && !w.listed(row):
	case was == idle:
		w.relabel(row, func(readers int) int { return readers | 1<<i })
		if c.row, c.stage = row, unlisting; w.holds[row] && w.owner == nobody {
			c.stage = inserting
		} else if w.holds[row] && w.owner != row {
			c.stage = reading
		}
	case was == inserting && w.owner == nobody:
		c.stage = unlisting
		w.claim(c.row)
	case was == inserting && !p.forgetsRefusedInserts, was == committing && c.conflicts:
		c.stage, c.conflicts = reading, false
	case was == inserting, was == reading && (!w.holds[c.row] || w.owner == c.row):
		c.stage = unlisting
	case was == reading && w.holds[w.owner]:
		c.stage, w.lists[c.row][0] = unlisting, w.lists[c.row][0] || !p.forgetsDuplicates
	case was == reading:
		c.stage, c.oust = committing, w.owner
	case was == committing:
		c.stage, w.lists[c.oust][0] = unlisting, w.lists[c.oust][0] || !p.forgetsOusted
		w.claim(c.row)
	default:
		w.relabel(c.row, func(readers int) int { return map[bool]int{true: readers, false: nobody}[readers&(1<<i) == 0] })
		*c = claimant{}
	}
	return w
}

// holds reports whether, in every world that can come about, each row that holds the value owns its claim or is listed.
func (p protocol) holds() bool {
	seen := map[world]bool{}
	for open := []world{{owner: nobody}}; len(open) > 0; open = open[1:] {
		w := open[0]
		if seen[w] {
			continue
		}
		seen[w] = true
		for n := range 2 {
			if w.holds[n] && w.owner != n && !w.listed(n) {
				return false
			}
			replayed, crashed := w, w
			replayed.holds[n], replayed.lists[n][0] = !w.holds[n], w.lists[n][0] || !w.holds[n]
			crashed.relabel(w.claimants[n].row, func(readers int) int { return readers &^ (1 << n) })
			crashed.claimants[n] = claimant{}
			open = append(open, replayed, crashed, p.step(w, n, 0), p.step(w, n, 1))
		}
	}
	return true
}

func TestNoOrderOfCallsLosesAClaim(t *testing.T) {
	for _, p := range []protocol{{}, {forgetsOusted: true}, {forgetsDuplicates: true}, {forgetsRefusedInserts: true}} {
		if got := p.holds(); got != (p == protocol{}) {
			t.Errorf("under %+v, every claim is made: %t", p, got)
		}
	}
}
