package mongo

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/read"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/verify"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// rowsSide is a live side that has some rows.
type rowsSide struct {
	side.Store
	rows map[string]record.Row
}

func (s rowsSide) Lookup(_ context.Context, request side.LookupRequest) (entries []side.Entry, _ side.Positions, _ error) {
	for _, key := range request.Keys {
		entries = append(entries, side.Entry{Key: key, Row: s.rows[string(key)]})
	}
	return entries, nil, nil
}

// sweepSpans sweeps the live rows, which are in order, in chunks of ten, and returns the keys that it suspects.
func (f *fixture) sweepSpans(rows []record.Row) map[string]bool {
	live, suspected := rowsSide{rows: map[string]record.Row{}}, map[string]bool{}
	entries := f.loadOf(rows...).Entries
	for _, entry := range entries {
		live.rows[string(entry.Key)] = entry.Row
	}
	sweeper := verify.Sweeper{Table: f.table, Checker: verify.Checker{
		Direction: plan.Direction{Live: side.Of(live), Standby: side.Of(f.side)}, Bytes: new(atomic.Int64),
		Accuse: func(_ context.Context, suspects []plan.Suspect) error {
			for _, s := range suspects {
				suspected[string(s.Key)] = true
			}
			return nil
		},
	}}
	var covered side.Range
	for chunk := range slices.Chunk(entries, 10) {
		if covered.From, covered.To = covered.To, chunk[len(chunk)-1].Key; slices.Equal(covered.To, entries[len(entries)-1].Key) {
			covered.To = nil
		}
		f.okay(sweeper.LiveSpan(f.ctx, side.Chunk{Entries: chunk, Covered: covered}))
	}
	return suspected
}

func spansHideNoDocument(t *testing.T, c *mongotest.Cluster) {
	const gap = 2 * read.SpanOthers
	for _, key := range [][]int{{0}, {0, 1}} {
		table := accounts()
		table.Key = key
		f := newFixture(t, c, table).copying()
		var rows []record.Row
		for n := range int64(30) {
			rows = append(rows, account(n*gap, 0, "x"))
		}
		f.okay(f.side.Load(f.ctx, f.loadOf(rows...)))
		f.copied()
		f.require(len(f.sweepSpans(rows)) == 0, "equal sides have suspects")

		// Missing, different, and extra before, between and after the rows, and then of other types.
		changes := []side.Change{f.delete(f.put(rows[9]).Key), f.put(account(10*gap, 0, "y"))}
		for _, id := range []int64{-1, 9*gap + 1, 19*gap + 1, 30 * gap} {
			changes = append(changes, f.put(account(id, 0, "extra")))
		}
		f.replay(changes...)
		want := len(changes)
		add := func(n int, id func(int) any) {
			var documents []bson.D
			for i := range n {
				documents = append(documents, store.Doc("_id", id(i)))
			}
			f.okay(f.admin.Collection("accounts").InsertMany(f.ctx, documents, options.InsertMany().SetOrdered(false)))
			want += n
			got := len(f.sweepSpans(rows))
			f.require(got == want, "with key %v, %d keys are suspected and not %d", key, got, want)
		}
		add(6, func(i int) any { return []any{bson.MinKey{}, nil, 0.5, "text", true, bson.MaxKey{}}[i] })
		add(read.SpanOthers+1, func(i int) any { return fmt.Sprint("crowd", i) })
		add(read.SpanOthers+1, func(i int) any {
			if len(key) == 1 {
				return int64(12*gap + 1 + i)
			}
			return store.Doc("id", int64(12*gap+1+i), "balance", int64(0))
		})
	}
}
