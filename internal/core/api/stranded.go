package api

import (
	"encoding/json"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
)

// Stranded lists the transactions that a rollback without the target has left on it, in an order in which they could have run.
var Stranded = Call[StrandedRequest, StrandedPage]{"stranded"}

// StrandedRequest asks for a page, counting from 0. Past the first, it names the List.
type StrandedRequest struct {
	List string `json:"list,omitempty"`
	Page int    `json:"page,omitempty"`
	// Apply first makes on the source each transaction of the page that can be.
	Apply bool `json:"apply,omitempty"`
}

// StrandedPage is a part of the list that awaits its dismissal, if there is one.
type StrandedPage struct {
	List         string        `json:"list,omitempty"`
	Pages        int           `json:"pages,omitempty"`
	Transactions []StrandedTxn `json:"transactions,omitempty"`
	// Incomplete says why there may be stranded writes that the list lacks.
	Incomplete string `json:"incomplete,omitempty"`
}

// StrandedTxn is one transaction of the target's.
type StrandedTxn struct {
	// Time is by the target's clock, to the second.
	Time   time.Time       `json:"time"`
	Writes []StrandedWrite `json:"writes"`
	// Applied says that `stranded --apply` has made it on the source. NotApplied is why that call has not.
	Applied    bool   `json:"applied,omitempty"`
	NotApplied string `json:"not_applied,omitempty"`
}

// StrandedWrite is one change of a key. Op, Values and Detail are as in a foreign write.
type StrandedWrite struct {
	Table  string          `json:"table"`
	Key    json.RawMessage `json:"key,omitempty"`
	Op     plan.ForeignOp  `json:"op"`
	Values json.RawMessage `json:"values,omitempty"`
	Detail string          `json:"detail,omitempty"`
	State  KeyState        `json:"state"`
}

// KeyState says whether the source has written a key since it opened. What `stranded --apply` writes does not count.
type KeyState string

// The states.
const (
	Unchanged KeyState = "unchanged"
	Changed   KeyState = "changed"
	Unknown   KeyState = "unknown"
	// Taken is an unchanged key whose row needs a unique value that another row of the source now has.
	Taken KeyState = "taken"
	// The writes of a torn transaction have one of these in its place.
	Refused  KeyState = "refused"
	Replayed KeyState = "replayed"
)

// LeftBehind is what a rollback without the target gives up.
type LeftBehind struct {
	// From is as in plan.Rescue.
	From time.Time `json:"from,omitzero"`
	// SkipNumbers is how many numbers each sequence of the source passes over at most.
	SkipNumbers int64 `json:"skip_numbers,omitempty"`
	// Unconfirmed names the gateways that have not said that they know of the rollback.
	Unconfirmed []string `json:"unconfirmed_gateways,omitempty"`
}
