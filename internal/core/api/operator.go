package api

import (
	"encoding/json"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/core/totals"
)

// The operator's calls.
var (
	// Check changes nothing.
	Check = Call[spec.File, CheckReport]{"check"}
	// Start checks, and starts the migration unless the report has a problem
	// that is more than a warning.
	Start     = Call[spec.File, CheckReport]{"start"}
	GetStatus = Call[Nothing, Status]{"status"}
	// Verify returns once the proof covers everything committed before the call.
	Verify = Call[VerifyRequest, ProofReport]{"verify"}
	// Repair copies every mismatched key again, and reports what is left.
	Repair     = Call[RepairRequest, RepairReport]{"repair"}
	Mismatches = Call[MismatchesRequest, MismatchPage]{"mismatches"}
	// Unrecorded lists the mismatches that the record had no room for. There are none unless that has halted the migration.
	Unrecorded = Call[MismatchesRequest, MismatchPage]{"unrecorded-mismatches"}
	Switch     = Call[SwitchRequest, SwitchReport]{"switch"}
	// Adjust pauses, resumes or caps the migration.
	Adjust = Call[Adjustment, Nothing]{"adjust"}
	// Recopy is the way on from any halt.
	Recopy = Call[RecopyRequest, Nothing]{"recopy"}
	// Waive adds to the migration file's accept_lost.
	Waive = Call[WaiveRequest, Nothing]{"waive"}
	// Leave lets what was made after the cutover stay where it is.
	Leave  = Call[LeaveRequest, Nothing]{"leave"}
	Finish = Call[FinishRequest, FinishReport]{"finish"}
	// TryFinish makes Finish's checks, and ends nothing. It is a call of its own, so that no earlier release takes it for Finish.
	TryFinish = Call[FinishRequest, FinishReport]{"try-finish"}
	Abort     = Call[AbortRequest, AbortReport]{"abort"}
	// ChangePasswords gives the latest migration the passwords in a file's URLs, whether or not it has ended.
	ChangePasswords = Call[spec.File, Nothing]{"passwords"}
	// AcceptLoss has the shards in Status.Lost served as they are.
	AcceptLoss = Call[AcceptLossRequest, Nothing]{"accept-loss"}
)

// FinishRequest asks for the migration to end with the target live.
type FinishRequest struct {
	// AcceptUnchecked goes ahead over the checks that cannot be made, as when the source is gone.
	AcceptUnchecked bool `json:"accept_unchecked,omitempty"`
}

// FinishReport says what stays on the target beside the data and its indexes.
type FinishReport struct {
	// Validated lists the collections that keep a validator, because a unique index needs it.
	Validated []string `json:"validated,omitempty"`
	// Removed lists, as COLLECTION.FIELD, the fields of dropped columns, which finish takes from the documents.
	Removed []string `json:"removed,omitempty"`
	// Claimed lists the tables whose writers must go on making claims.
	Claimed []string `json:"claimed,omitempty"`
	// ClosedSequences are left to their counters. OpenSequences stay the source's.
	ClosedSequences []string `json:"closed_sequences,omitempty"`
	OpenSequences   []string `json:"open_sequences,omitempty"`
	// Unchecked says which checks could not be made.
	Unchecked []string `json:"unchecked,omitempty"`
	// SourceLeft says that the source could not be cleaned up.
	SourceLeft bool `json:"source_left,omitempty"`
	// Leftovers name what may stay on those of the source's servers that could not be reached.
	Leftovers []string `json:"leftovers,omitempty"`
	// ReaderGrants are the statements without which the source's readers lose some of its closed tables.
	ReaderGrants []string `json:"reader_grants,omitempty"`
}

// AbortRequest asks for the migration to end with the source live.
type AbortRequest struct {
	// WithoutTarget ends it even if the target cannot be cleaned up, as when that is gone.
	WithoutTarget bool `json:"without_target,omitempty"`
	// AcceptLoss is as for a recopy, since the target's copy is dropped.
	AcceptLoss []string `json:"accept_loss,omitempty"`
}

