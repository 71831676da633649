package api

import (
	"encoding/json"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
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
	// Databases has each side of a migration that is running.
	Databases map[side.Role]Database `json:"databases,omitempty"`
	// Ready says that a switch would be accepted now.
	Ready    bool     `json:"ready"`
	Blockers []string `json:"blockers"`
	// Errors are failures that are being retried.
	Errors []string `json:"errors,omitempty"`
	// Warnings are things to know that block nothing.
	Warnings []string `json:"warnings,omitempty"`
	// Lost names what is not served until the operator acts, such as the built-in engines' shards that have lost data.
	Lost []string `json:"lost,omitempty"`
	// NotClosed says that a rollback has left the target behind, and that it may still serve whoever calls it.
	NotClosed bool `json:"not_closed,omitempty"`
	// Rejoining says that it is back, and that the halt will end by itself.
	Rejoining bool `json:"rejoining,omitempty"`
	// Stranded counts the transactions that were left on it, once they are listed and until they are dismissed.
	Stranded int64 `json:"stranded_transactions,omitempty"`

	Copy   Progress `json:"copy"`
	Sweep  Progress `json:"sweep"`
	Replay Replay   `json:"replay"`
	// RemainingSeconds is how long the copy and the sweep together will take at this pace, or 0 if there is no pace.
	RemainingSeconds float64 `json:"remaining_seconds,omitempty"`

	LagSeconds       float64 `json:"lag_seconds"`
	RetainedLogBytes int64   `json:"retained_log_bytes"`
	// MaxRetainedLogBytes is where the migration or the database, whichever is first, lets go of the log. The migration then halts.
	MaxRetainedLogBytes int64 `json:"max_retained_log_bytes,omitempty"`
	// LogWindowSeconds is about how far back the live side's log reaches, if it cannot be held back. A greater lag halts the migration.
	LogWindowSeconds float64 `json:"log_window_seconds,omitempty"`
	// ProofAgeSeconds is the age of the oldest change not yet read back.
	ProofAgeSeconds float64 `json:"proof_age_seconds"`
	Drift           int64   `json:"drift"`
	// DriftSample has a few of those keys, first the ones that repair cannot mend.
	DriftSample []DriftedKey `json:"drift_sample,omitempty"`
	// ForeignWrites counts those that await dismissal.
	ForeignWrites int64 `json:"foreign_writes"`

	// Scrub has an entry for each side, once the migration runs.
	Scrub []Scrub `json:"scrub,omitempty"`
	// Damage is the latest that the scrub has found, oldest first.
	Damage []plan.Finding `json:"damage,omitempty"`
	// WrongVersions are the latest that replay has left on the standby, if only for a moment, oldest first.
	WrongVersions []plan.WrongVersion `json:"wrong_versions,omitempty"`
	// Claims has each table that has rules with claims.
	Claims []side.Claims `json:"claims,omitempty"`

	Production        Production `json:"production"`
	Throttle          Throttle   `json:"throttle"`
	MaxBytesPerSecond int64      `json:"max_bytes_per_second"`
	// ComparedReads is set if the migration file asks for them.
	ComparedReads *ComparedReads `json:"compared_reads,omitempty"`
	// HotKeys are the most written keys, hottest first.
	HotKeys []HotKey `json:"hot_keys,omitempty"`

	Tables  []TableStatus `json:"tables,omitempty"`
	Nodes   []Node        `json:"nodes"`
	History []Event       `json:"history,omitempty"`
}

// Database is one side.
type Database struct {
	Name string `json:"name"`
	// Trouble says which of its servers do not answer, as a clause.
	Trouble string `json:"trouble,omitempty"`
}

// Doing says what a side does, as the rest of a sentence about it.
func (s Status) Doing(role side.Role) string {
	switch trouble := s.Databases[role].Trouble; {
	case role == s.Live && trouble == "":
		return "takes reads and writes"
	case role == s.Live:
		return "is live, but " + trouble
	case s.NotClosed:
		return "was left behind, and is not closed"
	case trouble != "":
		return "is closed, and " + trouble
	}
	return "is closed"
}

// Database returns one of Databases.
func (s Status) Database(role side.Role) Database { return s.Databases[role] }

// Troubled reports whether either side has Trouble, which then explains most Errors.
func (s Status) Troubled() bool {
	return s.Databases[side.Source].Trouble+s.Databases[side.Target].Trouble != ""
}

