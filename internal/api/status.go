package api

import (
	"time"

	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/side"
)

// Phase sums up a migration in a word.
type Phase string

// The phases.
const (
	Idle        Phase = "idle"
	Starting    Phase = "starting"
	Copying     Phase = "copying"
	Verifying   Phase = "verifying"
	Replicating Phase = "replicating"
	Switching   Phase = "switching"
	Paused      Phase = "paused"
	Halted      Phase = "halted"
	Finishing   Phase = "finishing"
	Finished    Phase = "finished"
	Aborting    Phase = "aborting"
	Aborted     Phase = "aborted"
)

// Status is the state of the cluster and its migration.
type Status struct {
	Name    string    `json:"name,omitempty"`
	Phase   Phase     `json:"phase"`
	Started time.Time `json:"started,omitzero"`
	Live    side.Role `json:"live"`
	// Ready says that a switch would be accepted now.
	Ready    bool     `json:"ready"`
	Blockers []string `json:"blockers"`
	// Errors are failures that are being retried.
	Errors []string `json:"errors,omitempty"`

	Copy   Progress `json:"copy"`
	Sweep  Progress `json:"sweep"`
	Replay Replay   `json:"replay"`

	LagSeconds       float64 `json:"lag_seconds"`
	RetainedLogBytes int64   `json:"retained_log_bytes"`
	// ProofAgeSeconds is the age of the oldest change not yet read back.
	ProofAgeSeconds float64 `json:"proof_age_seconds"`
	Drift           int64   `json:"drift"`

	MaxBytesPerSecond int64 `json:"max_bytes_per_second"`

	Tables  []TableStatus `json:"tables,omitempty"`
	Nodes   []Node        `json:"nodes"`
	History []Event       `json:"history,omitempty"`
}

// Progress is how far the copy or the sweep has come.
type Progress struct {
	plan.Tally
	Fraction float64 `json:"fraction"`
}

// Replay counts what the lanes have done since the control node took the lead.
type Replay struct {
	// Changes were read from the log, and Writes are what coalescing left of them.
	Changes int64 `json:"changes"`
	Writes  int64 `json:"writes"`
	// CheckedBytes were read back from the standby to keep the proof current.
	CheckedBytes int64 `json:"checked_bytes"`
}

// TableStatus is one table's part of the status.
type TableStatus struct {
	Name string   `json:"name"`
	Copy Progress `json:"copy"`
	Halt string   `json:"halt,omitempty"`
}

// Node is a process that the leading control node has heard from.
type Node struct {
	Name          string  `json:"name"`
	Role          string  `json:"role"`
	SilentSeconds float64 `json:"silent_seconds"`
	Feeds         int     `json:"feeds,omitempty"`
	Tasks         int     `json:"tasks,omitempty"`
}

// Event is an entry in the record of who did what.
type Event struct {
	Time time.Time `json:"time"`
	By   string    `json:"by,omitempty"`
	Text string    `json:"text"`
}
