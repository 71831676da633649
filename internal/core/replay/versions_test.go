package replay_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

// The hot row shares its lane with one of two rows of another table, which trade a unique value amid its versions.
func TestNoBatchHasMoreVersionsThanTheStandbyTakes(t *testing.T) {
	for _, trades := range []bool{false, true} {
		story(t, memside.Options{}, memside.Options{Lanes: 4, UniqueIndexes: true, MostVersions: 5}, func(t *testing.T, p *memtest.Pair) { replayManyVersions(t, p, trades) })
	}
}

func replayManyVersions(t *testing.T, p *memtest.Pair, trades bool) {
	const versions = 40
	most := p.Standby.Layout().MostVersions
	unique := *p.Table
	unique.Name, unique.Collection, unique.Indexes = "unique", "unique", []record.Index{{Name: "value", Columns: []int{1}, Unique: true}}
	p.Add(&unique)
	p.Table.EveryVersion = true
	for _, step := range []side.GateStep{side.GateWiped, side.GateOpen, side.GateClosed, side.GateClean} {
		p.Must(p.Standby.As.Loader.MoveGates(t.Context(), 0, []*record.Table{p.Table, &unique}, side.Gate{Generation: 1, Step: step}))
	}
	put := func(id, value int64) record.Op {
		op := p.PutOp(id, value)
		op.Table = &unique
		return op
	}
	var near, far int64
	for p.LaneOf(&unique, p.Key(near)) != p.LaneOf(p.Table, p.Key(1)) {
		near++
	}
	for p.LaneOf(&unique, p.Key(far)) == p.LaneOf(p.Table, p.Key(1)) {
		far++
	}
	var joint atomic.Bool
	p.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
		if batch, ok := call.Request.(side.Batch); ok {
			if len(batch.Changes) > most+2 {
				t.Errorf("a batch has %d changes", len(batch.Changes))
			}
			joint.CompareAndSwap(false, len(batch.With) > 0)
		}
		return deliver(ctx)
	})
	own(t, p)
	p.Do(put(near, 10), put(far, 20))
	time.Sleep(aWhile)
	var ops []record.Op
	var want []int64
	for value := range int64(versions) {
		ops, want = append(ops, p.PutOp(1, value)), append(want, value)
	}
	if trades {
		ops = append(ops, put(near, 20), put(far, 10))
	}
	p.Do(ops...)
	if wantHistory(t, p, 1, want...); joint.Load() != trades || len(p.Accused()) > 0 {
		t.Errorf("lanes were joined: %v, and %v were set aside", joint.Load(), p.Accused())
	}
}
