package side

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// Mark names one commit of a shard's log. A shard that has gone back in time
// uses a commit's number again, but never with the same epoch.
type Mark struct {
	Commit uint64 `json:"c"`
	Epoch  uint64 `json:"e"`
	// Lost says that the shard has since been found without the commit.
	Lost bool `json:"lost,omitempty"`
}

func (m Mark) outranks(n Mark) bool { return !n.Lost && (m.Lost || m.Commit > n.Commit) }

// Witnessed is a side that can show that it has lost no commit. Its Execute
// shows that to Config.Witnesses before it does anything.
type Witnessed interface {
	// Show returns the mark of a shard's latest commit. It fails with ErrAhead
	// if the shard lacks the one given.
	Show(ctx context.Context, shard int, seen Mark) (Mark, error)
}

// Testimony is the latest mark seen of each shard of one store.
type Testimony struct {
	// Era rises when the marks are given up. Those of an earlier era are void.
	Era   uint64       `json:"era"`
	Marks map[int]Mark `json:"marks,omitempty"`
}

// Testimonies has a Testimony for each store, by its URL.
type Testimonies map[string]Testimony

// Witnesses remember, outside the stores, how far each shard has come. A shard
// cannot know that all its disks were emptied or put back to a backup; its
// callers can. Testimonies may be heard in any order, any number of times.
//
// The zero value lets no call through until it has heard some, even none.
type Witnesses struct {
	informed atomic.Bool
	mu       sync.Mutex
	stores   map[string]*Witness
}

// Of returns the witness of a store. It is nil if ws is.
func (ws *Witnesses) Of(url string) *Witness {
	if ws == nil {
		return nil
	}
	url = sortAddresses(url)
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.stores == nil {
		ws.stores = map[string]*Witness{}
	}
	if ws.stores[url] == nil {
		ws.stores[url] = &Witness{informed: &ws.informed, seen: Testimony{Marks: map[int]Mark{}}}
	}
	return ws.stores[url]
}

// sortAddresses gives a store one URL, in whatever order a caller lists its nodes.
func sortAddresses(url string) string {
	scheme, addresses, found := strings.Cut(url, "://")
	if !found {
		return url
	}
	return scheme + "://" + strings.Join(slices.Sorted(strings.SplitSeq(addresses, ",")), ",")
}

// Hear adds what others have seen.
func (ws *Witnesses) Hear(heard Testimonies) {
	for url, testimony := range heard {
		ws.Of(url).hear(testimony)
	}
	ws.informed.Store(true)
}

// Testify returns all that has been seen and heard.
func (ws *Witnesses) Testify() Testimonies {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	all := make(Testimonies, len(ws.stores))
	for url, w := range ws.stores {
		w.mu.Lock()
		all[url] = Testimony{Era: w.seen.Era, Marks: maps.Clone(w.seen.Marks)}
		w.mu.Unlock()
	}
	return all
}

// Forget gives up the marks of those of these stores that have any, and so
// accepts them as they are.
func (ws *Witnesses) Forget(urls ...string) {
	for url, testimony := range ws.Testify() {
		if slices.ContainsFunc(urls, func(given string) bool { return sortAddresses(given) == url }) {
			ws.Of(url).hear(Testimony{Era: testimony.Era + 1})
		}
	}
}

// Lost lists, for each store that has any, the shards that have lost a commit.
func (ts Testimonies) Lost() map[string][]int {
	lost := map[string][]int{}
	for url, testimony := range ts {
		for shard, mark := range testimony.Marks {
			if mark.Lost {
				lost[url] = append(lost[url], shard)
			}
		}
		slices.Sort(lost[url])
	}
	return lost
}

// Witness holds the marks of one store.
type Witness struct {
	informed *atomic.Bool
	mu       sync.Mutex
	seen     Testimony
}

var errUninformed = fmt.Errorf("%w: no control node has yet said how far the store had come", ErrUnavailable)

// Guard makes a call that a shard refuses with ErrAhead unless it holds the
// mark seen, and keeps the mark that the call returns. Once a shard has refused,
// Guard makes no more calls to it in this era, and fails with ErrLostData. Its
// own errors are also ErrUnavailable. A nil Witness only makes the call.
func (w *Witness) Guard(shard int, call func(seen Mark) (Mark, error)) error {
	if w == nil {
		_, err := call(Mark{})
		return err
	}
	if !w.informed.Load() {
		return errUninformed
	}
	w.mu.Lock()
	era, seen := w.seen.Era, w.seen.Marks[shard]
	w.mu.Unlock()
	if !seen.Lost {
		reached, err := call(seen)
		if !errors.Is(err, ErrAhead) {
			if err == nil {
				w.note(era, shard, reached)
			}
			return err
		}
		seen.Lost = true
		w.note(era, shard, seen)
	}
	return fmt.Errorf("%w: %w: it has come back without commit %d; see `tidemark status`", ErrUnavailable, ErrLostData, seen.Commit)
}

// Era rises each time that the store is accepted as it is. It is 0 for a nil Witness.
func (w *Witness) Era() uint64 {
	if w == nil {
		return 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen.Era
}

func (w *Witness) note(era uint64, shard int, mark Mark) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if era == w.seen.Era && mark.outranks(w.seen.Marks[shard]) {
		w.seen.Marks[shard] = mark
	}
}

func (w *Witness) hear(heard Testimony) {
	w.mu.Lock()
	if heard.Era > w.seen.Era {
		w.seen = Testimony{Era: heard.Era, Marks: map[int]Mark{}}
	}
	w.mu.Unlock()
	for shard, mark := range heard.Marks {
		w.note(heard.Era, shard, mark)
	}
}
