package plan

import (
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Rescue is a rollback that has done without the target. It lasts until the target
// stands by again, and the operator has dismissed the writes that were stranded on it.
//
//	the source opens ─► the target is closed ─► its writes are listed ─► it rejoins
//	                                                     └─► the list is dismissed
type Rescue struct {
	// Epoch is the one that it ended, and Origin has where the target's streams stood when that began.
	Epoch  uint64         `json:"epoch"`
	Origin side.Positions `json:"origin"`
	// Every transaction of the target's that is stamped above Cut is stranded.
	Cut side.Stamp `json:"cut"`
	// Lagging has the tables that were halted or being brought over, so that the source may lack their writes from before the cut too.
	Lagging []string `json:"lagging,omitempty"`
	// Closed says that the target takes no more writes. The state's Origin then has where it stopped.
	Closed bool `json:"closed,omitempty"`
	// Passed is the Through of the lists that came before this one, where one could not hold all.
	Passed    side.Stamp    `json:"passed,omitempty"`
	List      *StrandedList `json:"list,omitempty"`
	Dismissed bool          `json:"dismissed,omitempty"`
	Rejoined  bool          `json:"rejoined,omitempty"`
}

// StrandedList says where the control nodes keep some stranded transactions.
type StrandedList struct {
	// Name sets it apart from every other list.
	Name string `json:"name"`
	// Pages has the stored size of each.
	Pages        []int `json:"pages,omitempty"`
	Transactions int64 `json:"transactions"`
	// Through, unless it is 0, is the stamp at which the list was full. Another follows it.
	Through side.Stamp `json:"through,omitempty"`
	// Thinned says that the target's log has left out some writes that later ones replaced.
	Thinned bool `json:"thinned,omitempty"`
	// Gap says why the list may lack some writes. Damaged has the shards that have lost data, and not only their log.
	Gap     string `json:"gap,omitempty"`
	Damaged []int  `json:"damaged,omitempty"`
	// Outside has the tables and collections with writes that are neither on the source nor in the list.
	Outside []string `json:"outside,omitempty"`
}

// Lacks reports whether the target may have writes that the list has not.
func (l *StrandedList) Lacks() bool { return l.Gap != "" || len(l.Outside) > 0 }

// Lack says why.
func (l *StrandedList) Lack() string {
	if len(l.Outside) == 0 {
		return l.Gap
	}
	return strings.TrimPrefix(fmt.Sprintf("%s; the writes to %q were not being replayed", l.Gap, l.Outside), "; ")
}

// LeftTarget reports whether there is a rescue, and the target has yet to stand by again.
func (r *Rescue) LeftTarget() bool { return r != nil && !r.Rejoined }

// Awaiting returns the list that awaits its dismissal, or nil.
func (r *Rescue) Awaiting() *StrandedList {
	if r == nil || r.Dismissed {
		return nil
	}
	return r.List
}

// MayRejoin reports whether the target holds nothing but what is on record, or has been given up.
func (r *Rescue) MayRejoin() bool {
	return r.List != nil && r.List.Through == 0 && (!r.List.Lacks() || r.Dismissed)
}

// Rejoining reports whether a target that was left behind is on its way to standing by, with nothing for the operator to do.
func (r *Rescue) Rejoining() bool {
	return r.LeftTarget() && r.Closed && (r.List == nil || r.MayRejoin())
}

// From returns the second of the cut by the target's clock, or zero if nothing has come back since the cutover.
func (r *Rescue) From() time.Time {
	if r.Cut == 0 {
		return time.Time{}
	}
	return r.Cut.Time().UTC()
}

// Span names the writes that are stranded.
func (r *Rescue) Span() string { return WritesFrom(r.From()) }

// WritesFrom is Span for a rescue's From.
func WritesFrom(from time.Time) string {
	if from.IsZero() {
		return "all the target's writes since the cutover"
	}
	return "the target's writes from " + from.Format(time.RFC3339) + " on"
}

// WayOn says what the rescue waits for.
func (r *Rescue) WayOn() string {
	switch {
	case !r.Closed:
		return r.Span() + " are stranded on it; bring it back with the application shut out, and they are listed; if it is gone for good, give them up with `tidemark abort --without-target`"
	case r.List == nil:
		return r.Span() + " are being listed"
	case r.Dismissed:
		return "the target is being closed, so that replay to it can start again"
	}
	text := human.Plural(r.List.Transactions, "stranded transaction") + " on record"
	if r.List.Lacks() {
		text += ", and others may be missing"
	}
	return text + "; list them with `tidemark stranded`, make those that matter on the source, then run `tidemark dismiss`"
}
