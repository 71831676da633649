package witness

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// HomePlace is the place of the row store that serves the tables outside a migration.
const HomePlace = "the gateways' source"

// Facts are what is known of one store, or of one place. A place, such as
// a migration's source, is held by the first store found there. Any other is
// refused: an emptied store has a new identity, and no marks would tell on it.
type Facts struct {
	// Era rises when the rest is given up. That of an earlier era is void.
	Era uint64 `json:"era"`
	// Marks has the latest seen of each shard of a store.
	Marks map[int]side.Mark `json:"marks,omitempty"`
	// Holder is the identity of the store that holds a place.
	Holder string `json:"holder,omitempty"`
	// Stranger is another store that the speaker now finds there. It is not passed on.
	Stranger Sighting `json:"stranger,omitzero"`
}

// Sighting is the store that answered at a URL.
type Sighting struct {
	Store string `json:"store"`
	URL   string `json:"url"`
}

// Knowledge has the Facts of each store, by its identity, and of each place, by its name.
type Knowledge map[string]Facts

// Lost lists, for each store that has any, the shards that have lost a commit.
func (k Knowledge) Lost() map[string][]int {
	lost := map[string][]int{}
	for store, facts := range k {
		for shard, mark := range facts.Marks {
			if mark.Lost {
				lost[store] = append(lost[store], shard)
			}
		}
		slices.Sort(lost[store])
	}
	return lost
}

// Witnesses remember, outside the stores, which store is in each place and how
// far each shard has come. A shard cannot know that all its disks were emptied or
// put back to a backup; its callers can. Facts may be heard any number of times.
//
// The zero value lets no call through until it has heard some, even none.
type Witnesses struct {
	// turn is 0 until then, and rises whenever an era or a place's holder changes.
	turn atomic.Uint64
	// told has the time of the last call of Hear, and alone says that there is nobody to hear from.
	told  atomic.Value
	alone bool

	mu       sync.Mutex
	accounts map[string]*account
	// strangers has the store that this process last found in each place, if it refused that.
	strangers map[string]Sighting
	// heard is closed once turn is above 0.
	heard     chan struct{}
	closeOnce sync.Once
}

func (ws *Witnesses) firstWord() chan struct{} {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.heard == nil {
		ws.heard = make(chan struct{})
	}
	return ws.heard
}

func (ws *Witnesses) account(name string) *account {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.accounts == nil {
		ws.accounts, ws.strangers = map[string]*account{}, map[string]Sighting{}
	}
	if ws.accounts[name] == nil {
		ws.accounts[name] = new(account)
	}
	return ws.accounts[name]
}

// claim notes which store is in a place, and returns the one that should be.
func (ws *Witnesses) claim(place string, found Sighting) string {
	holder := ws.account(place).claim(found.Store)
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.strangers[place] = found; found.Store == holder {
		delete(ws.strangers, place)
	}
	return holder
}

func (ws *Witnesses) hear(heard Knowledge, fromControl bool) {
	changed := false
	for name, facts := range heard {
		changed = ws.account(name).hear(facts, fromControl) || changed
	}
	if changed || ws.turn.Load() == 0 {
		ws.turn.Add(1)
	}
	ws.closeOnce.Do(func() { close(ws.firstWord()) })
}

// Hear adds what the control plane knows.
func (ws *Witnesses) Hear(heard Knowledge) {
	ws.hear(heard, true)
	ws.told.Store(time.Now())
}

// Trade adds a gateway's report to the control plane's knowledge. It returns that as
// it was before, so that the gateway learns of a mark which its own has outranked.
func (ws *Witnesses) Trade(report Knowledge) Knowledge {
	before := ws.Known()
	ws.hear(report, false)
	return before
}

// Turn changes whenever a loss has been accepted, or a place has got another holder.
func (ws *Witnesses) Turn() uint64 { return ws.turn.Load() }

// Known returns all that has been seen and heard.
func (ws *Witnesses) Known() Knowledge {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	all := make(Knowledge, len(ws.accounts))
	for name, a := range ws.accounts {
		all[name] = a.facts()
	}
	return all
}

// Report is Known, with the strangers that this process finds.
func (ws *Witnesses) Report() Knowledge {
	all := ws.Known()
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for name, place := range all {
		place.Stranger = ws.strangers[name]
		all[name] = place
	}
	return all
}

// ShareHolder reports whether one store is known to hold both places.
func (ws *Witnesses) ShareHolder(place, other string) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	a, b := ws.accounts[place], ws.accounts[other]
	return a != nil && b != nil && a.facts().Holder != "" && a.facts().Holder == b.facts().Holder
}

// Forget gives up the marks of the stores that match, and so accepts them as they are.
func (ws *Witnesses) Forget(matches func(store string) bool) {
	for store, facts := range ws.Known() {
		if matches(store) {
			ws.Hear(Knowledge{store: {Era: facts.Era + 1}})
		}
	}
}

// Assign gives a place to a store. With none, it goes to the next one found there.
func (ws *Witnesses) Assign(place, store string) {
	ws.Hear(Knowledge{place: {Era: ws.account(place).facts().Era + 1, Holder: store}})
}

// Replace gives a store every place that another holds.
func (ws *Witnesses) Replace(old, store string) {
	for name, place := range ws.Known() {
		if old != "" && old != store && place.Holder == old {
			ws.Assign(name, store)
		}
	}
}

// Accept takes the store found in a place as it is, there and wherever the holder was.
func (ws *Witnesses) Accept(place string, found Sighting) {
	ws.Replace(ws.account(place).claim(found.Store), found.Store)
	ws.inherit(found.Store, found.URL)
	ws.Hear(Knowledge{found.Store: {Era: ws.account(found.Store).facts().Era + 1}})
}
