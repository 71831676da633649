package side

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// ErrAgesUnknown says that nothing shows which documents are from before the cutover.
var ErrAgesUnknown = errors.New("nothing shows which documents are from before the cutover")

// Edit is a change to every document of a collection. It does nothing to one that is in the new shape already.
type Edit struct {
	// From is a field to remove, whose value moves to To if that is named and missing.
	From string `json:"from,omitempty"`
	To   string `json:"to,omitempty"`
	// Set, with no From, is the BSON operand of a $set for the documents that lack To.
	Set []byte `json:"set,omitempty"`
	// Within, with no From, leads from the document down to the embedded rows that are edited in its place.
	Within []Level `json:"within,omitempty"`
}

// Level is a field that holds embedded rows: an array of them, or just one.
type Level struct {
	Field string `json:"field"`
	One   bool   `json:"one,omitempty"`
}

// Path returns To, from the top of the document.
func (e Edit) Path() string {
	path := e.To
	for _, level := range slices.Backward(e.Within) {
		path = level.Field + "." + path
	}
	return path
}

// Editor is a target that can follow a change of columns without a new copy. Its layout has one shard.
type Editor interface {
	// Edit makes the edits, in order, to each document of a table. It works beside replay, and only on a standby.
	Edit(ctx context.Context, t *record.Table, edits []Edit) error
	// EditLive is Edit for a live side that a restore has taken back to before the edits. Its fence must not have passed the given one.
	EditLive(ctx context.Context, t *record.Table, edits []Edit, upTo Fence) error
	// MayBeNew needs no log. It returns, in their order, those of some keys whose documents have not been there since the cutover, or fails with ErrAgesUnknown.
	MayBeNew(ctx context.Context, t *record.Table, keys []record.Key) ([]record.Key, error)
}
