package verify_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/verify"
)

// familyLane returns a follower, and what shows it changes up to a commit and lets it act.
func familyLane(t *testing.T, p *memtest.Pair) (*verify.Follower, func(commit uint64, changes ...side.Change)) {
	f := verify.NewFollower(verify.Checker{Direction: p.Direction, Accuse: p.Accuse, Bytes: new(atomic.Int64)}, 0, 1, side.Position{}, func(string) bool { return false })
	return f, func(commit uint64, changes ...side.Change) {
		f.Applied(changes, nil, side.EndOf(commit))
		for range 4 {
			p.Must(f.Turn(t.Context(), func(context.Context, []side.Change) ([]side.Rejection, error) { return nil, nil }))
			synctest.Wait()
		}
	}
}

func TestATrialWaitsForTheMarkThatALookupHasDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := memtest.NewPair(t, memside.Options{}, memside.Options{})
		p.Embed(3)
		f, pass := familyLane(t, p)
		var verdicts []plan.Verdict
		p.PutFamily(1, 1) // a change three levels down
		f.Try([]plan.Suspect{{Table: p.Table.Name, Key: p.Key(1)}}, func(string) *record.Table { return p.Table }, func(v []plan.Verdict) { verdicts = v })
		pass(0)
		p.PutFamily(1, 2) // Its parent moves before that is read, so it marks another root.
		pass(1)
		p.PutFamily(1, 3) // The same befalls that move.
		pass(2)
		p.Target.Write(p.Table, p.Key(1), p.Family(1, 3))
		pass(3, side.Change{Table: p.Table, Key: p.Key(1), Row: p.Family(1, 3), Position: side.EndOf(3)})
		if len(verdicts) != 1 || verdicts[0].Kind != plan.Equal {
			t.Errorf("a sound family got the verdicts %v", verdicts)
		}
	})
}

func TestFamiliesThatAnEarlierOwnerWroteAreComparedAfresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := memtest.NewPair(t, memside.Options{}, memside.Options{})
		p.Embed(1)
		f, pass := familyLane(t, p)
		var marks []side.Change
		for id := range int64(3) {
			p.PutFamily(id, 5)
			p.Target.Write(p.Table, p.Key(id), p.Family(id, 5+int(id%2)))
			marks = append(marks, side.Change{Table: p.Table, Key: p.Key(id), Row: p.Table.Mark(p.Key(id), p.Table.Own()), Position: side.EndOf(uint64(id + 1))})
		}
		f.Inherit(side.EndOf(3))
		p.PutFamily(2, 9) // It differs only until replay has caught up.
		if pass(3, marks...); f.Proven() != (side.Position{}) {
			t.Error("the lane is proven while some families are in doubt")
		}
		p.Target.Write(p.Table, p.Key(2), p.Family(2, 9))
		rootless := record.Merge(p.Table.Mark(p.Key(8), p.Table.Own()), record.Row{1, 1, 1}.Append(record.ValueOf(nil)))
		pass(4, side.Change{Table: p.Table, Key: p.Key(2), Row: p.Family(2, 9), Position: side.EndOf(4)},
			side.Change{Table: p.Table, Key: p.Key(8), Row: rootless, Position: side.EndOf(4)})
		if accused := p.Accused(); len(accused) != 1 || string(accused[0].Key) != string(p.Key(1)) || f.Proven() != side.EndOf(4) {
			t.Errorf("%v are suspect, and the lane is proven up to %v", accused, f.Proven())
		}
	})
}
