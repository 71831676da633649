package witness

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/side"
)

// strangerPause is how long a store in another's place is refused before it is asked again who it is.
const strangerPause = 250 * time.Millisecond

// firstWordPatience is how long a call to a process that has just started waits for the control
// nodes' first word. They answer within milliseconds if they are up, and if not the caller should hear of it soon.
const firstWordPatience = time.Second

// Witness guards the calls to one open side. It asks the store who it is before
// the first, and again only when a place or an era has changed.
type Witness struct {
	all        *Witnesses
	place, url string
	store      side.Witnessed
	refresh    func(context.Context) error

	// asking is held while the store is asked who it is.
	asking chansync.Lock
	latest atomic.Pointer[admission]
}

// admission is what came of asking a store who it is.
type admission struct {
	// turn is the Witnesses' before the question.
	turn    uint64
	account *account
	era     uint64
	// count rises with each admission that is of another store or era.
	count uint64

	refusal error
	at      time.Time
}

// Of returns the witness of a side.
func (ws *Witnesses) Of(config side.Config, store side.Witnessed) *Witness {
	w := &Witness{all: ws, place: config.Place, url: config.URL, store: store, asking: chansync.NewLock()}
	w.latest.Store(new(admission))
	return w
}

// Watching returns a configuration whose side has a witness.
func (ws *Witnesses) Watching(config side.Config) side.Config {
	config.Reigns = ws
	config.Witness = func(store side.Witnessed) side.Witness { return ws.Of(config, store) }
	return config
}

var errUninformed = fmt.Errorf("%w: no control node has yet said how far the store had come", side.ErrUnavailable)

func (w *Witness) current() *admission {
	if a := w.latest.Load(); a.turn == w.all.turn.Load() && (a.refusal == nil || time.Since(a.at) < strangerPause) {
		return a
	}
	return nil
}

// informed reports whether a control node has been heard. A process that has just started waits a little for that.
func (ws *Witnesses) informed(ctx context.Context) bool {
	if ws.turn.Load() > 0 {
		return true
	}
	select {
	case <-ws.firstWord():
		return true
	case <-time.After(firstWordPatience):
	case <-ctx.Done():
	}
	return false
}

func (w *Witness) admit(ctx context.Context) (*admission, error) {
	if !w.all.informed(ctx) {
		return nil, errUninformed
	}
	if a := w.current(); a != nil {
		return a, a.refusal
	}
	if err := w.asking.Acquire(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", side.ErrUnavailable, err)
	}
	defer w.asking.Release()
	if a := w.current(); a != nil {
		return a, a.refusal
	}
	last := w.latest.Load()
	a := &admission{turn: w.all.turn.Load(), count: last.count}
	name, err := w.store.Identify(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", side.ErrUnavailable, err)
	}
	if holder := w.all.claim(w.place, Sighting{Store: name, URL: w.url}); holder != name {
		a.at, a.refusal = time.Now(), refuse(fmt.Sprintf("it is %s, and was %s", name, holder))
	} else {
		w.all.inherit(name, w.url)
		a.account = w.all.account(name)
		if a.era = a.account.facts().Era; a.account != last.account || a.era != last.era {
			a.count++
		}
	}
	w.latest.Store(a)
	return a, a.refusal
}

func refuse(why string) error {
	return fmt.Errorf("%w: %w: %s; see `tidemark status`", side.ErrUnavailable, side.ErrLostData, why)
}

// Admissions implements side.Witness.
func (w *Witness) Admissions(ctx context.Context) (uint64, error) {
	a, err := w.admit(ctx)
	if err != nil {
		return 0, err
	}
	return a.count, nil
}

// Guard implements side.Witness. A shard that has refused stays refused throughout its era.
func (w *Witness) Guard(ctx context.Context, shard int, call func(seen side.Mark) (side.Mark, error)) error {
	a, err := w.admit(ctx)
	if err != nil {
		return err
	}
	seen, rivals := a.account.evidence(shard)
	if seen.Lost {
		return a.lose(shard, seen)
	}
	if err := w.show(ctx, a, shard, rivals); err != nil {
		return err
	}
	if _, unvetted := a.account.unvetted.Load(shard); unvetted && w.refresh != nil {
		if err := w.vetRestart(ctx, a, shard); err != nil {
			return err
		}
	}
	reached, err := call(seen)
	if errors.Is(err, side.ErrAhead) {
		return a.lose(shard, seen)
	} else if err != nil {
		return err
	}
	if w.refresh != nil && seen.Epoch != 0 && reached.Epoch != 0 && reached.Epoch != seen.Epoch {
		if err := w.vetRestart(ctx, a, shard); err != nil {
			a.account.unvetted.Store(shard, nil)
			return fmt.Errorf("the store's answer is withheld: %v", err) //nolint:errorlint // The call was made, so this must not pass for a refusal.
		}
	}
	a.account.note(a.era, shard, reached, seen)
	return nil
}

func (a *admission) lose(shard int, mark side.Mark) error {
	mark.Lost = true
	a.account.note(a.era, shard, mark, side.Mark{})
	return refuse(fmt.Sprintf("it has come back without commit %d", mark.Commit))
}

// Inspect takes a shard's mark, and fails as Guard does.
func (w *Witness) Inspect(ctx context.Context, shard int) error {
	return w.Guard(ctx, shard, func(seen side.Mark) (side.Mark, error) { return w.store.Show(ctx, shard, seen) })
}

// InspectUnseen is Inspect for a shard of which nothing is known, and otherwise makes no call to it.
func (w *Witness) InspectUnseen(ctx context.Context, shard int) error {
	a, err := w.admit(ctx)
	if err != nil {
		return err
	}
	if seen, _ := a.account.evidence(shard); seen != (side.Mark{}) {
		return nil
	}
	return w.Inspect(ctx, shard)
}
