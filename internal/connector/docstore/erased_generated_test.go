package docstore

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// tenfold stands for a source that generates ten times the quantity, and refuses a negative one.
func tenfold(_ context.Context, trials []*side.Trial) {
	for _, trial := range trials {
		values := trial.Row.Values(nil, 3)
		if trial.Row = record.NewRow(values[0], values[1], record.IntValue(10*values[1].Int())); values[1].Int() < 0 {
			trial.Err = side.ErrInvalid
		}
	}
}

func liveWithTotals(t *testing.T) (f *fixture, add func(id, delta int64) record.Op) {
	f = liveWith(t, nil, record.Column{Name: "qty", Type: record.Int64}, record.Column{Name: "total", Type: record.Int64, Generated: true, Inputs: []int{2}})
	table, n := f.tables[0], record.IntValue
	return f, func(id, delta int64) record.Op {
		return record.Op{Kind: record.Add, Table: table, Key: table.AppendKey(nil, n(id)), Row: f.partial("qty", n(delta))}
	}
}

func TestAddErasesNoGeneratedValue(t *testing.T) {
	f, add := liveWithTotals(t)
	table, n, alone := f.tables[0], record.IntValue, f.ctx
	refuses := func(want error, txn ...record.Op) {
		t.Helper()
		if err := f.Execute(f.ctx, 1, []side.Txn{txn})[0].Err; !errors.Is(err, want) {
			t.Fatalf("got the error %v, want %v", err, want)
		}
	}
	f.ctx = side.WithTrier(alone, tenfold)
	f.answers(table, record.Put, record.NewRow(n(1), n(1), n(10)), n(1), n(10))
	f.answers(table, record.Add, f.partial("qty", n(1)), n(2), n(20))
	f.answers(table, record.Put, record.NewRow(n(1), n(3), n(7)), n(3), n(30))
	refuses(side.ErrInvalid, add(1, -4))
	refuses(record.ErrNotFound, add(1, 1), add(2, 1))
	f.ctx = alone
	refuses(side.ErrUnavailable, add(1, 1))
	f.answers(table, record.Get, nil, n(3), n(30))
}

func TestRacingWritesOfGeneratedValuesLoseNothing(t *testing.T) {
	const rows, writers, batches = 4, 4, 10
	f, add := liveWithTotals(t)
	table, n, ctx := f.tables[0], record.IntValue, side.WithTrier(f.ctx, tenfold)
	var batch []side.Txn
	for id := range int64(rows) {
		f.must(f.Execute(ctx, 1, []side.Txn{{{Kind: record.Insert, Table: table, Key: table.AppendKey(nil, n(id)), Row: record.NewRow(n(id), n(0), record.Value{})}}})[0].Err)
		batch = append(batch, side.Txn{add(id, 1)}, side.Txn{add(id, 1)}, side.Txn{add(id, 1), add((id+1)%rows, 1)})
	}
	var running sync.WaitGroup
	for range writers {
		running.Go(func() {
			for range batches {
				for _, outcome := range f.Execute(ctx, 1, batch) {
					if outcome.Err != nil {
						t.Error(outcome.Err)
					}
				}
			}
		})
	}
	running.Wait()
	for id := range int64(rows) {
		outcome := f.Execute(ctx, 1, []side.Txn{{add(id, 0)}})[0]
		f.must(outcome.Err)
		if values := outcome.Rows[0].Values(nil, 3); values[1].Int() != 4*writers*batches || values[2].Int() != 40*writers*batches {
			t.Errorf("row %d has %d and %d", id, values[1].Int(), values[2].Int())
		}
	}
}

func TestCallsThatComputeOneRowDoNotSpoilEachOther(t *testing.T) {
	f, add := liveWithTotals(t)
	n := record.IntValue
	f.ctx = side.WithTrier(f.ctx, tenfold)
	f.answers(f.tables[0], record.Put, record.NewRow(n(1), n(0), n(0)), n(0), n(0))
	var running sync.WaitGroup
	for range 50 {
		running.Go(func() {
			txn := side.Txn{add(1, 1)}
			if err := f.ExecuteClass(f.ctx, f.ClassOf(txn), 1, []side.Txn{txn})[0].Err; err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	f.answers(f.tables[0], record.Get, nil, n(50), n(500))
}
