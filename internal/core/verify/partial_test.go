package verify_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/verify"
)

// gatherer notes the most bytes that one read has returned.
type gatherer struct {
	side.Store
	most *atomic.Int64
}

func (g gatherer) Gather(ctx context.Context, requests []side.LookupRequest) ([]side.Entry, side.Positions, error) {
	entries, high, err := side.LookupAll(ctx, side.Of(g.Store), requests)
	bytes := int64(0)
	for _, entry := range entries {
		bytes += int64(len(entry.Row))
	}
	g.most.Store(max(g.most.Load(), bytes))
	return entries, high, err
}

func TestASmallUpdateOfLargeRowsIsReadBackAFewRowsAtATime(t *testing.T) {
	run(t, 0, func(r *rig) {
		const rows, spoiled = 300, 250
		note, most := record.Value{State: record.Present, Bytes: []byte(strings.Repeat("x", 200_000))}, new(atomic.Int64)
		var changes []side.Change
		for id := range int64(rows) {
			r.Target.Corrupt(r.Table, r.Key(id), record.NewRow(record.IntValue(id), record.IntValue(1), note))
			changes = append(changes, side.Change{
				Kind: side.Put, Table: r.Table, Key: r.Key(id), Position: side.Position{Commit: 1},
				Row: record.NewRow(record.IntValue(id), record.IntValue(1), record.Value{State: record.Unchanged}),
			})
		}
		r.Target.Corrupt(r.Table, r.Key(spoiled), record.NewRow(record.IntValue(spoiled), record.IntValue(2), note))
		checker := r.checker
		checker.Direction.Standby = side.Of(gatherer{r.Standby, most})
		f := verify.NewFollower(checker, 0, 1<<20, side.Position{}, func(string) bool { return false })
		f.Applied(changes, nil, side.EndOf(1))
		r.Must(f.Replacing(r.t.Context(), changes, func(context.Context, []side.Change) ([]side.Rejection, error) { return nil, nil }))
		r.expect(&r.wrong, drift{spoiled: plan.Different})
		if most.Load() > 8<<20 {
			r.t.Errorf("one read held %d bytes", most.Load())
		}
	})
}

func TestAFollowerThatOutlastsFailuresReadsRowsThatTurnLargeInParts(t *testing.T) {
	run(t, 0, func(r *rig) {
		const small, large = 400, 40
		var changes []side.Change
		for id := range int64(small + large) {
			r.Target.Corrupt(r.Table, r.Key(id), record.NewRow(record.IntValue(id), record.IntValue(1), record.TextValue(strings.Repeat("x", int(id/small)<<20))))
			changes = append(changes, side.Change{
				Kind: side.Put, Table: r.Table, Key: r.Key(id), Position: side.Position{Commit: 1},
				Row: record.NewRow(record.IntValue(id), record.IntValue(1), record.Value{State: record.Unchanged}),
			})
		}
		ctx, cancel := context.WithCancelCause(r.t.Context())
		defer cancel(nil)
		checker := r.checker
		checker.Outlast = func(failure error) { cancel(failure) }
		f := verify.NewFollower(checker, 0, 1<<20, side.Position{}, func(string) bool { return false })
		f.Applied(changes, nil, side.EndOf(1))
		r.Must(f.Replacing(ctx, changes, nil))
	})
}

func TestRowsThatHaveTurnedLargeAreJudgedInParts(t *testing.T) {
	run(t, 200, func(r *rig) {
		note, want := record.TextValue(strings.Repeat("x", 1<<20)), drift{}
		var ids []int64
		for id := range int64(200) {
			r.Source.Corrupt(r.Table, r.Key(id), record.NewRow(record.IntValue(id), record.IntValue(1), note))
			r.Target.Corrupt(r.Table, r.Key(id), record.NewRow(record.IntValue(id), record.IntValue(1), record.Value{}))
			want[id], ids = plan.Different, append(ids, id)
		}
		sweeper, most := r.sweeper(), new(atomic.Int64)
		sweeper.Direction.Live = side.Of(gatherer{r.Live, most})
		_, err := sweeper.StandbyRows(r.t.Context(), side.Chunk{Entries: r.Target.Entries(r.Table)})
		r.Must(err)
		time.Sleep(time.Second)
		r.expect(&r.drift, want)
		if most.Load() > 17<<20 {
			r.t.Errorf("one read held %d bytes", most.Load())
		}
		r.repair(ids...)
		time.Sleep(time.Second)
		r.expect(&r.drift, nil)
	})
}
