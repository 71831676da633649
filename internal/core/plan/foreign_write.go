package plan

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/core/record/jsontext"
	"github.com/tidemark/tidemark/internal/core/side"
)

// maxForeignValuesBytes keeps one foreign write within a request to a control node.
const maxForeignValuesBytes = 24 << 20

// ForeignOp is what a foreign write did.
type ForeignOp string

// The ops. An update gives only some of a row's columns, and a put all of them. A misfit is any
// write to a table that no longer has its planned shape. It has no Key, and its Values have the "old" key and the "new" row.
const (
	ForeignPut      ForeignOp = "put"
	ForeignUpdate   ForeignOp = "update"
	ForeignDelete   ForeignOp = "delete"
	ForeignTruncate ForeignOp = "truncate"
	ForeignMisfit   ForeignOp = "misfit"
)

// ForeignWrite is a write that a side took from someone other than Tidemark while it was not live.
type ForeignWrite struct {
	// Time is when the write went on record.
	Time  time.Time       `json:"time"`
	Side  side.Role       `json:"side"`
	Table string          `json:"table"`
	Op    ForeignOp       `json:"op"`
	Key   json.RawMessage `json:"key,omitempty"`
	// Values is an object: the row's columns, or the document if it fits no row. Past
	// maxForeignValuesBytes it is a string with the start of that object's text.
	Values json.RawMessage `json:"values,omitempty"`
	// Detail says why no row can hold what was written.
	Detail   string        `json:"detail,omitempty"`
	Stream   int           `json:"stream"`
	Position side.Position `json:"position"`
}

// ForeignWriteOf describes a change in one of a side's streams.
func ForeignWriteOf(role side.Role, stream int, change *side.Change) ForeignWrite {
	w := ForeignWrite{Side: role, Table: change.Table.Name, Op: ForeignPut, Stream: stream, Position: change.Position}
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
	if len(w.Values) > maxForeignValuesBytes {
		w.Values = jsontext.AppendQuoted(nil, []byte(strings.ToValidUTF8(string(w.Values[:maxForeignValuesBytes/4]), "")))
	}
	return w
}

// Brief names the write without its values.
func (w ForeignWrite) Brief() string {
	if w.Key == nil {
		return fmt.Sprintf("%s of table %q on the %s", w.Op, w.Table, w.Side)
	}
	return fmt.Sprintf("%s of key %s of table %q on the %s", w.Op, w.Key, w.Table, w.Side)
}