// AbortReport says how the migration has ended.
type AbortReport struct {
	// TargetLeft says that the target could not be cleaned up.
	TargetLeft bool `json:"target_left,omitempty"`
	// CopyKept says why the target's copy could not be dropped.
	CopyKept string `json:"copy_kept,omitempty"`
}

// CheckReport lists what stands in a migration's way, and estimates it.
type CheckReport struct {
	Problems []side.Problem `json:"problems"`
	// Takeover is all that the application takes over, whether or not the file has accepted it.
	Takeover []record.Takeover `json:"takeover"`
	Tables   int               `json:"tables"`
	side.Size
	// Seconds estimates the time to ready, and SweepSeconds that of one sweep.
	Seconds      float64 `json:"estimated_seconds"`
	SweepSeconds float64 `json:"estimated_sweep_seconds"`
	// LatestSeconds is the time to ready if the throttle keeps the work at its floor.
	LatestSeconds float64 `json:"estimated_latest_seconds"`
	// The period of the search for silent damage is estimated to lie between
	// ScrubSeconds, unhindered, and SlowestScrubSeconds, at the throttle's floor.
	ScrubSeconds        float64 `json:"estimated_scrub_period_seconds"`
	SlowestScrubSeconds float64 `json:"estimated_slowest_scrub_period_seconds"`
	Forecast
}

// OK reports whether the migration may start.
func (r CheckReport) OK() bool {
	for _, problem := range r.Problems {
		if !problem.Warning {
			return false
		}
	}
	return true
}

// VerifyRequest asks for the proof to be brought up to date.
type VerifyRequest struct {
	// Full sweeps both sides again first.
	Full bool `json:"full"`
	// Totals reads both sides for the report's Totals.
	Totals bool `json:"totals,omitempty"`
}

// LeftOut is what the migration file keeps from the target.
type LeftOut struct {
	Tables []string `json:"tables"`
	// Columns are by table.
	Columns map[string][]string `json:"columns"`
	// Fields, by table, are those of ignore_fields, which the source never gets.
	Fields map[string][]string `json:"fields"`
}

// ProofReport says what the proof covers.
type ProofReport struct {
	Name      string    `json:"name"`
	Migration string    `json:"migration"`
	Time      time.Time `json:"time"`
	Live      side.Role `json:"live"`
	// Positions has, for each side, the places in its streams up to which every
	// change has been checked.
	Positions map[side.Role]side.Positions `json:"positions"`
	Tables    []TableProof                 `json:"tables"`
	Drift     int64                        `json:"drift"`

	// Format is the version of this report's layout.
	Format  int       `json:"format"`
	By      string    `json:"by,omitempty"`
	Started time.Time `json:"migration_started"`
	// URLs are the sides', without passwords.
	URLs   map[side.Role]string `json:"urls"`
	Scrub  []Scrub              `json:"scrub"`
	Damage []plan.Finding       `json:"damage,omitempty"`
	// WrongVersions are the latest that replay has left on the standby, if only for a moment, oldest first.
	WrongVersions []plan.WrongVersion `json:"wrong_versions,omitempty"`
	// Claims has each table that has rules with claims.
	Claims []side.Claims `json:"claims,omitempty"`
	// Totals are read after the proof, and are no snapshot. Unsummed says which of the file's sums the tables no longer allow.
	Totals   []totals.Table `json:"totals,omitempty"`
	Unsummed []side.Problem `json:"unsummed,omitempty"`
	// LeftOut has the source's tables that are not in the migration, and the excluded columns of those that are.
	LeftOut LeftOut `json:"left_out"`
	// Unseen lists what the proof cannot see.
	Unseen []string `json:"cannot_see"`
}

// TableProof is the latest sweep of one table.
type TableProof struct {
	Table string `json:"table"`
	// Rows were read on RowsFrom and looked up on the other side, where Keys were
	// read. The two differ by the inserts and deletes made meanwhile.
	RowsFrom side.Role `json:"rows_from"`
	Rows     int64     `json:"rows"`
	Keys     int64     `json:"keys"`
	Bytes    int64     `json:"bytes"`
	Started  time.Time `json:"started"`
	Finished time.Time `json:"finished"`
}

