package replay_test

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

// addUnique has the pair's table keep every version, and adds one with a unique value. It returns how to write a row of that.
func addUnique(t *testing.T, p *memtest.Pair) (_ *record.Table, put func(id, value int64) record.Op) {
	unique := *p.Table
	unique.Name, unique.Collection, unique.Indexes = "unique", "unique", []record.Index{{Name: "value", Columns: []int{1}, Unique: true}}
	p.Add(&unique)
	p.Table.EveryVersion = true
	for _, step := range []side.GateStep{side.GateWiped, side.GateOpen, side.GateClosed, side.GateClean} {
		p.Must(p.Standby.As.Loader.MoveGates(t.Context(), 0, []*record.Table{p.Table, &unique}, side.Gate{Generation: 1, Step: step}))
	}
	return &unique, func(id, value int64) record.Op {
		op := p.PutOp(id, value)
		op.Table = &unique
		return op
	}
}

// nearAndFar returns a row of a table that is in the lane of the pair's row 1, and one that is not.
func nearAndFar(p *memtest.Pair, t *record.Table) (near, far int64) {
	for p.LaneOf(t, p.Key(near)) != p.LaneOf(p.Table, p.Key(1)) {
		near++
	}
	for p.LaneOf(t, p.Key(far)) == p.LaneOf(p.Table, p.Key(1)) {
		far++
	}
	return near, far
}

// The hot row shares its lane with one of two rows of another table, which trade a unique value amid its versions.
func TestNoBatchHasMoreVersionsThanTheStandbyTakes(t *testing.T) {
	for _, trades := range []bool{false, true} {
		story(t, memside.Options{}, memside.Options{Lanes: 4, UniqueIndexes: true, MostVersions: 5}, func(t *testing.T, p *memtest.Pair) { replayManyVersions(t, p, trades) })
	}
}

func replayManyVersions(t *testing.T, p *memtest.Pair, trades bool) {
	const versions = 40
	most := p.Standby.Layout().MostVersions
	unique, put := addUnique(t, p)
	near, far := nearAndFar(p, unique)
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

const swaps, versionsEach = 60, 3

// swapAmidVersions makes transactions that each swap two rows' values, with versions of the hot rows between the two halves of that.
// It returns a hot row's history.
func swapAmidVersions(p *memtest.Pair, put func(id, value int64) record.Op, hot []int64, seed uint64) (want []int64) {
	const rows = 12
	random, values := rand.New(rand.NewPCG(seed, 1)), make([]int64, rows)
	for id := range int64(rows) {
		values[id] = id
		p.Do(put(id, id))
	}
	for range swaps {
		x, y := random.Int64N(rows), random.Int64N(rows)
		values[x], values[y] = values[y], values[x]
		ops := []record.Op{put(x, values[x])}
		for range versionsEach {
			want = append(want, int64(len(want)))
			for _, id := range hot {
				ops = append(ops, p.PutOp(id, want[len(want)-1]))
			}
		}
		p.Do(append(ops, put(y, values[y]))...)
	}
	return want
}

// unevenLanes has lanes commit at different speeds, and fails if one sends too many versions. It counts the commits that have any.
func unevenLanes(t *testing.T, p *memtest.Pair, seed uint64) *atomic.Int64 {
	most := p.Standby.Layout().MostVersions
	var commits atomic.Int64
	p.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
		batch, ok := call.Request.(side.Batch)
		if !ok {
			return deliver(ctx)
		}
		versions := side.NewVersions(most)
		for _, c := range batch.Changes {
			if !versions.Add(c.Table, c.Key, c.Row) {
				t.Errorf("seed %d: a batch has over %d versions", seed, most)
			}
		}
		time.Sleep(time.Duration(1+(batch.To.Batches*7+seed)*uint64(batch.Lane.Index+1)%40) * time.Millisecond)
		err := deliver(ctx)
		if err == nil && slices.ContainsFunc(batch.Changes, func(c side.Change) bool { return c.Table.EveryVersion }) {
			commits.Add(1)
		}
		return err
	})
	return &commits
}

