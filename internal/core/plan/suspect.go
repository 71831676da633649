package plan

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Suspect is a key whose two copies may differ. Only its lane can tell.
type Suspect struct {
	Table string     `json:"table"`
	Key   record.Key `json:"key"`
	// Repair has the lane write the live side's row if they do.
	Repair bool `json:"repair,omitempty"`
	// Only limits that.
	Only Columns `json:"only,omitempty"`
	// Anew has the lane write the row even if they do not, and keep nothing of the one that it replaces.
	Anew bool `json:"anew,omitempty"`
	// Unread says that replay wrote the key just before a switch. Most likely it has only been written again, so no rollback waits for it.
	Unread bool `json:"unread,omitempty"`
	// Sampled says that a gateway got two answers for the key. No rollback waits for it either.
	Sampled bool `json:"sampled,omitempty"`
}

// Pressing reports whether a rollback has to judge the suspect.
func (s Suspect) Pressing() bool { return !s.Unread && !s.Sampled }

// With returns the suspect that asks for all that two of one key do.
func (s Suspect) With(other Suspect) Suspect {
	switch {
	case !other.Repair:
		return s
	case s.Repair:
		other.Only = other.Only.Or(s.Only)
	}
	other.Anew = other.Anew || s.Anew
	return other
}

// Accuser makes suspects durable. No cutover commits until they are cleared.
type Accuser func(context.Context, []Suspect) error

// Rejections accuses rows that the standby cannot hold. Their lanes keep trying
// to write them.
func (accuse Accuser) Rejections(ctx context.Context, rows []side.Rejection) error {
	if len(rows) == 0 {
		return nil
	}
	suspects := make([]Suspect, len(rows))
	for i, row := range rows {
		suspects[i] = Suspect{Table: row.Table.Name, Key: row.Key, Repair: true}
	}
	return accuse(ctx, suspects)
}

// MismatchKind is how the standby differs from the live side.
type MismatchKind string

// The kinds of mismatch.
const (
	Equal     MismatchKind = ""
	Missing   MismatchKind = "missing"
	Different MismatchKind = "different"
	Extra     MismatchKind = "extra"
)

// Verdict is a lane's answer about a suspect.
type Verdict struct {
	Suspect
	Kind MismatchKind `json:"kind,omitempty"`
	// Detail says why the key cannot be held as it is, where that is known.
	Detail string `json:"detail,omitempty"`
}

// Rejected reports whether the lane tried to write the row, and could not.
func (v Verdict) Rejected() bool { return v.Repair && v.Detail != "" }

// Retrial returns the suspect to ask about again. A row that was rejected is
// also written again, since what stood in its way may have gone.
func (v Verdict) Retrial() Suspect {
	v.Repair, v.Unread, v.Sampled = v.Rejected(), false, false
	return v.Suspect
}
