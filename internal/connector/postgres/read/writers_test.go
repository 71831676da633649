package read

import "testing"

func TestAWritersIDIsNeverTakenForAnEarlierOne(t *testing.T) {
	for _, next := range []uint64{1000, 1<<32 - 5, 1<<32 + 5, 7<<32 + 1<<31} {
		for _, id := range []uint64{next - 900, next - 1, next, next + 100_000} {
			if got := wholeID(uint32(id), next); got != id {
				t.Errorf("id %d, with %d next, is taken for %d", id, next, got)
			}
		}
	}
	if next := uint64(7 << 32); wholeID(uint32(next-3<<30), next) >= next {
		t.Error("a row that was frozen long ago is taken for a new one")
	}
}
