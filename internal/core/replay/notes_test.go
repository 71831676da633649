package replay_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

// landed is a target with one lane, whose table has landed with one page of notes.
type landed struct {
	side.Store
	side.Arranger
	table *record.Table

	mu   sync.Mutex
	keys []record.Key
	// largest is the most bytes that a batch has had.
	largest int
}

func landWith(p *memtest.Pair, ids ...int64) *landed {
	l := &landed{Store: p.Standby.Store, table: p.Table}
	for _, id := range ids {
		l.keys = append(l.keys, p.Key(id))
	}
	p.Standby.Store, p.Standby.As.Arranger = l, l
	return l
}

func (l *landed) Landed() []*record.Table { return []*record.Table{l.table} }

func (l *landed) Notes(_ context.Context, _ side.Lane, t *record.Table, after string, _ int) (side.Notes, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if after != "" {
		return side.Notes{Table: t}, nil
	}
	return side.Notes{Table: t, Pages: []string{"page"}[:min(len(l.keys), 1)], Keys: l.keys}, nil
}

func (l *landed) Apply(ctx context.Context, batch side.Batch) error {
	err := l.Store.Apply(ctx, batch)
	l.mu.Lock()
	defer l.mu.Unlock()
	if bytes := 0; err == nil && len(batch.Notes) > 0 {
		for _, c := range batch.Changes {
			bytes += len(c.Row)
		}
		l.keys, l.largest = batch.Notes[0].Keys, max(l.largest, bytes)
	}
	return err
}

func (l *landed) left() (keys, largest int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.keys), l.largest
}

func TestNotedKeysAreReadAgainWhileTheyChange(t *testing.T) {
	story(t, memside.Options{Partial: true, BatchChanges: 1}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		ctx, stop := context.WithCancel(t.Context())
		var replaying sync.WaitGroup
		replaying.Go(func() { _ = p.Replay(ctx) })
		p.Put(1, 1)
		p.Put(2, 1)
		p.Put(4, 1)
		time.Sleep(aWhile)
		stop()
		replaying.Wait()
		// The lane passes these as it notes them.
		p.Do(p.PutOp(1, 2), p.DeleteOp(2), p.PutOp(3, 2))
		skipToHead(t, p)

		l, resume := landWith(p, 1, 2, 3, 4), p.Stall(p.Source, "Lookup")
		own(t, p)
		p.Put(3, 3)
		p.Put(3, 4)
		last, err := p.Live.Head(t.Context(), 0)
		p.Must(err)
		resume()
		wantHistory(t, p, 1, 1, 2)
		wantHistory(t, p, 2, 1, memtest.NoRow)
		wantHistory(t, p, 4, 1) // which was stored as it is
		cursors, err := p.Standby.Cursors(t.Context(), 0)
		p.Must(err)
		if keys, _ := l.left(); keys > 0 || p.Value(p.Target, 3) != 4 || cursors[side.Lane{}].Seen != last.Commit {
			t.Errorf("%d keys are left, row 3 has %d, and the cursors are %v", keys, p.Value(p.Target, 3), slices.Collect(maps.Values(cursors)))
		}
	})
}

func TestATableThatCannotBeReadAgainHoldsUpNoReplay(t *testing.T) {
	story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		l, resume := landWith(p, 1), p.Stall(p.Source, "Lookup")
		own(t, p)
		p.Put(2, 1)
		time.Sleep(2 * time.Second)
		wantHistory(t, p, 2, 1)
		if keys, _ := l.left(); keys != 1 {
			t.Error("a note has gone unread")
		}
		resume()
		time.Sleep(time.Minute)
		if keys, _ := l.left(); keys != 0 {
			t.Error("the note was not tried again")
		}
	})
}

func TestLargeRowsAreReadAgainAFewAtATime(t *testing.T) {
	story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		var ids []int64
		for id := range int64(50) {
			op := p.PutOp(id, 1)
			op.Row = record.NewRow(record.IntValue(id), record.IntValue(1), record.TextValue(strings.Repeat("x", 1<<20)))
			p.Do(op)
			ids = append(ids, id)
		}
		l := landWith(p, ids...)
		own(t, p)
		time.Sleep(time.Minute)
		if keys, largest := l.left(); keys > 0 || largest > 32<<20 {
			t.Errorf("%d keys are left, and a batch had %d MiB", keys, largest>>20)
		}
	})
}

func TestTheNotesOfAHaltedTableAreDropped(t *testing.T) {
	story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		l := landWith(p, 1)
		defer p.Stall(p.Source, "Lookup")()
		config := p.FeedConfig()
		config.State.Tables = map[string]plan.TableState{p.Table.Name: {Halt: &plan.Halt{}}}
		go func() { _ = p.Run(t.Context(), replay.NewFeed(config)) }()
		time.Sleep(aWhile)
		if keys, _ := l.left(); keys > 0 {
			t.Error("the copy of the other tables would wait for them")
		}
	})
}
