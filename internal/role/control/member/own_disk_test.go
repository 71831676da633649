package member

import "testing"

func TestOldDiskHelpsToElectNoLeaderThatLacksAnAcknowledgedEntry(t *testing.T) {
	at := func(index uint64) logEnd { return logEnd{Term: 2, Index: index, member: 7} }
	running := []Presence{{Member: 7, Stake: &Stake{End: at(12), Owed: at(10)}}, {Member: 7, Stake: &Stake{End: at(8), Owed: at(8)}}}
	for disk, want := range map[logEnd]bool{at(10): true, at(9): false, {Term: 2, Index: 10, member: 6}: false, {}: false} {
		if got := disk.mayHelpToElect(running, 3); got != want {
			t.Errorf("the disk %+v may start: %v", disk, got)
		}
	}
}
