package shard

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// lead logs a new leader's empty entry if it has a term, and then some commands of one run.
func (r *replica) lead(term, run uint64, commands int) (marks []side.Mark) {
	if term != 0 {
		_, err := r.Apply([]raftlog.Entry{{Index: r.Applied() + 1, Term: term}})
		must(r.t, err)
	}
	for range commands {
		r.apply(encode(r.t, &pb.Command{Epoch: run, Kind: &pb.Command_Execute{Execute: new(pb.Execute)}}))
		marks = append(marks, side.Mark{Commit: r.Applied(), Epoch: r.EpochAt(r.Applied())})
	}
	return marks
}

func TestARestoredLogThatHasGrownAgainLacksTheLostMarks(t *testing.T) {
	original, restored := prepared(t), prepared(t)
	backedUp := original.lead(5, 111, 3)
	restored.lead(5, 111, 3)
	// Both go on to a term of the same number.
	lost := append(original.lead(0, 111, 1), original.lead(6, 222, 3)...)
	restored.lead(6, 333, 20)
	for _, mark := range backedUp {
		must(t, restored.Holds(mark, restored.Applied()))
	}
	for _, mark := range lost {
		must(t, original.Holds(mark, original.Applied()))
		if err := restored.Holds(mark, restored.Applied()); !errors.Is(err, side.ErrAhead) {
			t.Errorf("the restored log gives %v for %+v", err, mark)
		}
	}
}

func TestAMarkOlderThanEveryKnownEpochIsHeld(t *testing.T) {
	r := prepared(t)
	first := r.lead(1, 111, 1)[0]
	for term := range uint64(maxEpochs + 1) {
		r.lead(term+2, 0, 0)
	}
	if must(t, r.Holds(first, r.Applied())); r.EpochAt(first.Commit) != 0 {
		t.Error("the epochs grow without bound")
	}
	if err := r.Holds(side.Mark{Commit: first.Commit, Epoch: 999}, r.Applied()); !errors.Is(err, side.ErrAhead) {
		t.Errorf("the log gives %v for as old a mark of another store", err)
	}
}

// The first release's commands have no epoch, and nor has any mark that was taken of them.
func TestLongerLogOfTheFirstReleaseLacksAnotherStoresMark(t *testing.T) {
	mark, stranger := prepared(t).lead(1, 111, 1)[0], prepared(t)
	own := stranger.lead(0, 0, 20)
	own = append(own, stranger.lead(2, 222, 3)...)
	if err := stranger.Holds(mark, stranger.Applied()); !errors.Is(err, side.ErrAhead) {
		t.Errorf("the log gives %v for the mark of another store", err)
	}
	for _, mark := range own {
		must(t, stranger.Holds(mark, stranger.Applied()))
	}
}

// Each entry begins an epoch, named by its index, while reads go on.
func TestAReadIsMarkedWithTheEpochOfItsOwnEntry(t *testing.T) {
	r := prepared(t)
	var done atomic.Bool
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for !done.Load() {
				index, err := read(r.Shard, func(v view) (uint64, error) { return v.progress.Applied, nil })
				if epoch := r.EpochAt(index); err != nil || epoch != 0 && epoch != index {
					t.Errorf("a read at %d is of epoch %d (%v)", index, epoch, err)
					return
				}
			}
		})
	}
	for i := 0; i < 5000 && !t.Failed(); i++ {
		r.lead(r.Applied()+1, 0, 0)
	}
	done.Store(true)
	readers.Wait()
}
