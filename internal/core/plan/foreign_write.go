package plan

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// ForeignOp is what a foreign write did.
type ForeignOp string

// The ops. An update gives only some of a row's columns, and a put all of them. A misfit is any
// write to a table that no longer has its planned shape. It has no Key, and its Values have the "old" key and the "new" row.
// A gap stands for whatever was written in a part of the log that was lost unread, from Position on. It has no Table.
const (
	ForeignPut      ForeignOp = "put"
	ForeignUpdate   ForeignOp = "update"
	ForeignDelete   ForeignOp = "delete"
	ForeignTruncate ForeignOp = "truncate"
	ForeignMisfit   ForeignOp = "misfit"
	ForeignGap      ForeignOp = "gap"
)

// ForeignWrite is a write that a side took from someone other than Tidemark while it was not live.
type ForeignWrite struct {
	// Time is when the write went on record.
	Time  time.Time       `json:"time"`
	Side  side.Role       `json:"side"`
	Table string          `json:"table"`
	Op    ForeignOp       `json:"op"`
	Key   json.RawMessage `json:"key,omitempty"`
	// Values is an object: the row's columns, or the document if it fits no row. In a Piece it is a string.
	Values json.RawMessage `json:"values,omitempty"`
	Piece
	// Detail says why no row can hold what was written.
	Detail   string        `json:"detail,omitempty"`
	Stream   int           `json:"stream"`
	Position side.Position `json:"position"`
	// Stamp is that of side.Change, until the write is on record.
	Stamp uint64 `json:"stamp,omitempty"`
	// Unfenced says that the side had lost its fence, or gone back to a backup in which it was live. Its
	// log does not tell what it has taken since from the end of a history that was given up.
	Unfenced bool `json:"unfenced,omitempty"`
}

// Counts reports whether the entry begins a write, and so is neither a gap nor a later piece.
func (w ForeignWrite) Counts() bool { return w.Op != ForeignGap && w.Part <= 1 }

// ForeignWriteOf describes a change in one of a side's streams.
func ForeignWriteOf(role side.Role, stream int, change *side.Change) ForeignWrite {
	position, stamp := change.Position, change.Stamp
	if change.Child != nil {
		change = change.Child
	}
	w := ForeignWrite{Side: role, Table: change.Table.Name, Op: ForeignPut, Stream: stream, Position: position, Stamp: stamp}
	if change.Kind != side.Truncate && change.Kind != side.Reshape {
		w.Key = change.Table.AppendKeyJSON(nil, change.Key)
	}
	switch {
	case change.Kind == side.Truncate:
		w.Op = ForeignTruncate
	case change.Kind == side.Reshape:
		w.Op, w.Values, w.Detail = ForeignMisfit, json.RawMessage(change.Stored), change.Problem
	case change.Kind == side.Delete:
		w.Op = ForeignDelete
	case change.Kind == side.Unfit:
		w.Values, w.Detail = json.RawMessage(change.Stored), change.Problem
	case change.Row.Partial():
		w.Op, w.Values = ForeignUpdate, change.Table.AppendRowJSON(nil, change.Row)
	default:
		w.Values = change.Table.AppendRowJSON(nil, change.Row)
	}
	return w
}

// Brief names the write without its values.
func (w ForeignWrite) Brief() string {
	if w.Op == ForeignGap {
		return fmt.Sprintf("gap in the %s's log", w.Side)
	} else if w.Key == nil {
		return fmt.Sprintf("%s of table %q on the %s", w.Op, w.Table, w.Side)
	}
	return fmt.Sprintf("%s of key %s of table %q on the %s", w.Op, w.Key, w.Table, w.Side)
}
