package side

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Claimer is a target that keeps some uniqueness rules by claims: a record of its own for each value in use, which names the row.
// Loads and replay make none, so that each stays on one shard. They are filled in after a table's copy, and then kept
// up behind replay. A move of the fence to Sealed makes the last of them, and fails unless every table's are filled in.
// From then on each writer makes its own.
//
// Each method takes one step, of about so many rows, for a table that HasClaims. The side stores how far it has got.
type Claimer interface {
	// KeepClaims fills claims in, or else makes those of the rows that replay has written since.
	KeepClaims(ctx context.Context, t *record.Table, rows int) (Claims, error)
	// CheckClaims reads rows and their claims back, whichever side is live. It goes on with the pass under way, unless afresh.
	CheckClaims(ctx context.Context, t *record.Table, rows int, afresh bool) (Claims, error)
	// MendClaims mends those that are Wrong, but for a value that two rows hold. If there are MoreWrong, they must all be filled in again.
	MendClaims(ctx context.Context, t *record.Table) (Claims, error)
}

// Claims is how a table's claims stand.
type Claims struct {
	Table  string `json:"table"`
	Filled bool   `json:"filled"`
	// Behind says that replay has written more rows than one step makes the claims of.
	Behind bool `json:"behind,omitempty"`
	// PassRows is how far the fill, or else the check, has got. It is 0 between passes.
	PassRows int64 `json:"pass_rows"`
	// StepRows is how many rows the latest step has dealt with.
	StepRows int `json:"-"`
	// Checked is when the latest whole check began. It is zero if a switch has been tried since.
	Checked time.Time `json:"checked,omitzero"`
	// Wrong has what the checks have found, as far as it is still so. MoreWrong says that there was no room for all.
	Wrong     []WrongClaim `json:"wrong,omitempty"`
	MoreWrong bool         `json:"more_wrong,omitempty"`
}

// WrongClaim is a row whose value another row could take, or has.
type WrongClaim struct {
	Key  json.RawMessage `json:"key"`
	Rule string          `json:"rule"`
	Kind ClaimFault      `json:"kind"`
}

// ClaimFault is what is wrong with a claim.
type ClaimFault string

// The faults.
const (
	ClaimMissing ClaimFault = "missing"
	ClaimOthers  ClaimFault = "another's"
	ClaimReceipt ClaimFault = "receipt"
)

// Text says what is wrong, and names no key.
func (w WrongClaim) Text() string {
	return fmt.Sprintf("under the rule %q, %s", w.Rule, map[ClaimFault]string{
		ClaimMissing: "its value has no claim", ClaimOthers: "the claim of its value names another row", ClaimReceipt: "its receipt is wrong",
	}[w.Kind])
}
