package verify_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/verify"
)

// busyLane stands in for a lane that writes to many tables, and for its standby.
type busyLane struct {
	side.Store
	p             *memtest.Pair
	t             *testing.T
	f             *verify.Follower
	tables        []*record.Table
	commit        uint64
	lookups, keys atomic.Int64
	// lost is a key that the standby has in no table.
	lost  record.Key
	wrong int
}

func (l *busyLane) Lookup(_ context.Context, request side.LookupRequest) (entries []side.Entry, _ side.Positions, _ error) {
	l.lookups.Add(1)
	l.keys.Add(int64(len(request.Keys)))
	for i, key := range request.Keys {
		if entries = append(entries, side.Entry{Key: key}); string(key) != string(l.lost) {
			entries[i].Row = request.Expect[i]
		}
	}
	return entries, nil, nil
}

func withBusyLane(t *testing.T, tables int, story func(*testing.T, *busyLane)) {
	synctest.Test(t, func(t *testing.T) {
		p := memtest.NewPair(t, memside.Options{}, memside.Options{})
		l := &busyLane{Store: p.Standby, p: p, t: t, lost: p.Key(-1)}
		for i := range tables {
			l.tables = append(l.tables, &record.Table{Name: fmt.Sprint("t", i), Key: p.Table.Key, Columns: p.Table.Columns})
		}
		checker := verify.Checker{
			Direction: plan.Direction{Live: p.Live, Standby: side.Of(l)}, Accuse: p.Accuse, Bytes: new(atomic.Int64),
			Convict: func(_ context.Context, wrong []plan.WrongVersion) error { l.wrong += len(wrong); return nil },
		}
		l.f = verify.NewFollower(checker, 0, 256<<10, side.Position{}, func(string) bool { return false })
		l.write(0) // The first change is read back at once.
		l.lookups.Store(0)
		l.keys.Store(0)
		story(t, l)
	})
}

func noRewrite(context.Context, []side.Change) ([]side.Rejection, error) { return nil, nil }

// write applies a batch with one key in every table.
func (l *busyLane) write(id int64) {
	l.commit++
	var changes []side.Change
	for _, table := range l.tables {
		changes = append(changes, side.Change{Kind: side.Put, Table: table, Key: l.p.Key(id), Row: l.p.Row(id, int64(l.commit)), Position: side.Position{Commit: l.commit}})
	}
	l.p.Must(l.f.Replacing(l.t.Context(), changes, noRewrite))
	l.f.Applied(changes, nil, side.EndOf(l.commit))
	l.turn()
}

func (l *busyLane) turn() {
	for range 2 {
		l.p.Must(l.f.Turn(l.t.Context(), noRewrite))
		synctest.Wait()
	}
}

// work writes new keys ten times a second.
func (l *busyLane) work(d time.Duration) {
	for range d / (100 * time.Millisecond) {
		time.Sleep(100 * time.Millisecond)
		l.write(int64(l.commit))
	}
}

func (l *busyLane) unproven() uint64 { return l.commit - l.f.Proven().Commit }

func TestManyTablesAreReadBackInBulkAndEveryKeyOnce(t *testing.T) {
	withBusyLane(t, 60, func(t *testing.T, l *busyLane) {
		for range 200 {
			if l.work(100 * time.Millisecond); l.unproven() > 50 {
				t.Fatalf("%d batches wait to be read back", l.unproven())
			}
		}
		time.Sleep(5 * time.Second)
		if l.turn(); l.unproven() > 0 || l.keys.Load() != 200*60 || l.lookups.Load() > 5*60 {
			t.Errorf("%d lookups read %d keys, and left %d batches", l.lookups.Load(), l.keys.Load(), l.unproven())
		}
	})
}

func TestOneTableIsReadBackTwiceASecond(t *testing.T) {
	withBusyLane(t, 1, func(t *testing.T, l *busyLane) {
		if l.work(3 * time.Second); l.lookups.Load() != 6 || l.f.Delay() > 0 {
			t.Errorf("%d lookups, with a delay of %v", l.lookups.Load(), l.f.Delay())
		}
	})
}

func TestAPressedFollowerReadsWhatItHadPutOff(t *testing.T) {
	withBusyLane(t, 60, func(t *testing.T, l *busyLane) {
		l.write(-1)
		if l.work(3 * time.Second); l.lookups.Load() > 0 || l.f.Delay() < 3*time.Second {
			t.Fatalf("%d lookups, with a delay of %v", l.lookups.Load(), l.f.Delay())
		}
		<-l.f.Wake()
		l.f.Press(true)
		<-l.f.Wake()
		if l.turn(); l.unproven() > 0 || l.wrong != 60 {
			t.Errorf("%d batches wait, and %d versions are wrong", l.unproven(), l.wrong)
		}
		if l.work(2 * time.Second); l.unproven() > 6 || l.f.Delay() > time.Second {
			t.Errorf("%d batches wait, with a delay of %v", l.unproven(), l.f.Delay())
		}
	})
}

func TestAVersionThatWasPutOffIsReadBeforeItIsReplaced(t *testing.T) {
	withBusyLane(t, 60, func(t *testing.T, l *busyLane) {
		l.write(-1)
		l.work(3 * time.Second)
		if l.write(-1); l.wrong != 60 || l.unproven() != 32 {
			t.Errorf("%d versions are wrong, and %d batches wait", l.wrong, l.unproven())
		}
	})
}

func TestWhatIsPutOffIsBoundedInBytes(t *testing.T) {
	withBusyLane(t, 60, func(t *testing.T, l *busyLane) {
		change := side.Change{Table: l.tables[0], Key: l.p.Key(1), Row: l.p.Row(1, 1)}
		for id := range int64(2000) {
			if l.write(id + 1); int(l.unproven())*change.Weight() > 64<<10 {
				t.Fatalf("%d keys of each table wait", l.unproven())
			}
		}
	})
}

func TestWhatAnEarlierOwnerAppliedIsNotPutOffAgain(t *testing.T) {
	withBusyLane(t, 60, func(t *testing.T, l *busyLane) {
		l.f.Inherit(side.EndOf(4))
		if l.work(time.Second); l.f.Proven().Before(side.EndOf(4)) {
			t.Errorf("it is proven only up to %v", l.f.Proven())
		}
	})
}

func TestOnlyACleanReadBackCountsBeforeTheLanesNextTurn(t *testing.T) {
	for id, unproven := range map[int64]uint64{1: 0, -1: 1} { // the standby has lost -1
		withBusyLane(t, 1, func(t *testing.T, l *busyLane) {
			time.Sleep(time.Second)
			l.commit++
			put := side.Change{Kind: side.Put, Table: l.tables[0], Key: l.p.Key(id), Row: l.p.Row(id, 1), Position: side.Position{Commit: l.commit}}
			l.f.Applied([]side.Change{put}, nil, side.EndOf(l.commit))
			l.p.Must(l.f.Turn(t.Context(), noRewrite))
			if synctest.Wait(); l.unproven() != unproven {
				t.Errorf("key %d leaves %d batches unproven, not %d", id, l.unproven(), unproven)
			}
		})
	}
}
