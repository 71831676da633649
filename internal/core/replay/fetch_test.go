package replay_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

// slowLookups has each lookup of a store take so long, with the read at a random moment.
func slowLookups(store *memside.Store, takes time.Duration) {
	store.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
		if call.Method == "Lookup" {
			before := rand.N(takes)
			time.Sleep(before)
			defer time.Sleep(takes - before)
		}
		return deliver(ctx)
	})
}

func TestReplayGoesOnWhileNotedKeysAreRead(t *testing.T) {
	story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		var ids []int64
		for id := range int64(5000) {
			p.Put(id, 1)
			ids = append(ids, id)
		}
		skipToHead(t, p)
		slowLookups(p.Source, time.Second)
		l := landPages(p, ids...)
		own(t, p)
		for value := int64(1); value <= 100; value++ {
			p.Put(-1, value)
			if time.Sleep(100 * time.Millisecond); p.Value(p.Target, -1) != value {
				t.Fatalf("write %d has waited for a read of noted keys", value)
			}
		}
		if left, _ := l.count(); left > 0 {
			t.Errorf("%d notes are left", left)
		}
	})
}

// Half of the rows are stored as they are. Each is then patched, replaced or deleted before, during or after its read.
func TestKeysThatChangeWhileTheyAreReadEndRight(t *testing.T) {
	story(t, memside.Options{Partial: true}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		const keys = 400
		var ids []int64
		notes := map[int64]string{}
		put := func(id, value int64) { p.Do(withNote(p, id, value, notes[id])) }
		for id := range int64(keys) {
			if ids, notes[id] = append(ids, id), "first"; id == keys/2 {
				ctx, stop := context.WithTimeout(t.Context(), time.Second)
				_ = p.Replay(ctx)
				stop()
			}
			put(id, 0)
		}
		skipToHead(t, p)
		slowLookups(p.Source, time.Second)
		slowLookups(p.Target, time.Second)
		l := landPages(p, ids...)
		own(t, p)
		for value := int64(1); value <= 2*keys; value++ {
			switch id := rand.Int64N(keys); rand.IntN(5) {
			case 0:
				p.Do(p.DeleteOp(id))
			case 1:
				notes[id] = fmt.Sprint(value)
				put(id, value)
			default:
				put(id, value)
			}
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		same := func(a, b side.Entry) bool { return slices.Equal(a.Row, b.Row) }
		if left, _ := l.count(); left > 0 || !slices.EqualFunc(p.Source.Entries(p.Table), p.Target.Entries(p.Table), same) {
			t.Errorf("%d notes are left, or the sides differ", left)
		}
	})
}
