package witness

import (
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// reigns names the account that has a mark for each line of primaries. All are of one epoch, so the highest stands.
const reigns = "reigns"

// Raise implements side.Reigns.
func (ws *Witnesses) Raise(line int, reign uint64) (latest uint64, informed bool) {
	informed = ws.turn.Load() > 0
	a := ws.account(reigns)
	a.note(0, line, side.Mark{Commit: reign, Epoch: 1}, side.Mark{})
	seen, _ := a.evidence(line)
	return seen.Commit, informed
}

// Heard implements side.Reigns.
func (ws *Witnesses) Heard() time.Time {
	if ws.alone {
		return time.Now()
	}
	at, _ := ws.told.Load().(time.Time)
	return at
}

// Reigns returns the part of Known that Raise keeps, which may be nil.
func (ws *Witnesses) Reigns() Knowledge {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if a := ws.accounts[reigns]; a != nil {
		return Knowledge{reigns: a.facts()}
	}
	return nil
}

// Alone returns the Witnesses of a caller that has no control plane to hear from.
func Alone() *Witnesses {
	ws := &Witnesses{alone: true}
	ws.Hear(nil)
	return ws
}
