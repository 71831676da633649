package replay_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

// lagging is a log that gives a batch only when it is told to.
type lagging struct {
	side.Log
	turns chan struct{}
}

func (l lagging) Next(ctx context.Context) (side.LogBatch, error) {
	select {
	case <-l.turns:
		return l.Log.Next(ctx)
	case <-ctx.Done():
		return side.LogBatch{}, ctx.Err()
	}
}

// give has the lane commit so many batches, one by one.
func (l lagging) give(batches int) {
	for range batches {
		l.turns <- struct{}{}
		time.Sleep(time.Second)
	}
}

func ownBehind(t *testing.T, p *memtest.Pair) lagging {
	log, err := p.Live.OpenLog(t.Context(), side.LogRequest{After: p.Start[0]})
	p.Must(err)
	l, feed := lagging{log, make(chan struct{})}, replay.NewFeed(p.FeedConfig())
	go func() { _ = feed.Run(t.Context(), l) }()
	time.Sleep(aWhile)
	return l
}

// skipToHead moves the lane past all that the source has logged, as one does that only takes notes.
func skipToHead(t *testing.T, p *memtest.Pair) {
	head, err := p.Live.Head(t.Context(), 0)
	p.Must(err)
	p.Start[0] = head
	cursors, err := p.Standby.Cursors(t.Context(), 0)
	p.Must(err)
	from := cursors[side.Lane{}]
	p.Must(p.Standby.Apply(t.Context(), side.Batch{From: from, To: side.Cursor{Generation: 1, Position: head, Batches: from.Batches + 1}}))
}

// paged is a target with one lane, whose table has landed with a page of notes for each key.
type paged struct {
	side.Store
	side.Arranger
	pair *memtest.Pair

	mu    sync.Mutex
	ids   []int64
	given int
}

// The page of id + secondPage has the same key as that of id.
const secondPage = 100_000

func pageOf(id int64) string { return fmt.Sprintf("%06d", id) }

func (l *paged) noteAgain(id int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ids = append(l.ids, id+secondPage)
}

func landPages(p *memtest.Pair, ids ...int64) *paged {
	l := &paged{Store: p.Standby.Store, pair: p, ids: ids}
	p.Standby.Store, p.Standby.As.Arranger = l, l
	return l
}

func (l *paged) Landed() []*record.Table { return []*record.Table{l.pair.Table} }

func (l *paged) Notes(_ context.Context, _ side.Lane, t *record.Table, after string, most int) (side.Notes, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	notes := side.Notes{Table: t}
	for _, id := range l.ids {
		if len(notes.Keys) < most && pageOf(id) > after {
			notes.Pages, notes.Keys = append(notes.Pages, pageOf(id)), append(notes.Keys, l.pair.Key(id%secondPage))
			l.given++
		}
	}
	return notes, nil
}

func (l *paged) Apply(ctx context.Context, batch side.Batch) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(batch.Notes) == 0 {
		batch.Changes = slices.DeleteFunc(slices.Clone(batch.Changes), func(c side.Change) bool {
			return c.Kind == side.Put && c.Row.Partial() && slices.ContainsFunc(l.ids, func(id int64) bool { return slices.Equal(l.pair.Key(id%secondPage), c.Key) })
		})
	}
	err := l.Store.Apply(ctx, batch)
	if err == nil && len(batch.Notes) > 0 {
		l.ids = slices.DeleteFunc(l.ids, func(id int64) bool { return slices.Contains(batch.Notes[0].Pages, pageOf(id)) })
	}
	return err
}

func (l *paged) count() (left, given int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.ids), l.given
}

func withNote(p *memtest.Pair, id, value int64, note string) record.Op {
	op := p.PutOp(id, value)
	op.Row = record.NewRow(record.IntValue(id), record.IntValue(value), record.TextValue(note))
	return op
}

func TestARowThatIsReadAgainNeverGoesBack(t *testing.T) {
	for _, partial := range []bool{false, true} {
		story(t, memside.Options{Partial: partial, BatchChanges: 1}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
			p.Do(withNote(p, 1, 1, "only the read has this"), p.PutOp(2, 1), p.PutOp(3, 1), p.PutOp(4, 1))
			skipToHead(t, p)
			for value := int64(2); value <= 3; value++ {
				p.Do(withNote(p, 1, value, "only the read has this"))
			}
			p.Do(p.DeleteOp(2))
			p.Put(2, 2)
			p.Put(3, 2)
			p.Do(p.DeleteOp(3))
			l, log := landPages(p, 1, 2, 3, 4), ownBehind(t, p)
			// The keys stay hot, so the lane is never at the source's head.
			last := withNote(p, 1, 4, "only the read has this")
			p.Do(last)
			p.Do(p.DeleteOp(4))
			log.give(5)
			if left, _ := l.count(); left != 4 {
				t.Errorf("%d notes are left before the lane has passed the read", left)
			}
			log.give(2)
			if left, _ := l.count(); left != 0 || p.Value(p.Target, 1) != 4 || p.Value(p.Target, 4) != 1 {
				t.Errorf("%d notes are left once it has, and the target has %v", left, p.Target.Entries(p.Table))
			}
			log.give(1)
			for id := int64(1); id <= 4; id++ {
				source, target := p.History(p.Source, id), slices.Compact(p.History(p.Target, id))
				for _, value := range target {
					at := slices.Index(source, value)
					if at < 0 {
						t.Fatalf("row %d has held %v, and on the source %v", id, target, p.History(p.Source, id))
					}
					source = source[at:]
				}
			}
			if got := p.Target.Entries(p.Table); len(got) != 2 || !slices.Equal(got[0].Row, last.Row) || p.Value(p.Target, 2) != 2 {
				t.Errorf("the target has %v", got)
			}
		})
	}
}