// DriftedKey is a mismatch, and what to do about it.
type DriftedKey struct {
	Mismatch
	// Repairable says that nothing is known to stand in repair's way.
	Repairable bool   `json:"repairable"`
	WayOn      string `json:"way_on"`
	// Refused says that the standby cannot hold the live side's row.
	Refused bool `json:"refused,omitempty"`
}

// Progress is how far the copy or the sweep has come.
type Progress struct {
	plan.Tally
	Fraction float64 `json:"fraction"`
	// RemainingSeconds is an estimate from the recent pace, or 0 if there is
	// none. Single tables have none.
	RemainingSeconds float64 `json:"remaining_seconds,omitempty"`
	// Limit is what the whole copy has waited for most in the last few seconds, while it runs.
	Limit Wait `json:"limit,omitempty"`
}

// Production is the application's traffic over the last few seconds.
type Production struct {
	Reads  Load `json:"reads"`
	Writes Load `json:"writes"`
	// Probed says that the application bypasses the gateways. Reads then
	// describes Tidemark's own probes of the live side.
	Probed bool `json:"probed,omitempty"`
}

// Load is one kind of transaction.
type Load struct {
	PerSecond float64 `json:"per_second"`
	// P99Seconds is 0 while it has not been measured.
	P99Seconds float64 `json:"p99_seconds"`
	// BaselineP99Seconds was measured while copy and sweep stood still or had their least share.
	BaselineP99Seconds float64 `json:"baseline_p99_seconds"`
	// BeforeP99Seconds is from just before the start, and so without replay. It is 0 unless the leading control node saw that.
	BeforeP99Seconds float64 `json:"before_p99_seconds,omitempty"`
}

// Throttle is the budget that copy, sweep and scrub share.
type Throttle struct {
	// BytesPerSecond is 0 while there is no limit.
	BytesPerSecond     float64 `json:"bytes_per_second"`
	UsedBytesPerSecond float64 `json:"used_bytes_per_second"`
	Reason             string  `json:"reason,omitempty"`
	// Braking says that a larger MaxSlowdownPercent would speed the work up, and FastestBytesPerSecond is the most that it has used.
	Braking               bool    `json:"braking,omitempty"`
	FastestBytesPerSecond float64 `json:"fastest_bytes_per_second,omitempty"`
	// Aside says that the work keeps to the cores and the time that a busy built-in side leaves it, which only turning the throttle off ends.
	Aside bool `json:"aside,omitempty"`
	// ForetoldSeconds is the start's estimate of the whole copy and sweep with no brake. It is 0 unless the leading control node made it.
	ForetoldSeconds float64 `json:"foretold_seconds,omitempty"`
	// LatestSeconds is how long the rest of the copy and the sweep takes if the throttle keeps them at its floor, or 0 if there is none left.
	LatestSeconds float64 `json:"latest_seconds,omitempty"`
	// FinishBy is when they are to end, if the operator has said.
	FinishBy time.Time `json:"finish_by,omitzero"`
	// GivesWay names the setting that is not being kept, max_slowdown or finish_within, and Advice says why and what would help.
	GivesWay string `json:"gives_way,omitempty"`
	Advice   string `json:"advice,omitempty"`
	// MaxSlowdownPercent is how much p99 may grow, or 0 if the throttle does not adapt.
	MaxSlowdownPercent int `json:"max_slowdown_percent"`
}

// HotKey is a key that the live side writes often. The rate is from a sample.
type HotKey struct {
	Table           string          `json:"table"`
	Key             json.RawMessage `json:"key"`
	WritesPerSecond float64         `json:"writes_per_second"`
}

// ScrubMethod is how a side is searched for damage that no log shows.
type ScrubMethod string

// The methods.
const (
	// Checksums has each node compare its stored bytes with the sums that it keeps.
	Checksums ScrubMethod = "checksums"
	// RepeatedSweep compares the two sides over and over.
	RepeatedSweep ScrubMethod = "sweep"
)

// Scrub is how far one side's search for silent damage has come.
type Scrub struct {
	Side   side.Role   `json:"side"`
	Method ScrubMethod `json:"method"`
	// PeriodSeconds is the real time from one pass to the next, on the slowest
	// node. It is 0 until each node has made two.
	PeriodSeconds float64 `json:"period_seconds"`
	// AgeSeconds bounds how long ago any stored byte was last read.
	AgeSeconds float64 `json:"age_seconds"`
	// Bytes is what the latest whole pass read.
	Bytes int64 `json:"bytes"`
	// Advice says what would shorten the period, if that or the age is over the 10 minutes that are promised.
	Advice string `json:"advice,omitempty"`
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
