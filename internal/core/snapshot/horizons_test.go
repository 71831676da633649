package snapshot

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestAHorizonOfAnotherHistoryIsNotUsed(t *testing.T) {
	at := func(ended, commit, generation uint64, seconds int64) horizon {
		return horizon{ended, side.Positions{0: side.EndOf(commit)}, time.Unix(seconds, 0), generation}
	}
	for name, c := range map[string]struct {
		now  horizon
		want uint64
	}{
		"the same history":       {at(20, 200, 1, 9), 10},
		"a shorter log":          {at(20, 90, 1, 9), 20},
		"fewer transactions":     {at(9, 200, 1, 9), 9},
		"a copy that came later": {at(20, 200, 2, 9), 20},
	} {
		var h horizons
		h.before(at(10, 100, 1, 0))
		if got := h.before(c.now).ended; got != c.want {
			t.Errorf("with %s the horizon is %d, want %d", name, got, c.want)
		}
	}
}
