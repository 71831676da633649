package primary

import (
	"testing"

	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
)

func replayed(t *testing.T, s *state, entries ...*rowpb.Entry) *state {
	t.Helper()
	for _, entry := range entries {
		if err := s.apply(s.index+1, entry, 0); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func reloaded(t *testing.T, stored *rowpb.State) *state {
	t.Helper()
	s, err := stateOf(stored, 0)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// Replicas, and backups of any age, must agree whether they read the log or a state file.
func TestAStoreBornWithoutAnIdentityHasTheSameOneEverywhere(t *testing.T) {
	const born = 1_790_000_000_000_000_000
	s := new(state)
	for _, entries := range [][]*rowpb.Entry{{nil, nil, {Epoch: born}}, {nil}, {{Epoch: born + 900}}} {
		stored := replayed(t, s, entries...).message(0)
		stored.Identity = 0
		if fromFile := reloaded(t, stored).identity; s.identity != born || fromFile != born {
			t.Errorf("at entry %d, the log gives %d and the file %d", s.index, s.identity, fromFile)
		}
	}
}

func TestTheIdentityOutlastsTheFirstEpoch(t *testing.T) {
	s := replayed(t, new(state), nil, &rowpb.Entry{Epoch: 1000, Identity: 77})
	replayed(t, s, make([]*rowpb.Entry, maxEpochs+10)...)
	if got := reloaded(t, s.message(0)).identity; got != 77 || s.epochAt(2) != 0 {
		t.Errorf("the identity is %d, and the first epoch %d", got, s.epochAt(2))
	}
}
