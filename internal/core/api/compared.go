package api

import (
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Comparisons is what became of the reads that one gateway has sampled since its last report.
type Comparisons struct {
	Equal   int64 `json:"equal,omitempty"`
	Unequal int64 `json:"unequal,omitempty"`
	Dropped int64 `json:"dropped,omitempty"`
	// Doubted has some of the unequal ones. Most likely a write was on its way.
	Doubted []plan.Suspect `json:"doubted,omitempty"`
	// Latency counts each side's reads in package latency's buckets.
	Latency map[side.Role]map[int]int64 `json:"latency,omitempty"`
}

// ComparedReads counts the sampled reads since the latest switch, or since the control node took the lead.
type ComparedReads struct {
	Equal int64 `json:"equal"`
	// Different ones were confirmed as drift. The other unequal ones are Inconclusive.
	Different    int64 `json:"different"`
	Inconclusive int64 `json:"inconclusive"`
	// Dropped ones found the queue full, or got no answer.
	Dropped int64 `json:"dropped"`
	// These are of the last minute or two.
	Source Quantiles `json:"source"`
	Target Quantiles `json:"target"`
}

// Quantiles are one side's latency.
type Quantiles struct {
	P50Seconds float64 `json:"p50_seconds"`
	P99Seconds float64 `json:"p99_seconds"`
}