// The lanes' owner is replaced three times on the way through the backlog.
func TestValuesChangeHandsBesideABacklogOfVersions(t *testing.T) {
	const most = 10
	for seed := range uint64(12) {
		story(t, memside.Options{}, memside.Options{Lanes: 4, UniqueIndexes: true, MostVersions: most}, func(t *testing.T, p *memtest.Pair) {
			unique, put := addUnique(t, p)
			a, b := apart(p)
			hot := []int64{a, b}[:1+seed%2]
			commits, want := unevenLanes(t, p, seed), swapAmidVersions(p, put, hot, seed)
			for range 3 {
				ctx, stop := context.WithCancel(t.Context())
				go func() { _ = p.Replay(ctx) }()
				time.Sleep(2 * aWhile)
				stop()
				time.Sleep(aWhile)
			}
			own(t, p)
			time.Sleep(50 * aWhile)
			for _, id := range hot {
				wantHistory(t, p, id, want...)
			}
			if accused := p.Accused(); len(accused) > 0 || !reflect.DeepEqual(p.Target.Entries(unique), p.Source.Entries(unique)) {
				t.Errorf("seed %d: %d rows were set aside, or the sides differ", seed, len(accused))
			}
			if enough := int64(len(hot) * (swaps/(most/versionsEach) + 2)); commits.Load() > enough {
				t.Errorf("seed %d: the versions took %d commits, where %d are enough", seed, commits.Load(), enough)
			}
		})
	}
}

// One stretch of the log fills the queue of a lane that must wait for a later one, which has the versions.
func TestALaneThatWaitsWithAFullQueueStarvesNoOther(t *testing.T) {
	story(t, memside.Options{}, memside.Options{Lanes: 4, MostVersions: 5}, func(t *testing.T, p *memtest.Pair) {
		p.Table.EveryVersion = true
		inLane := func(index int) (id int64) {
			for p.LaneOf(p.Table, p.Key(id)).Index != index {
				id++
			}
			return id
		}
		var ops []record.Op
		var want []int64
		for value := range int64(20) {
			ops, want = append(ops, p.PutOp(inLane(3), value)), append(want, value)
		}
		large := p.PutOp(inLane(0), 1)
		large.Row = record.NewRow(record.IntValue(inLane(0)), record.IntValue(1), record.TextValue(strings.Repeat("x", 3*replay.BatchBytes(4))))
		p.Do(append(ops, large)...)
		own(t, p)
		wantHistory(t, p, inLane(3), want...)
		wantHistory(t, p, inLane(0), 1)
	})
}

// An earlier release has let one lane run to the log's end, and a duplicate calls a meeting there.
func TestLanesThatWereLeftFarApartMeetWithinTheLimit(t *testing.T) {
	const most = 5
	story(t, memside.Options{}, memside.Options{Lanes: 4, UniqueIndexes: true, MostVersions: most}, func(t *testing.T, p *memtest.Pair) {
		unique, put := addUnique(t, p)
		near, far := nearAndFar(p, unique)
		p.Target.Write(unique, p.Key(far), p.Row(far, 10))
		p.Do(put(near, 10))
		var want []int64
		for value := range int64(8 * most) {
			p.Put(1, value)
			want = append(want, value)
		}
		cursors, err := p.Standby.Cursors(t.Context(), 0)
		p.Must(err)
		head, err := p.Live.Head(t.Context(), 0)
		p.Must(err)
		ahead := p.LaneOf(unique, p.Key(far))
		to := cursors[ahead]
		to.Position, to.Batches = head, to.Batches+1
		p.Must(p.Standby.Apply(t.Context(), side.Batch{Lane: ahead, From: cursors[ahead], To: to}))
		p.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
			if batch, _ := call.Request.(side.Batch); len(batch.Changes) > most+1 {
				t.Errorf("a batch has %d changes", len(batch.Changes))
			}
			return deliver(ctx)
		})
		own(t, p)
		wantHistory(t, p, 1, want...)
	})
}
