package drift

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// sampleKeys bounds the keys that the status shows.
const sampleKeys = 6

// sample is a few of the mismatched keys, for the status. Listing them from the
// store each time would cost in proportion to all the drift.
type sample struct {
	mu       sync.Mutex
	verdicts []plan.Verdict
}

// update follows verdicts that have been recorded. Rows that the standby rejects
// come first, since only the operator can mend them.
func (s *sample) update(verdicts map[suspectID]plan.Verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rejected := map[suspectID]plan.Verdict{}
	kept := slices.DeleteFunc(s.verdicts, func(old plan.Verdict) bool {
		id := idOf(old.Suspect)
		if old.Rejected() {
			rejected[id] = old
		}
		_, judged := verdicts[id]
		return judged
	})
	for id, v := range verdicts {
		// As in the store, a rejection stands until the key is equal.
		if old, ok := rejected[id]; ok && !v.Rejected() {
			v.Repair, v.Detail = true, old.Detail
		}
		if v.Kind != plan.Equal {
			kept = append(kept, v)
		}
	}
	rank := func(v plan.Verdict) int { return slices.Index([]bool{true, false}, v.Rejected()) }
	slices.SortFunc(kept, func(a, b plan.Verdict) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.Table, b.Table), bytes.Compare(a.Key, b.Key))
	})
	s.verdicts = slices.Clone(kept[:min(len(kept), sampleKeys)])
}

func (s *sample) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.verdicts = nil
}

// Sample returns a few of the mismatched keys, each with its way on.
func (k *Keeper) Sample(state *plan.State) (keys []api.DriftedKey) {
	sides := k.term.Board.OpenSides()
	if sides == nil || k.Count() == 0 {
		return nil
	}
	k.sample.mu.Lock()
	defer k.sample.mu.Unlock()
	for _, v := range k.sample.verdicts {
		t := sides.Member(v.Table)
		if t == nil {
			continue
		}
		key := api.DriftedKey{Mismatch: mismatchOf(state, t, v), Refused: refused(v)}
		switch live := state.Live; {
		case v.Detail == side.OrphanInTheWay:
			key.WayOn = "it is written by itself, once MongoDB has deleted an old copy that a chunk's move left behind"
		case strings.HasPrefix(v.Detail, side.MissingParent):
			key.WayOn = fmt.Sprintf("%s; insert it on the %s, or delete its children there", v.Detail, live)
		case v.Rejected():
			key.WayOn = fmt.Sprintf("the %s refuses the row, so correct or delete it on the %s", live.Other(), live)
			if sides.Side(live).As.Schemaless != nil {
				key.WayOn += ", or keep it whole with `tidemark set-aside`"
			}
		case slices.ContainsFunc(state.LiveDamage(), func(f plan.Finding) bool { return f.Table == v.Table }):
			key.WayOn = fmt.Sprintf("the %s may be the damaged side, so write the right value there", live)
		default:
			key.WayOn, key.Repairable = fmt.Sprintf("copy it again from the %s with `tidemark repair`", live), true
		}
		keys = append(keys, key)
	}
	return keys
}
