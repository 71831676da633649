// Package spec reads and writes the migration file, which is YAML. Its
// functions keep no state and may be called from any goroutine.
package spec

import (
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/core/mapping"
)

// File is a migration file with its variables expanded. Its URLs may hold
// passwords: pass them through Redact before showing them.
type File struct {
	Name   string   `json:"name"`
	Source Endpoint `json:"source"`
	Target Endpoint `json:"target"`
	// Tables is empty for all of the source's tables.
	Tables  []string      `json:"tables,omitempty"`
	Mapping mapping.Rules `json:"mapping,omitempty"`
	// ExcludeTables takes tables out of those. Both may hold patterns: see Matches.
	ExcludeTables []string `json:"exclude_tables,omitempty"`
	// AcceptLost names the rules of the source that the target need not enforce.
	AcceptLost []string `json:"accept_lost,omitempty"`
	// Sums has, by table, the columns that a report with totals adds up.
	Sums map[string][]string `json:"sums,omitempty"`
	// MaxBytesPerSecond caps the copy and the proof. Zero is no cap.
	MaxBytesPerSecond int64 `json:"max_bytes_per_second,omitempty"`
	// MaxSlowdownPercent is how much the copy and the proof may raise
	// production's p99. Nil is the default, and zero does not watch it.
	MaxSlowdownPercent *int `json:"max_slowdown_percent,omitempty"`
	// FinishWithin is how long the copy and the sweep may take, even if production then slows by more. Zero sets no time.
	FinishWithin time.Duration `json:"finish_within,omitempty"`
	// CompareReadsPercent of the gateways' reads are also made on the side that is not live. That shows its latency and warms
	// its cache. It is off because it adds reads; turn it on for the days before a cutover. See journal/compared-reads.md.
	CompareReadsPercent float64 `json:"compare_reads_percent,omitempty"`
	// MaxRetainedLogBytes caps the log that the migration holds back. Zero is the default.
	MaxRetainedLogBytes int64 `json:"max_retained_log_bytes,omitempty"`
	// MaxMismatches caps the mismatched keys on record. Zero is the default.
	MaxMismatches int64 `json:"max_mismatches,omitempty"`
}

// Endpoint is one side's database.
type Endpoint struct {
	URL string `json:"url"`
	// AppUsers are the database users that the application logs in as.
	AppUsers []string `json:"app_users,omitempty"`
	// Readers are the database users that may read this side while it is not live.
	Readers []string `json:"readers,omitempty"`
	// Collections are the application's on the target alone. No table has them, and a rollback leaves them there.
	Collections []string `json:"collections,omitempty"`
	// GatewayFence is `fence: gateway`: only the gateway obeys this side's fence.
	GatewayFence bool `json:"gateway_fence,omitempty"`
	// MaxUnspooled has the gateways refuse writes to a live target while the spool's cut is older. That bounds what the target's loss can
	// strand. It is off because an outage of the source or of replay then stops writes; turn it on where a lost write is worse than a refused one.
	// See journal/the-spool.md.
	MaxUnspooled time.Duration `json:"max_unspooled,omitempty"`
}

// BuiltIn reports whether the side is one of Tidemark's own engines. It is for what must be settled from the file alone, as in init, which opens no target.
func (e Endpoint) BuiltIn() bool {
	return strings.HasPrefix(e.URL, "rowstore:") || strings.HasPrefix(e.URL, "docstore:")
}
