package api

import (
	"encoding/json"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/core/plan"
)

// The calls about foreign writes.
var (
	// RecordForeign returns once a worker's foreign writes are durable. It returns true,
	// having stored nothing, if the report is from before the latest switch.
	RecordForeign = Call[ForeignReport, bool]{"record-foreign"}
	// ForeignWrites lists those that have not been dismissed, oldest first.
	ForeignWrites = Call[ForeignRequest, ForeignPage]{"foreign-writes"}
	// Dismiss lets finish go ahead over what the operator has been shown.
	Dismiss = Call[Dismissal, Nothing]{"dismiss"}
)

// ForeignReport is foreign writes that a feed has read.
type ForeignReport struct {
	Migration string `json:"migration"`
	// Epoch is the state's that the feed runs under.
	Epoch  uint64              `json:"epoch"`
	Writes []plan.ForeignWrite `json:"writes"`
}

// ForeignRequest asks for the page that follows After.
type ForeignRequest struct {
	After string `json:"after,omitempty"`
}

// ForeignPage is some foreign writes, or none past the last. Last names the page.
type ForeignPage struct {
	Writes []plan.ForeignWrite `json:"writes"`
	Last   string              `json:"last,omitempty"`
}

// Dismissal names what the operator has been shown. Whatever comes later is not dismissed.
type Dismissal struct {
	// Through is the last page of foreign writes.
	Through string `json:"through,omitempty"`
	// Drift is the sum of the digests of DriftKeys mismatches.
	Drift     uint64 `json:"drift,omitempty"`
	DriftKeys int64  `json:"drift_keys,omitempty"`
	// Stranded names the list of stranded transactions.
	Stranded string `json:"stranded,omitempty"`
}

// Digest stands for the mismatch's table, key, kind and episode.
func (m Mismatch) Digest() uint64 {
	// Encoding gives a key one spelling, before and after it has crossed the network.
	text, _ := json.Marshal(Mismatch{Table: m.Table, Key: m.Key, Kind: m.Kind, Episode: m.Episode}) // A key is always JSON.
	return xxh3.Hash(text)
}