func TestAHeldRowTakesInTheChangesThatFollowItsRead(t *testing.T) {
	story(t, memside.Options{Partial: true}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		p.Do(p.PutOp(1, 1), p.PutOp(2, 1))
		skipToHead(t, p)
		p.Put(1, 2)
		landPages(p, 1, 2)
		log := ownBehind(t, p)
		p.Do(p.PutOp(1, 3), p.DeleteOp(2))
		log.give(1)
		if got := p.Target.Entries(p.Table); len(got) != 1 || !slices.Equal(got[0].Row, p.Row(1, 3)) {
			t.Errorf("the target has %v", got)
		}
	})
}

func TestANeedlessReadBringsThePartialChangesThatWerePassedOver(t *testing.T) {
	story(t, memside.Options{Partial: true, BatchChanges: 1}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		p.Put(1, 1)
		p.Put(2, 1)
		skipToHead(t, p)
		p.Do(p.DeleteOp(2))
		p.Put(2, 2)
		p.Put(2, 3)
		l, log := landPages(p, 1, 2), ownBehind(t, p)
		log.give(3)
		if left, _ := l.count(); left > 0 || p.Value(p.Target, 2) != 3 {
			t.Errorf("%d notes are left, and the target has %v", left, p.Target.Entries(p.Table))
		}
	})
}

func TestAKeyInTwoReadingsLosesNoPartialChange(t *testing.T) {
	story(t, memside.Options{Partial: true, BatchChanges: 1}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		p.Put(1, 1)
		skipToHead(t, p)
		p.Put(1, 2)
		l, log := landPages(p, 1), ownBehind(t, p)
		time.Sleep(time.Minute)
		p.Put(2, 1) // The first reading is written after this.
		p.Put(1, 3)
		l.noteAgain(1)
		time.Sleep(time.Minute)
		log.give(3)
		if left, given := l.count(); left > 0 || given != 2 || p.Value(p.Target, 1) != 3 {
			t.Errorf("%d of %d notes are left, and the target has %v", left, given, p.Target.Entries(p.Table))
		}
	})
}

func TestALaneThatLagsHoldsManyReadsButNotAll(t *testing.T) {
	for _, c := range []struct{ rows, bytes, least, most int }{{2500, 1, 2500, 2500}, {64, 1 << 20, 16, 48}} {
		story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
			var ids []int64
			for id := range int64(c.rows) {
				p.Do(withNote(p, id, 1, strings.Repeat("x", c.bytes)))
				ids = append(ids, id)
			}
			skipToHead(t, p)
			p.Put(0, 2)
			l := landPages(p, ids...)
			log := ownBehind(t, p)
			time.Sleep(time.Minute)
			// With no more reads, only what was held can be written.
			resume := p.Stall(p.Source, "Lookup")
			log.give(1)
			time.Sleep(time.Minute)
			if left, _ := l.count(); c.rows-left < c.least || c.rows-left > c.most {
				t.Errorf("one wait has settled %d of %d rows of %d bytes", c.rows-left, c.rows, c.bytes)
			}
			resume()
			time.Sleep(2 * time.Minute)
			if left, _ := l.count(); left > 0 || len(p.Target.Entries(p.Table)) != c.rows {
				t.Errorf("%d notes are left", left)
			}
		})
	}
}

func TestHeldRowsThatGrowTooLargeAreReadAgain(t *testing.T) {
	story(t, memside.Options{Partial: true, BatchChanges: 1}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		p.Do(p.PutOp(1, 1), p.PutOp(2, 1))
		skipToHead(t, p)
		p.Do(withNote(p, 1, 1, strings.Repeat("x", 17<<20)))
		p.Put(1, 1)
		l, log := landPages(p, 1, 2), ownBehind(t, p)
		log.give(2)
		if left, given := l.count(); left > 0 || given != 4 || len(p.Target.Entries(p.Table)) != 2 {
			t.Errorf("%d notes are left, and %d were read", left, given)
		}
	})
}
