package plan

import (
	"encoding/json"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/side"
)

// HaltCause is why a migration or a table has stopped. Its text is stored.
type HaltCause string

// The causes that stop a whole migration.
const (
	// NotStarted is a side's refusal to take part, in Detail.
	NotStarted HaltCause = "not started"
	// LiveDataLost leaves the standby with what may be the only copy.
	LiveDataLost HaltCause = "live data lost"
	// LiveLogLost is a stream that no longer has changes which replay needs.
	LiveLogLost HaltCause = "live log lost"
	// LogUnreadable is a stream with an entry that can never be read, as Detail says.
	LogUnreadable HaltCause = "log unreadable"
	// SourceDataLost is a loss on a source that stands by, which is never wiped unasked.
	SourceDataLost HaltCause = "source data lost"
	// MovedDataLost is a loss on a target that stands by for this migration, and serves the tables of an earlier one.
	MovedDataLost HaltCause = "moved data lost"
	// RecordBehind is a state that is older than the sides' fences, which have Side as live, or than the target's Revision of the plan.
	RecordBehind HaltCause = "record behind"
	// TargetLeft lasts from a Rescue until the target stands by again.
	TargetLeft HaltCause = "target left"
	// These are a Count that has passed its Limit.
	TooMuchLog      HaltCause = "too much log"
	TooMuchDrift    HaltCause = "too much drift"
	TooManySuspects HaltCause = "too many suspects"
	// Untyped is a halt that was stored before halts had causes.
	Untyped HaltCause = "untyped"
)

// The causes that stop one table.
const (
	// TableUnfit is a table that is gone, or can no longer be migrated, as Detail says.
	TableUnfit     HaltCause = "table unfit"
	TableRedefined HaltCause = "table redefined"
	TableRewritten HaltCause = "table rewritten"
	TableEmptied   HaltCause = "table emptied"
)

// Halt is why a migration or a table waits for the operator. Decisions rest on
// its Cause alone, and String puts it in words.
type Halt struct {
	Cause    HaltCause `json:"cause"`
	Side     side.Role `json:"side,omitempty"`
	Shard    int       `json:"shard,omitempty"`
	Table    string    `json:"table,omitempty"`
	Count    int64     `json:"count,omitempty"`
	Limit    int64     `json:"limit,omitempty"`
	Detail   string    `json:"detail,omitempty"`
	Revision uint64    `json:"revision,omitempty"`
	// ByHand says that a source which has lost its fence has not gone back in time, so its log has all that it took meanwhile.
	ByHand bool `json:"by_hand,omitempty"`
	// Text is all the words of a halt that was stored before halts had causes.
	Text string `json:"text,omitempty"`
}

// UnmarshalJSON also reads a halt that was stored as a string.
func (h *Halt) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		h.Cause = Untyped
		return json.Unmarshal(text, &h.Text)
	}
	type fields Halt
	return json.Unmarshal(text, (*fields)(h))
}

// Is reports whether there is a halt, and it has this cause.
func (h *Halt) Is(cause HaltCause) bool { return h != nil && h.Cause == cause }

// MissedRevision returns the latest revision of the plan that the target has had and the record has lost, or 0.
func (s *State) MissedRevision() uint64 {
	if s.Halt.Is(RecordBehind) && s.Halt.Revision > s.PlanRevision {
		return s.Halt.Revision
	}
	return 0
}

// String gives the cause, and for a whole migration the way on. It is empty if there is no halt.
func (h *Halt) String() string {
	const mendAndRecopy = "remove the cause, then run `tidemark recopy`"
	if h == nil {
		return ""
	} else if h.Text != "" {
		return h.Text
	}
	switch h.Cause {
	case LiveDataLost:
		wayBack := map[side.Role]string{side.Target: "go back to it with `tidemark rollback --without-target --accept-loss target`, or "}[h.Side]
		return fmt.Sprintf("the %[1]s, which is live, has lost data (shard %[3]d: %[4]s), and the %[2]s may hold the only copy; %[5]ssave what you need from the %[2]s, then run `tidemark recopy --accept-loss %[1]s` to make it equal to the %[1]s as it now is",
			h.Side, h.Side.Other(), h.Shard, h.Detail, wayBack)
	case LiveLogLost:
		return fmt.Sprintf("the %[1]s's log has lost changes that were yet to be replayed (stream %[3]d: %[4]s); run `tidemark recopy` to bring the %[2]s up to date from what the %[1]s now holds",
			h.Side, h.Side.Other(), h.Shard, h.Detail)
	case LogUnreadable:
		return fmt.Sprintf("the %s's log cannot be read any further (stream %d: %s); %s", h.Side, h.Shard, h.Detail, mendAndRecopy)
	case SourceDataLost:
		return fmt.Sprintf("the source has lost data or was reopened by hand (%s); once the target answers, it is closed again and the writes that it took go on record: "+
			"list them with `tidemark verify`, make those that matter on the target and run `tidemark dismiss`, and only then `tidemark recopy`, which mends it from the target", h.Detail)
	case MovedDataLost:
		return fmt.Sprintf("the target, which serves an earlier migration's tables, has lost data (shard %d: %s); put its latest disks back if you have them, then run `tidemark recopy`, which takes those tables as they now are",
			h.Shard, h.Detail)
	case RecordBehind:
		end := map[side.Role]string{side.Source: "abort", side.Target: "finish"}[h.Side]
		return fmt.Sprintf("the control nodes' record is older than the databases' fences, by which the %s is live; put the control nodes' latest disks back, or run `tidemark %s`", h.Side, end)
	case TargetLeft:
		return "the source was opened without the target, so nothing is replayed until the writes that are stranded there are on record"
	case TooMuchLog:
		return fmt.Sprintf("the migration held back %d bytes of the %s's log, over max_retained_log (%d), and has let go of it; %s", h.Count, h.Side, h.Limit, mendAndRecopy)
	case TooMuchDrift:
		return fmt.Sprintf("%d keys differ, over max_mismatches (%d), the most in table %q; %s", h.Count, h.Limit, h.Table, mendAndRecopy)
	case TooManySuspects:
		return fmt.Sprintf("%d keys await their check, more than max_mismatches allows; %s", h.Count, mendAndRecopy)
	case TableRedefined:
		if h.Detail != "" {
			return "its definition changed: " + h.Detail
		}
		return "its definition changed"
	case TableRewritten:
		return "the source's copy of it was rewritten"
	case TableEmptied:
		return "it was truncated or dropped"
	default:
		return h.Detail
	}
}