// RepairRequest asks for the mismatched keys to be copied again.
type RepairRequest struct {
	// AcceptDamage goes ahead although the scrub has found the live side damaged or cannot read it, or a row cannot be kept.
	AcceptDamage bool `json:"accept_damage,omitempty"`
}

// RepairReport counts the keys that a repair tried, and those that still differ.
type RepairReport struct {
	Tried int64 `json:"tried"`
	Drift int64 `json:"drift"`
	// Kept counts the standby's rows that were kept first.
	Kept int64 `json:"kept,omitempty"`
	// AcceptedNodes counts the nodes whose lost rows were given up after the migration's end, when nothing is copied.
	AcceptedNodes int64 `json:"accepted_nodes,omitempty"`
	// MendedClaims counts the claims that were wrong and are no longer, and WrongClaims those that still are.
	MendedClaims int `json:"mended_claims,omitempty"`
	WrongClaims  int `json:"wrong_claims,omitempty"`
}

// MismatchesRequest asks for the page that follows After.
type MismatchesRequest struct {
	After []byte `json:"after,omitempty"`
}

// MismatchPage is some mismatched keys. Next is nil on the last page.
type MismatchPage struct {
	Mismatches []Mismatch `json:"mismatches"`
	Next       []byte     `json:"next,omitempty"`
}

// Mismatch is a key whose two copies differ.
type Mismatch struct {
	Table  string            `json:"table"`
	Key    json.RawMessage   `json:"key"`
	Kind   plan.MismatchKind `json:"kind"`
	Detail string            `json:"detail,omitempty"`
	// Episode tells this mismatch from an earlier one of its key that was mended.
	Episode int64 `json:"episode,omitempty"`
}

// Adjustment changes the settings that it has.
type Adjustment struct {
	Paused *bool `json:"paused,omitempty"`
	// MaxBytesPerSecond caps copy, sweep and scrub together. 0 lifts the cap.
	MaxBytesPerSecond *int64 `json:"max_bytes_per_second,omitempty"`
	// MaxSlowdownPercent is how much production's p99 may grow. 0 stops the
	// throttle from adapting.
	MaxSlowdownPercent *int `json:"max_slowdown_percent,omitempty"`
	// FinishWithin is how long from now the copy and the sweep may take. 0 sets no time.
	FinishWithin *time.Duration `json:"finish_within,omitempty"`
	// Hold is how long from now copy, sweep and scrub stand still, up to plan.LongestHold. 0 lets them go on.
	Hold *time.Duration `json:"hold,omitempty"`
}

// WaiveRequest names indexes, constraints or policies of the source.
type WaiveRequest struct {
	Names []string `json:"names"`
}

// LeaveRequest names collections of the target, or tables of the source.
type LeaveRequest struct {
	Names []string `json:"names"`
}

// AcceptLossRequest says what the operator has seen to.
type AcceptLossRequest struct {
	// AsStored takes a restored target's documents as they are, though it is from before a change to their fields.
	AsStored bool `json:"as_stored,omitempty"`
}

// RecopyRequest names the tables to bring over again, or none for everything.
type RecopyRequest struct {
	Tables []string `json:"tables"`
	// ReuseFields lets a column be read from a field of the live target that was another column's.
	ReuseFields bool `json:"reuse_fields,omitempty"`
	// AsStored takes a live target's values as they are, whatever a change of type made of them on the source.
	AsStored bool `json:"as_stored,omitempty"`
	// Unshard lets the tables go to one shard each, if that is what their unique indexes need.
	Unshard bool `json:"unshard,omitempty"`
	// Fields has a fresh field for each column, named TABLE.COLUMN, whose own has been another column's.
	Fields map[string]string `json:"fields,omitempty"`
	// Highest has, for a recopy of everything, the last number that the application has given out of each sequence.
	Highest map[string]int64 `json:"highest,omitempty"`
	// AcceptLoss names the live side, or tables of it, whose loss is to be copied over what may be the only copy.
	AcceptLoss []string `json:"accept_loss,omitempty"`
	// Excluded is for a recopy of everything.
	Excluded plan.ExcludedChoice `json:"excluded,omitzero"`
}
