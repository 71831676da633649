package api

import (
	"encoding/json"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The calls about the rows that were kept before they were deleted or overwritten.
var (
	// KeptRows lists them, oldest first, whichever migration kept them.
	KeptRows = Call[KeptRequest, KeptPage]{"kept-rows"}
	// DiscardKept removes the pages up to and including the one that it names.
	DiscardKept = Call[string, Nothing]{"discard-kept"}
)

// Deleted is the Detail of a stranded key that had no row.
const Deleted = "it was deleted"

// KeptRow is what a side that was not live, or that a rollback closed, held for a mismatched key.
type KeptRow struct {
	Time time.Time `json:"time"`
	// Name is the migration's.
	Name  string          `json:"name"`
	Side  side.Role       `json:"side"`
	Table string          `json:"table"`
	Key   json.RawMessage `json:"key"`
	// Values is an object with the row's columns. If Detail says why what was stored is no row, it is that document, or is missing.
	Values json.RawMessage `json:"values,omitempty"`
	// In a Piece, Values is a string.
	plan.Piece
	Detail string `json:"detail,omitempty"`
}

// KeptRequest asks for the page that follows After.
type KeptRequest struct {
	After string `json:"after,omitempty"`
	// Stranded asks only for the rows that a rollback has left behind.
	Stranded bool `json:"stranded,omitempty"`
}

// KeptPage is some kept rows, or none past the last. Last names the page.
type KeptPage struct {
	Rows []KeptRow `json:"rows"`
	Last string    `json:"last,omitempty"`
	// Torn has, with the last of one rollback's stranded rows, the whole transactions that wrote them, if those were found.
	Torn []StrandedTxn `json:"torn,omitempty"`
}
