package disk

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

// overlapped has entry 1 durable. It stages entry 2, and entry 3 during the sync of that.
func overlapped(t *testing.T, syncErr error) (s *Store, settled error) {
	stage := func(index uint64) {
		if n, err := s.Stage([]Entry{{Index: index, Term: 1, Data: []byte("staged")}}); n != 1 || err != nil {
			t.Fatalf("staging entry %d gave %d, %v", index, n, err)
		}
	}
	s, err := Open(t.TempDir(), Mark{}, options(1<<20))
	check(t, err)
	check(t, s.Append([]Entry{{Index: 1, Term: 1}}))
	stage(2)
	s.options.Sync = func(*os.File) error {
		stage(3)
		return syncErr
	}
	return s, s.Settle()
}

func wantLastAfterCrash(t *testing.T, s *Store, want uint64) {
	t.Helper()
	check(t, s.Close())
	s, err := Open(s.dir, Mark{}, options(1<<20))
	check(t, err)
	if last := s.Last().Index; last != want {
		t.Errorf("the log ends at %d, not at %d", last, want)
	}
	check(t, s.Close())
}

func TestASyncCountsOnlyForWhatWasStagedBeforeIt(t *testing.T) {
	s, err := overlapped(t, nil)
	if last := s.Last().Index; err != nil || last != 2 {
		t.Fatalf("the log shows entries up to %d: %v", last, err)
	}
	if n, err := s.Stage([]Entry{{Index: 3, Term: 2}}); n != 0 || err != nil {
		t.Errorf("an entry was staged over another: %d, %v", n, err)
	}
	// The power fails during that sync: the disk has entry 3, but not all of entry 2.
	_, err = s.tail().file.WriteAt([]byte{0}, s.tail().size()-1)
	check(t, err)
	wantLastAfterCrash(t, s, 1)
}

func TestAFailedSyncTakesLaterEntriesWithIt(t *testing.T) {
	s, failed := overlapped(t, syscall.EIO)
	_, staged := s.Stage([]Entry{{Index: 2, Term: 1}})
	for _, err := range []error{failed, staged, s.Settle()} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("after the failure, a call gave %v", err)
		}
	}
	wantLastAfterCrash(t, s, 1)
}
