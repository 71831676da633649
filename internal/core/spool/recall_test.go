package spool_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

// asker is a log that calls ask before it reads each batch, with the position that it has given.
type asker struct {
	side.Log
	through side.Position
	ask     func(context.Context, side.Position) error
}

func (a *asker) Next(ctx context.Context) (batch side.LogBatch, err error) {
	if err = a.ask(ctx, a.through); err == nil {
		batch, err = a.Log.Next(ctx)
	}
	a.through = batch.Through
	return batch, err
}

// No horizon comes while a log waits for the rows, so the lanes would never get as far as it has asked.
func TestALogIsToldTheRowsThatTheCutKeepsFromTheLanes(t *testing.T) {
	for name, padding := range map[string]int{"in memory": 0, "left on the source": 40} {
		t.Run(name, func(t *testing.T) {
			tell(t, memside.Options{}, func(s *story) {
				s.Table.EveryVersion = true
				told := make(chan []side.Entry, 1000)
				s.asking = func(log side.Log, request side.LogRequest) side.Log {
					return &asker{Log: log, through: request.After, ask: func(ctx context.Context, through side.Position) error {
						if request.Stream != 0 {
							return nil
						}
						entries, positions, err := request.Replayed(ctx, through, side.LookupRequest{Table: s.Table, Keys: []record.Key{s.Key(s.a), s.Key(s.c)}})
						if slices.ContainsFunc(positions, func(p side.Position) bool { return p.Before(through) }) {
							s.t.Errorf("the rows are of %v, and were asked for at %v", positions, through)
						}
						told <- entries
						return err
					}}
				}
				want := func(a, c record.Row) {
					s.t.Helper()
					var last []side.Entry
					for len(told) > 0 {
						last = <-told
					}
					if last == nil || !slices.Equal(last[0].Row, a) || !slices.Equal(last[1].Row, c) {
						s.t.Errorf("the log was last told %.200v, want %q and %q", last, a, c)
					}
				}
				s.replay(0)
				stop := s.replay(1)
				s.pay(1, s.a, s.c)
				stop()
				time.Sleep(time.Second)
				for n := range padding {
					op := s.PutOp(s.a, 2)
					op.Row = record.NewRow(record.IntValue(s.a), record.IntValue(2), record.TextValue(strings.Repeat(string(rune('A'+n)), 1<<20)))
					s.Do(op)
					time.Sleep(time.Second)
				}
				s.pay(3, s.a)
				s.Do(record.Op{Kind: record.Update, Table: s.Table, Key: s.Key(s.c), Row: record.NewRow(record.IntValue(s.c), record.IntValue(4), record.Value{State: record.Unchanged})})
				time.Sleep(time.Second)
				s.want(1, s.a, s.c)
				want(s.PutOp(s.a, 3).Row, s.PutOp(s.c, 4).Row)
				s.Do(s.DeleteOp(s.a))
				time.Sleep(time.Second)
				want(nil, s.PutOp(s.c, 4).Row)
				s.replay(1)
				time.Sleep(5 * time.Second)
				s.want(memtest.NoRow, s.a)
				s.want(4, s.c)
			})
		})
	}
}
