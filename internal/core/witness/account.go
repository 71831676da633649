package witness

import (
	"maps"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/core/side"
)

// maxRivals bounds the rivals of a shard that nobody calls. The earliest stay.
const maxRivals = 4

func outranks(m, n side.Mark) bool { return !n.Lost && (m.Lost || m.Commit > n.Commit) }

// implies reports whether a log that holds m is sure to hold n.
func implies(m, n side.Mark) bool { return n.Epoch == 0 || m.Epoch == n.Epoch && m.Commit >= n.Commit }

func impliedBy(m side.Mark) func(side.Mark) bool {
	return func(n side.Mark) bool { return implies(m, n) }
}

// account is what one process knows of one store or place.
type account struct {
	mu    sync.Mutex
	known Facts
	// rivals are marks that were outranked by one of another epoch, which may be
	// from a log that went back and grew again. The shard is asked for each, once.
	rivals map[int][]side.Mark
	// unvetted has the shards that vetRestart has yet to pass.
	unvetted sync.Map
}

func (a *account) facts() Facts {
	a.mu.Lock()
	defer a.mu.Unlock()
	t := a.known
	t.Marks = maps.Clone(t.Marks)
	return t
}

// evidence returns what a shard must hold.
func (a *account) evidence(shard int) (seen side.Mark, rivals []side.Mark) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if seen = a.known.Marks[shard]; seen.Lost {
		return seen, nil
	}
	return seen, slices.Clone(a.rivals[shard])
}

// settle drops a rival that the shard has shown.
func (a *account) settle(shard int, rival side.Mark) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if rivals, ok := a.rivals[shard]; ok {
		a.rivals[shard] = slices.DeleteFunc(rivals, impliedBy(rival))
	}
}

// note adds a mark from a log that was shown to hold another.
func (a *account) note(era uint64, shard int, mark, shown side.Mark) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if era != a.known.Era || mark == (side.Mark{}) {
		return
	}
	if a.known.Marks == nil {
		a.known.Marks, a.rivals = map[int]side.Mark{}, map[int][]side.Mark{}
	}
	winner, loser := a.known.Marks[shard], mark
	if outranks(mark, winner) {
		winner, loser = mark, winner
		a.known.Marks[shard] = mark
	}
	if implies(winner, loser) || implies(shown, loser) {
		return
	}
	rivals := slices.DeleteFunc(a.rivals[shard], impliedBy(loser))
	if len(rivals) < maxRivals && !slices.ContainsFunc(rivals, func(r side.Mark) bool { return implies(r, loser) }) {
		rivals = append(rivals, loser)
	}
	a.rivals[shard] = rivals
}

// hear adds facts, and reports whether that changed the era or replaced a
// holder. Within an era, only the control plane's word does the latter.
func (a *account) hear(heard Facts, fromControl bool) (changed bool) {
	a.mu.Lock()
	if changed = heard.Era > a.known.Era; changed {
		a.known, a.rivals = Facts{Era: heard.Era}, nil
	}
	if held := a.known.Holder; heard.Era == a.known.Era && heard.Holder != "" && (held == "" || fromControl) {
		a.known.Holder, changed = heard.Holder, changed || held != "" && held != heard.Holder
	}
	a.mu.Unlock()
	for shard, mark := range heard.Marks {
		a.note(heard.Era, shard, mark, side.Mark{})
	}
	return changed
}

// claim gives a place to a store if it is free, and returns its holder.
func (a *account) claim(store string) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.known.Holder == "" {
		a.known.Holder = store
	}
	return a.known.Holder
}
