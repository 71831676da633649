package plan

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/core/side"
)

// FaultKind is a failure that trying again does not mend.
type FaultKind string

// The kinds of fault.
const (
	LostData      FaultKind = "lost data"
	LostHistory   FaultKind = "lost history"
	UnreadableLog FaultKind = "unreadable log"
	Truncated     FaultKind = "truncated"
	Reshaped      FaultKind = "reshaped"
)

// Fault stops a feed or a task until the control plane has decided what to do.
type Fault struct {
	Kind FaultKind `json:"kind"`
	// Live says whether the fault is in the live side or the standby.
	Live   bool   `json:"live"`
	Shard  int    `json:"shard"`
	Table  string `json:"table,omitempty"`
	Detail string `json:"detail,omitempty"`
}

func (f *Fault) Error() string {
	return fmt.Sprintf("%s on shard %d: %s", f.Kind, f.Shard, strings.TrimSpace(f.Table+" "+f.Detail))
}

// OnShard makes a Fault a side.ShardError.
func (f *Fault) OnShard() int { return f.Shard }

// Blame turns an error from a shard into a *Fault if it is one, and otherwise
// returns it as it is.
func Blame(err error, live bool, shard int) error {
	switch refusal, _ := errors.AsType[*side.MigrationError](err); {
	case refusal != nil && refusal.Recopy:
		return &Fault{Kind: UnreadableLog, Live: live, Shard: shard, Detail: refusal.Error()}
	case errors.Is(err, side.ErrHistoryLost):
		return &Fault{Kind: LostHistory, Live: live, Shard: shard, Detail: side.WithoutShard(shard, err)}
	case errors.Is(err, side.ErrLostData), errors.Is(err, side.ErrAhead), errors.Is(err, side.ErrNotPrepared):
		return &Fault{Kind: LostData, Live: live, Shard: shard, Detail: side.WithoutShard(shard, err)}
	}
	return err
}

// TableFault returns the fault that a change stands for, or nil if it is a
// change to one row.
func TableFault(change *side.Change, live bool, shard int) error {
	if change.Kind != side.Truncate && change.Kind != side.Reshape {
		return nil
	}
	fault := &Fault{Kind: Reshaped, Live: live, Shard: shard, Table: change.Table.Name, Detail: change.Problem}
	if change.Kind == side.Truncate {
		fault.Kind = Truncated
	}
	return fault
}
